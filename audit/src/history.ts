/** What the clients and the providers record. Each file has one JSON entry a line. */
import { createHash } from 'node:crypto';
import { createReadStream, openSync, writeSync } from 'node:fs';
import { createInterface } from 'node:readline';

export type EffectPayload = { effect_id: string; refusal?: 'declined' | 'invalid' };
export type Effect = { provider: string; target: string; payload: EffectPayload; ttl_ms: number | null };
export type ClientEvent = { id: string; type: string; data: { effects: Effect[] } };
export type RelayPayload = { event_id: string; event_count: number; payload: EffectPayload };

export type Obligation = {
  obligation_id: string;
  idempotency_key: string;
  source_offset: number;
  provider: string;
  target: string;
  payload: RelayPayload;
  expires_at: string | null;
};
export type Settlement = {
  obligation_id: string;
  outcome: string;
  reason?: string;
  operator?: string;
  result?: { receipt?: number };
};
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
};
export type Read = Interval & { kind: 'read'; stream: string; endOffset: number; records: RecordDigest[] };
export type StateRead = Interval & { kind: 'state'; stream: string; eventCount: number };
export type TailRecord = RecordDigest & { kind: 'tail'; stream: string };
export type UnexpectedReply = { kind: 'unexpected'; stream: string; detail: string };
export type FinalStream = { kind: 'final'; stream: string; records: StreamRecord[]; eventCount: number };
export type ClientEntry = Append | Read | StateRead | TailRecord | UnexpectedReply | FinalStream;

export type ProviderRequest = { kind: 'request'; provider: string; method: string; key: string; timeMs: number };
export type ProviderBody = { stream: string; target: string; payload: RelayPayload };

/** A provider's decision about one request. `receipt` numbers the decisions in the order in which they were made. */
export type ProviderDecision = {
  kind: 'applied' | 'declined' | 'invalid';
  provider: string;
  key: string;
  body: ProviderBody;
  receipt: number;
  timeMs: number;
};
export type ProviderEntry = ProviderRequest | ProviderDecision;

export type History = { client: ClientEntry[]; provider: ProviderEntry[] };

export const REQUESTED_TYPE = 'effect.requested';
export const RECORDED_TYPE = 'surety.obligation.recorded';
export const OPERATOR_TYPE = 'surety.operator.action';
export const SETTLED_TYPE = 'surety.obligation.settled';

export function digestRecord(record: StreamRecord): RecordDigest {
  return { offset: record.offset, digest: createHash('sha256').update(JSON.stringify(record)).digest('base64url') };
}

/** Creates `path`, and returns a function that writes one entry to it. An existing file is an error. */
export function createLog<Entry>(path: string): (entry: Entry) => void {
  const descriptor = openSync(path, 'wx');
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
