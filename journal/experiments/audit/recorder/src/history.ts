/** What the clients and the providers record. Each file has one JSON entry a line. */
import { createHash } from 'node:crypto';
import { createReadStream, openSync, writeSync } from 'node:fs';
import { createInterface } from 'node:readline';

export type EffectPayload = { effect_id: string; refusal?: 'declined' | 'invalid' | 'bare_rejection' };
export type Effect = {
  provider: string;
  target: string;
  payload: EffectPayload;
  ttl_ms: number | null;
  supersede_key?: string;
};
/** A `delay_ms` of null cancels the timer. */
export type TimerChange = { name: string; delay_ms: number | null };
export type EventData = { effects: Effect[]; cancel_key?: string; emits?: boolean; timer?: TimerChange };
export type ClientEvent = { id: string; type: string; data: EventData };
export type RelayPayload = { event_id: string; event_count: number; payload: EffectPayload };

export type Obligation = {
  obligation_id: string;
  idempotency_key: string;
  source_offset: number;
  provider: string;
  target: string;
  payload: RelayPayload;
  expires_at: string | null;
  supersede_key?: string;
};
export type Settlement = {
  obligation_id: string;
  outcome: string;
  cause?: string;
  reason?: string;
  operator?: string;
  result?: { receipt?: number };
};
export type OperatorAction = { action: string; obligation_id: string };
export type FiredTimer = { name: string; data: string; due_at: string };
export type StreamRecord = { offset: number; committed_at: string; event: { id: string; type: string; data: unknown } };
export type RecordDigest = { offset: number; digest: string };

/** An operation's times on the recorder's monotonic clock. */
export type Interval = { startMs: number; endMs: number };

/** A batch, over all its requests. `refused` means that every request got a status that promises to store nothing. */
export type Append = Interval & {
  kind: 'append';
  stream: string;
  events: ClientEvent[];
  status: 'acknowledged' | 'refused' | 'unknown';
  offsets: number[];
  requestCount: number;
  expectedOffset?: number;
};
export type Read = Interval & { kind: 'read'; stream: string; endOffset: number; records: RecordDigest[] };
export type StateRead = Interval & { kind: 'state'; stream: string; eventCount: number };
export type TailRecord = RecordDigest & { kind: 'tail'; stream: string };
export type UnexpectedReply = { kind: 'unexpected'; stream: string; detail: string };
export type FinalStream = {
  kind: 'final';
  stream: string;
  records: StreamRecord[];
  eventCount: number;
  timerCount: number;
  observerState: Partial<Record<string, number>>;
};
/** `digest` covers a whole `FinalStream`. */
export type Reread = { kind: 'reread'; stream: string; digest: string };
export type AcknowledgedCancel = { kind: 'cancel'; stream: string; obligationId: string };
/** A request with a token that does not allow it. */
export type ForbiddenRequest = { kind: 'forbidden'; stream: string; restriction: string; status: number };
export type ClientEntry =
  | Append
  | Read
  | StateRead
  | TailRecord
  | UnexpectedReply
  | FinalStream
  | Reread
  | AcknowledgedCancel
  | ForbiddenRequest;

export type ProviderRequest = {
  kind: 'request';
  provider: string;
  method: string;
  key: string;
  sender?: string;
  timeMs: number;
  /** The request may have been written as early as this, because no later probe had been read. */
  earliestTimeMs?: number;
};
export type ProviderBody = { stream: string; target: string; payload: RelayPayload };

/** A provider's decision about one request. `receipt` numbers the decisions in the order in which they were made. */
export type ProviderDecision = {
  /** `refused` is temporary, and justifies no outcome. */
  kind: 'applied' | 'declined' | 'invalid' | 'refused';
  provider: string;
  key: string;
  body: ProviderBody;
  receipt: number;
  timeMs: number;
};
/** A stall of the provider's process, after which it may have decided a send later than its `request_lifetime` allows. */
export type ProviderStall = {
  kind: 'stall';
  provider: string;
  key: string;
  elapsedMs: number;
  /** The part of `elapsedMs` that the provider did not plan. */
  stallMs: number;
  timeMs: number;
};
export type ProviderEntry = ProviderRequest | ProviderDecision | ProviderStall;

export type History = { client: ClientEntry[]; provider: ProviderEntry[] };

export const REQUESTED_TYPE = 'effect.requested';
export const EMITTED_TYPE = 'audit.emitted';
export const TIMER_TYPE = 'surety.timer.fired';
export const RECORDED_TYPE = 'surety.obligation.recorded';
export const OPERATOR_TYPE = 'surety.operator.action';
export const SETTLED_TYPE = 'surety.obligation.settled';

/** A processed event. `offset` is that of its first obligation, and so orders its commit among the records. */
export type Commit = { offset: number; event: ClientEvent; eventTimeMs: number };

export function getCommits({ records }: FinalStream): Commit[] {
  const commits = new Map<StreamRecord, Commit>();
  for (const { offset, event } of records) {
    const source = event.type === RECORDED_TYPE && records[(event.data as Obligation).source_offset];
    if (!source || commits.has(source)) continue;
    commits.set(source, { offset, event: source.event as ClientEvent, eventTimeMs: Date.parse(source.committed_at) });
  }
  return [...commits.values()];
}

export function computeDigest(value: object): string {
  return createHash('sha256').update(JSON.stringify(value)).digest('base64url');
}

export function digestRecord(record: StreamRecord): RecordDigest {
  return { offset: record.offset, digest: computeDigest(record) };
}

/** Returns a function that writes one entry to `path`. With the default `flags`, an existing file is an error. */
export function openLog<Entry>(path: string, flags: 'wx' | 'a' = 'wx'): (entry: Entry) => void {
  const descriptor = openSync(path, flags);
  return (entry) => void writeSync(descriptor, `${JSON.stringify(entry)}\n`);
}

export async function readLog<Entry>(path: string): Promise<Entry[]> {
  const entries: Entry[] = [];
  for await (const line of createInterface({ input: createReadStream(path) })) entries.push(JSON.parse(line));
  return entries;
}

export function groupBy<Item>(items: Item[], getKey: (item: Item) => string): Map<string, Item[]> {
  const groups = new Map<string, Item[]>();
  for (const item of items) {
    const key = getKey(item);
    const group = groups.get(key);
    if (group) group.push(item);
    else groups.set(key, [item]);
  }
  return groups;
}
