/** Checks a history against every promise, and counts what the history covers. */
import { checkEffects, getSettlement } from './check-effects.ts';
import { checkProcessors } from './check-processors.ts';
import { checkStream } from './check-streams.ts';
import { checkWithdrawals } from './check-withdrawals.ts';
import {
  type FinalStream,
  groupBy,
  type History,
  type Obligation,
  type ProviderStall,
  RECORDED_TYPE,
  SETTLED_TYPE,
} from './history.ts';
import { hasRateLimit, RATE_LIMIT_PER_SECOND } from './providers.ts';

/** Each of three nodes may keep one permit through a pause; see docs/reference/scheduling.md. */
const MAX_EXCESS_REQUEST_COUNT = 3;
const FLOOD_WINDOWS_SECONDS = [1, 10];

/** With a `stall`, the provider may have broken its own contract for the key whose effect is wrong. */
export type Violation = { kind: string; subject: string; detail: string; stall?: ProviderStall };

export function checkHistory(history: History): Violation[] {
  const violations: Violation[] = [];
  const stallsByKey = groupBy(
    history.provider.filter((entry) => entry.kind === 'stall'),
    (stall) => stall.key,
  );
  const createReport = (subject: string) => (kind: string, detail: string, lateKey?: string) => {
    const stall = lateKey === undefined ? undefined : stallsByKey.get(lateKey)?.[0];
    violations.push({ kind, subject, detail, ...(stall && { stall }) });
  };
  const entriesByStream = groupBy(history.client, (entry) => entry.stream);
  const decisions = history.provider.filter((entry) => entry.kind !== 'request' && entry.kind !== 'stall');
  const decisionsByStream = groupBy(decisions, (decision) => decision.body.stream);
  const requests = history.provider.filter((entry) => entry.kind === 'request');
  const requestsByKey = groupBy(requests, (request) => request.key);
  const keys = new Set<string>();
  for (const stream of new Set([...entriesByStream.keys(), ...decisionsByStream.keys()])) {
    const report = createReport(stream);
    const entries = entriesByStream.get(stream) ?? [];
    for (const entry of entries) if (entry.kind === 'unexpected') report('unexpected_reply', entry.detail);
    for (const { restriction, status } of entries.filter((entry) => entry.kind === 'forbidden')) {
      if (![0, 401, 403, 408, 429, 503].includes(status)) report('accepted_token', `${restriction}: status ${status}`);
    }
    const final = entries.find((entry) => entry.kind === 'final');
    if (!final) {
      report('unread_stream', 'the history has no final read');
      continue;
    }
    checkStream(final, entries, report);
    checkEffects(final, decisionsByStream.get(stream) ?? [], requestsByKey, report);
    checkProcessors(final, report);
    checkWithdrawals(final, entries, (key) => requestsByKey.has(key), report);
    for (const { event } of final.records.filter((record) => record.event.type === RECORDED_TYPE)) {
      const key = (event.data as Obligation).idempotency_key;
      if (keys.has(key)) report('reused_key', key);
      keys.add(key);
    }
  }
  for (const seconds of FLOOD_WINDOWS_SECONDS) {
    for (const [provider, requestCount] of Object.entries(getPeakRequestCounts(history, seconds))) {
      if (hasRateLimit(provider) && requestCount > RATE_LIMIT_PER_SECOND * seconds + MAX_EXCESS_REQUEST_COUNT) {
        createReport(provider)('flood', `${requestCount} requests in ${seconds} s`);
      }
    }
  }
  if (keys.size === 0) createReport('history')('empty_history', 'no obligation was recorded');
  return violations;
}

/** Returns each provider's largest count of requests that were certainly written in one window of `windowSeconds`. */
function getPeakRequestCounts(history: History, windowSeconds: number): Record<string, number> {
  const requests = history.provider.filter((entry) => entry.kind === 'request');
  const peaks: Record<string, number> = {};
  for (const [provider, arrivals] of groupBy(requests, (request) => request.provider)) {
    const earliestTimesMs = arrivals.map((request) => request.earliestTimeMs ?? request.timeMs);
    let firstIndex = 0;
    arrivals.forEach(({ timeMs }, index) => {
      while (firstIndex <= index && earliestTimesMs[firstIndex] <= timeMs - windowSeconds * 1000) firstIndex++;
      peaks[provider] = Math.max(peaks[provider] ?? 0, index - firstIndex + 1);
    });
  }
  return peaks;
}

export function countBy<Item>(items: Item[], getKey: (item: Item) => string): Record<string, number> {
  return Object.fromEntries([...groupBy(items, getKey)].map(([key, group]) => [key, group.length]));
}

/** Returns each outcome of a stream, and whether it waited for an operator: its own, or that of its lane's head. */
function classifySettlements(final: FinalStream) {
  const lanesByOpenId = new Map<string, string>();
  const blockedIds = new Set<string>();
  return final.records.flatMap((record) => {
    if (record.event.type === RECORDED_TYPE) {
      const { obligation_id, provider, target } = record.event.data as Obligation;
      lanesByOpenId.set(obligation_id, `${provider}/${target}`);
    }
    if (record.event.type !== SETTLED_TYPE) return [];
    const { obligation_id: id, operator, reason, cause, outcome } = getSettlement(record);
    if (operator) {
      for (const [openId, lane] of lanesByOpenId) if (lane === lanesByOpenId.get(id)) blockedIds.add(openId);
    }
    lanesByOpenId.delete(id);
    const settledBy = operator ? 'resolved_by_operator' : blockedIds.has(id) ? 'blocked_until_resolution' : 'system';
    return [{ outcome: reason ?? cause ?? outcome, settledBy }];
  });
}

export function summarizeHistory(history: History) {
  const appends = history.client.filter((entry) => entry.kind === 'append');
  const records = history.client.flatMap((entry) => (entry.kind === 'final' ? entry.records : []));
  const settlements = history.client.flatMap((entry) => (entry.kind === 'final' ? classifySettlements(entry) : []));
  return {
    not_settled_by_system: countBy(
      settlements.filter(({ settledBy }) => settledBy !== 'system'),
      ({ settledBy }) => settledBy,
    ),
    client_entries: countBy(history.client, (entry) => entry.kind),
    appends: countBy(appends, (append) => (append.requestCount > 1 ? `${append.status}_after_retry` : append.status)),
    conditional_appends: countBy(
      appends.filter((append) => append.expectedOffset !== undefined),
      (append) => append.status,
    ),
    forbidden_appends: countBy(
      history.client.filter((entry) => entry.kind === 'forbidden'),
      (entry) => `${entry.restriction}_${entry.status}`,
    ),
    records: countBy(records, (record) => record.event.type),
    outcomes: countBy(
      settlements.filter(({ settledBy }) => settledBy === 'system'),
      ({ outcome }) => outcome,
    ),
    provider_entries: countBy(history.provider, (entry) => (entry.kind === 'request' ? entry.method : entry.kind)),
    peak_requests_per_second: getPeakRequestCounts(history, 1),
    peak_requests_per_10_seconds: getPeakRequestCounts(history, 10),
  };
}
