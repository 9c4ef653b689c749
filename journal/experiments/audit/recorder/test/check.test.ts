import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory, summarizeHistory } from '../src/check.ts';
import {
  type Append,
  type ClientEvent,
  computeDigest,
  digestRecord,
  type FinalStream,
  type History,
  type Obligation,
  OPERATOR_TYPE,
  type ProviderDecision,
  RECORDED_TYPE,
  REQUESTED_TYPE,
  type Read,
  SETTLED_TYPE,
  type Settlement,
  type StateRead,
  type TailRecord,
} from '../src/history.ts';

const stream = 'project-1';
const lane = { provider: 'chat', target: 'channel-1' };
const START_TIME = '2027-01-01T00:00:00.000Z';
const EXPIRY_TIME = '2027-01-01T00:00:01.000Z';

/** One stream with a batch of two events and two single ones, which end fulfilled, fulfilled, expired and declined. */
function createValidRun() {
  const events: ClientEvent[] = [0, 1, 2, 3].map((index) => ({
    id: `event-${index}`,
    type: REQUESTED_TYPE,
    data: { effects: [{ ...lane, payload: { effect_id: `effect-${index}` }, ttl_ms: index === 2 ? 1000 : null }] },
  }));
  const obligations: Obligation[] = events.map((event, index) => ({
    obligation_id: `obligation-${index}`,
    idempotency_key: `key-${index}`,
    source_offset: index,
    ...lane,
    payload: { event_id: event.id, event_count: index + 1, payload: event.data.effects[0].payload },
    expires_at: index === 2 ? EXPIRY_TIME : null,
  }));
  const settlements: Settlement[] = [
    { obligation_id: 'obligation-0', outcome: 'fulfilled', result: { receipt: 0 } },
    { obligation_id: 'obligation-1', outcome: 'fulfilled', result: { receipt: 1 } },
    { obligation_id: 'obligation-2', outcome: 'expired', cause: 'deadline' },
    { obligation_id: 'obligation-3', outcome: 'failed', reason: 'declined' },
  ];
  const records = [
    ...structuredClone(events),
    ...obligations.map((data) => ({ id: data.obligation_id, type: RECORDED_TYPE, data })),
    ...settlements.map((data) => ({ id: data.obligation_id, type: SETTLED_TYPE, data })),
  ].map((event, offset) => ({ offset, committed_at: offset < 8 ? START_TIME : EXPIRY_TIME, event }));
  const hash = [0, 1, 2, 3, 8, 9, 10, 11].reduce((hash, offset) => (hash * 31 + offset + 1) % 1_000_000_007, 0);
  const observerState = { hash, 'hash/0': hash };
  const final: FinalStream = { kind: 'final', stream, records, eventCount: 4, timerCount: 0, observerState };
  const appends: Append[] = [[0, 1], [2], [3]].map((offsets, index) => ({
    kind: 'append',
    stream,
    events: offsets.map((offset) => events[offset]),
    status: 'acknowledged',
    offsets,
    requestCount: 1,
    startMs: 10 * index,
    endMs: 10 * index + 5,
  }));
  const read: Read = {
    kind: 'read',
    stream,
    endOffset: 3,
    records: [digestRecord(records[2])],
    startMs: 16,
    endMs: 17,
  };
  const stateRead: StateRead = { kind: 'state', stream, eventCount: 2, startMs: 16, endMs: 17 };
  const tail: TailRecord[] = records.map((record) => ({ kind: 'tail', stream, ...digestRecord(record) }));
  const decisions: ProviderDecision[] = obligations.map(({ idempotency_key, payload }, index) => ({
    kind: index === 3 ? 'declined' : 'applied',
    provider: lane.provider,
    key: idempotency_key,
    body: { stream, target: lane.target, payload },
    receipt: index,
    timeMs: 0,
  }));
  const history: History = {
    client: [
      final,
      ...appends,
      read,
      stateRead,
      ...tail,
      { kind: 'forbidden', stream, restriction: 'scope', status: 403 },
    ],
    provider: [decisions[0], decisions[1], decisions[3]],
  };
  return { history, final, records, appends, read, stateRead, tail, obligations, settlements, decisions };
}

type Run = ReturnType<typeof createValidRun>;

function addRecord(run: Run, event: FinalStream['records'][number]['event']): void {
  run.final.records.push({ offset: run.final.records.length, committed_at: EXPIRY_TIME, event });
}

function removeEntry<Entry>(entries: Entry[], entry: Entry): void {
  entries.splice(entries.indexOf(entry), 1);
}

/** Dates the expiry before its deadline, and logs a send and an abort `intervalMs` apart. */
function stepClockBack(run: Run, intervalMs: number): void {
  run.records[10].committed_at = START_TIME;
  Object.assign(run.tail[10], digestRecord(run.records[10]));
  const request = { kind: 'request', provider: lane.provider, key: 'key-2' } as const;
  run.history.provider.push(
    { ...request, method: 'send', timeMs: 0 },
    { ...request, method: 'abort', timeMs: intervalMs },
  );
}

/** Logs evenly spaced requests, each of which may have waited `delayMs` to be read. */
function addRequests(run: Run, count: number, startMs: number, durationMs: number, delayMs = 20): void {
  for (let index = 0; index < count; index++) {
    const timeMs = startMs + (index * durationMs) / count;
    const times = { timeMs, earliestTimeMs: timeMs - delayMs };
    run.history.provider.push({ kind: 'request', provider: 'chat', method: 'send', key: 'key-0', ...times });
  }
}

const CORRUPTIONS: [kind: string, description: string, corrupt: (run: Run) => unknown][] = [
  ['lost_event', 'a missing event', (run) => Object.assign(run.appends[2].events[0], { id: 'lost' })],
  ['lost_event', 'a moved event', (run) => Object.assign(run.appends[2], { offsets: [4] })],
  ['duplicate_event', 'an id stored twice', (run) => addRecord(run, run.records[0].event)],
  ['phantom_event', 'an event that nobody sent', (run) => removeEntry(run.history.client, run.appends[2])],
  ['changed_event', 'other data', (run) => Object.assign(run.records[3].event, { data: { effects: [] } })],
  ['split_batch', 'half a batch', (run) => Object.assign(run.appends[0].events[1], { id: 'lost' })],
  ['refused_event_stored', 'a stored 429', (run) => Object.assign(run.appends[1], { status: 'refused' })],
  ['offset_gap', 'a skipped offset', (run) => Object.assign(run.records[11], { offset: 12 })],
  ['changed_record', 'a read of another record', (run) => Object.assign(run.read.records[0], { offset: 1 })],
  ['changed_record', 'a read past the final end', (run) => Object.assign(run.read, { endOffset: 13 })],
  ['not_linearizable', 'a stale read', (run) => Object.assign(run.read, { endOffset: 2 })],
  ['not_linearizable', 'a read of a later append', (run) => Object.assign(run.read, { endOffset: 4 })],
  ['not_linearizable', 'swapped appends', (run) => Object.assign(run.appends[2], { startMs: 6, endMs: 7 })],
  [
    'state_regressed',
    'a count that falls',
    (run) => run.history.client.push({ ...run.stateRead, eventCount: 1, startMs: 18, endMs: 19 }),
  ],
  ['tail_gap', 'a skipped record', (run) => removeEntry(run.history.client, run.tail[4])],
  ['tail_gap', 'a repeated record', (run) => run.history.client.push(run.tail[11])],
  ['tail_incomplete', 'a tail that stops', (run) => removeEntry(run.history.client, run.tail[11])],
  ['changed_tail_record', 'another record', (run) => Object.assign(run.tail[0], { digest: 'other' })],
  ['unexpected_reply', 'a 500', (run) => run.history.client.push({ kind: 'unexpected', stream, detail: '500' })],
  ['unexpected_record', 'parking', (run) => addRecord(run, { id: 'a', type: 'surety.processor.parked', data: {} })],
  ['unexpected_record', 'a skip', (run) => addRecord(run, { id: 'a', type: OPERATOR_TYPE, data: {} })],
  ['needed_operator', 'a resolved decline', (run) => Object.assign(run.settlements[3], { operator: 'root' })],
  ['unread_stream', 'no final read', (run) => removeEntry(run.history.client, run.final)],
  ['empty_history', 'no entries', (run) => Object.assign(run.history, { client: [], provider: [] })],
  ['wrong_state', 'an event counted twice', (run) => Object.assign(run.final, { eventCount: 5 })],
  ['wrong_obligation', 'a stale state', (run) => Object.assign(run.obligations[1].payload, { event_count: 1 })],
  ['wrong_obligation', 'a repeated commit', (run) => addRecord(run, run.records[7].event)],
  ['wrong_obligation', 'a skipped event', (run) => run.records.splice(7)],
  ['wrong_obligation', 'a wrong deadline', (run) => Object.assign(run.obligations[2], { expires_at: START_TIME })],
  ['reused_key', 'one key for two', (run) => Object.assign(run.obligations[1], { idempotency_key: 'key-0' })],
  ['unsettled', 'no outcome', (run) => run.records.pop()],
  ['duplicate_outcome', 'two outcomes', (run) => addRecord(run, run.records[8].event)],
  ['phantom_outcome', 'no obligation', (run) => Object.assign(run.settlements[0], { obligation_id: 'other' })],
  ['outcome_unknown', 'an unresolved doubt', (run) => Object.assign(run.settlements[3], { reason: 'outcome_unknown' })],
  ['unjustified_failure', 'no decline', (run) => run.history.provider.pop()],
  ['early_expiry', 'before the deadline', (run) => Object.assign(run.records[10], { committed_at: START_TIME })],
  ['early_expiry', 'an abort within the TTL', (run) => stepClockBack(run, 999)],
  [
    'early_expiry',
    'no deadline',
    (run) => Object.assign(run.settlements[3], { outcome: 'expired', cause: 'deadline' }),
  ],
  ['missing_effect', 'fulfilled without effect', (run) => run.history.provider.shift()],
  ['wrong_result', 'another receipt', (run) => Object.assign(run.settlements[0], { result: { receipt: 1 } })],
  ['duplicate_effect', 'applied twice', (run) => run.history.provider.push({ ...run.decisions[1], receipt: 4 })],
  ['phantom_effect', 'another key', (run) => run.history.provider.push({ ...run.decisions[1], key: 'other' })],
  ['changed_effect', 'another target', (run) => Object.assign(run.decisions[0].body, { target: 'other' })],
  ['effect_without_fulfillment', 'expired but applied', (run) => run.history.provider.push(run.decisions[2])],
  ['effect_without_fulfillment', 'failed but applied', (run) => Object.assign(run.decisions[3], { kind: 'applied' })],
  ['reordered_effect', 'swapped effects', (run) => Object.assign(run.decisions[0], { receipt: 2 })],
  ['diverged_replica', 'another reread', (run) => run.history.client.push({ kind: 'reread', stream, digest: 'other' })],
  ['ignored_condition', 'another offset', (run) => Object.assign(run.appends[1], { expectedOffset: 1 })],
  [
    'accepted_token',
    'a revoked token',
    (run) => run.history.client.push({ kind: 'forbidden', stream, restriction: 'revoked', status: 200 }),
  ],
  ['wrong_observed_order', 'another hash', (run) => Object.assign(run.final.observerState, { hash: 1 })],
  ['wrong_observed_order', 'a lost state key', (run) => delete run.final.observerState['hash/0']],
  [
    'lost_cancel',
    'no record',
    (run) => run.history.client.push({ kind: 'cancel', stream, obligationId: 'obligation-2' }),
  ],
  ['flood', '201 requests a second for 10 s', (run) => addRequests(run, 2010, 0, 10_000)],
  ['flood', '218 requests in one second', (run) => addRequests(run, 218, 800, 1000)],
  ['flood', '204 requests at once', (run) => addRequests(run, 204, 800, 0)],
];

test('accepts the whole rate limit, also when a stall of the provider bunches it', () => {
  const run = createValidRun();
  addRequests(run, 60, 300, 0, 300);
  addRequests(run, 4000, 300, 20_000);
  assert.deepEqual(checkHistory(run.history), []);
});

test('attributes a duplicate effect only to a stall that the provider recorded for its key', () => {
  const run = createValidRun();
  run.history.provider.push({ ...run.decisions[1], receipt: 9 });
  const stall = { kind: 'stall', provider: 'chat', elapsedMs: 6000, stallMs: 2000 } as const;
  const listStalledKeys = () => checkHistory(run.history).map(({ kind, stall }) => [kind, stall?.key]);

  run.history.provider.push({ ...stall, key: 'key-0', timeMs: 0 });
  assert.deepEqual(listStalledKeys(), [['duplicate_effect', undefined]]);
  run.history.provider.push({ ...stall, key: 'key-1', timeMs: 0 });
  assert.deepEqual(listStalledKeys(), [['duplicate_effect', 'key-1']]);
});

test('counts a resolved doubt and the obligations behind it as not settled by the system', () => {
  const run = createValidRun();
  assert.deepEqual(summarizeHistory(run.history).not_settled_by_system, {});
  Object.assign(run.settlements[1], { outcome: 'failed', reason: 'invalid', operator: 'root' });
  const summary = summarizeHistory(run.history);
  assert.deepEqual(summary.not_settled_by_system, { resolved_by_operator: 1, blocked_until_resolution: 2 });
  assert.deepEqual(summary.outcomes, { fulfilled: 1 });
});

test('reports a failure that only a temporary refusal explains', () => {
  const run = createValidRun();
  run.settlements[3].reason = 'invalid';
  Object.assign(run.tail[11], digestRecord(run.records[11]));
  run.decisions[3].kind = 'invalid';
  assert.deepEqual(checkHistory(run.history), []);
  run.decisions[3].kind = 'refused';
  assert.deepEqual(
    checkHistory(run.history).map(({ kind }) => kind),
    ['unjustified_failure'],
  );
});

test('accepts a valid history', () => {
  assert.deepEqual(checkHistory(createValidRun().history), []);
});

test('accepts a reread that equals the final read', () => {
  const run = createValidRun();
  run.history.client.push({ kind: 'reread', stream, digest: computeDigest(run.final) });
  assert.deepEqual(checkHistory(run.history), []);
});

test('accepts an unanswered append, whether it was stored late or never', () => {
  const run = createValidRun();
  Object.assign(run.appends[2], { status: 'unknown', offsets: [], startMs: 0, endMs: 1 });
  run.history.client.push({ ...run.appends[2], events: [{ ...run.appends[2].events[0], id: 'never-stored' }] });
  assert.deepEqual(checkHistory(run.history), []);
});

test("accepts an expiry that the provider's clock shows to be after the TTL", () => {
  const run = createValidRun();
  stepClockBack(run, 1000);
  assert.deepEqual(checkHistory(run.history), []);
});

test('reports a flood at every provider except the unlimited one', () => {
  const { history } = createValidRun();
  const limitedProviders = ['payments', 'sandboxes', 'reviews', 'chat', 'mail', 'undeclared'];
  for (const provider of [...limitedProviders, 'webhooks']) {
    for (let timeMs = 800; timeMs <= 1100; timeMs++) {
      history.provider.push({ kind: 'request', provider, method: 'send', key: 'key-0', timeMs });
    }
  }
  const floods = checkHistory(history).filter((violation) => violation.kind === 'flood');
  assert.deepEqual(new Set(floods.map((violation) => violation.subject)), new Set(limitedProviders));
});

for (const [kind, description, corrupt] of CORRUPTIONS) {
  test(`reports ${kind} for ${description}`, () => {
    const run = createValidRun();
    corrupt(run);
    const kinds = checkHistory(run.history).map((violation) => violation.kind);
    assert.ok(kinds.includes(kind), `expected ${kind}, actual [${kinds}]`);
  });
}
