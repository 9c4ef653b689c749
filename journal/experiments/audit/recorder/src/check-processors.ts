/** What the two processors saw, and their emitted events and timers. */
import { isDeepStrictEqual } from 'node:util';
import type { Report } from './check-streams.ts';
import {
  EMITTED_TYPE,
  type FinalStream,
  type FiredTimer,
  getCommits,
  REQUESTED_TYPE,
  SETTLED_TYPE,
  TIMER_TYPE,
} from './history.ts';

export function checkProcessors(final: FinalStream, report: Report): void {
  checkObserver(final, report);
  checkEmittedEvents(final, report);
  checkTimers(final, report);
}

function checkObserver(final: FinalStream, report: Report): void {
  const expected: Record<string, number> = {};
  for (const { offset, event } of final.records) {
    if (![REQUESTED_TYPE, EMITTED_TYPE, SETTLED_TYPE].includes(event.type)) continue;
    expected.hash = ((expected.hash ?? 0) * 31 + offset + 1) % 1_000_000_007;
    expected[`hash/${Math.floor(offset / 32)}`] = expected.hash;
  }
  const actual = final.observerState;
  const key = Object.keys({ ...expected, ...actual }).find((key) => expected[key] !== actual[key]);
  if (key) report('wrong_observed_order', `${key}: expected ${expected[key]}, actual ${actual[key]}`);
}

export function checkEmittedEvents(final: FinalStream, report: Report): void {
  const expected = getCommits(final).flatMap(({ event }) => (event.data.emits ? [event.id] : []));
  const actual = final.records.flatMap(({ event }) => (event.type === EMITTED_TYPE ? [event.data] : []));
  if (!isDeepStrictEqual(expected, actual)) {
    report('wrong_emitted_events', `expected ${expected.length} in source order, actual ${actual.length}`);
  }
}

export function checkTimers(final: FinalStream, report: Report): void {
  const commitsByOffset = new Map(getCommits(final).map((commit) => [commit.offset, commit]));
  const pendingTimers = new Map<string, { eventId: string; dueAtMs: number }>();
  let firedCount = 0;
  for (const record of final.records) {
    const commit = commitsByOffset.get(record.offset);
    if (commit?.event.data.timer) {
      const { name, delay_ms } = commit.event.data.timer;
      if (delay_ms === null) pendingTimers.delete(name);
      else pendingTimers.set(name, { eventId: commit.event.id, dueAtMs: commit.eventTimeMs + delay_ms });
    }
    if (record.event.type !== TIMER_TYPE) continue;
    firedCount++;
    const { name, data, due_at } = record.event.data as FiredTimer;
    const detail = `the timer of ${data}, due at ${due_at}, fired at ${record.committed_at}`;
    if (!isDeepStrictEqual(pendingTimers.get(name), { eventId: data, dueAtMs: Date.parse(due_at) })) {
      report('phantom_timer', detail);
    }
    if (Date.parse(record.committed_at) < Date.parse(due_at)) report('early_timer', detail);
    pendingTimers.delete(name);
  }
  for (const { eventId } of pendingTimers.values()) report('lost_timer', `the timer of ${eventId} never fired`);
  if (final.timerCount !== firedCount) {
    report('wrong_timer_count', `expected timer_count ${firedCount}, actual ${final.timerCount}`);
  }
}
