import { formatJson, parseJson } from '../json.ts';
import { rejectUnknownProperties, requireInteger } from '../validation.ts';

export type SendRequest = (method: string, parameters?: object) => Promise<unknown>;

/** How a fake provider treats one obligation. */
export type Reply =
  | (({ kind: 'applied'; result?: unknown } | { kind: 'declined' | 'invalid'; message: string; code?: string }) & {
      /** The first call times out: its request never arrives, or it is handled and its response is lost. */
      lost?: 'request' | 'response';
      /** The provider accepts the request, and decides after this time. It needs lookups. */
      pendingMs?: number;
    })
  | {
      /** The effect happens, but every call times out, so its outcome is unknown after 24 hours. */
      kind: 'never_answered';
    };

/** What a provider promises. docs/reference/configuration.md defines each key. An absent one is not promised. */
export interface Contract {
  keyRetentionMs?: number;
  lookupLagMs?: number;
  requestLifetimeMs?: number;
  abort?: boolean;
  enforcesDeadline?: boolean;
  cachesErrors?: boolean;
  prepare?: boolean;
  repeatable?: boolean;
}

/** A side effect that a fake provider has applied. */
export interface Effect {
  stream: string;
  target: string;
  /** Empty if the obligation names none. */
  account: string;
  /** Empty if the obligation names none. */
  operation: string;
  payload: unknown;
  idempotencyKey: string;
  time: Date;
}

type EffectJson = Pick<Effect, 'stream' | 'target' | 'account' | 'operation'> & {
  payload_json: string;
  idempotency_key: string;
  time_ms: number;
};

const CONTRACT_PROPERTIES = [
  'keyRetentionMs',
  'lookupLagMs',
  'requestLifetimeMs',
  'abort',
  'enforcesDeadline',
  'cachesErrors',
  'prepare',
  'repeatable',
];

export function formatContract(contract: Contract): object {
  rejectUnknownProperties(contract, CONTRACT_PROPERTIES, 'contract');
  const entries = Object.entries(contract).map(([name, value]) => [
    name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
    name.endsWith('Ms') && value !== undefined ? requireDuration(value, name) : value,
  ]);
  return Object.fromEntries(entries);
}

/** The virtual clock counts nanoseconds in 64 bits. */
export function requireDuration(durationMs: number, path: string): number {
  return requireInteger(durationMs, path, 0, 9e12);
}

/** An in-memory provider. It applies each obligation at once, unless a test scripts otherwise. */
export class FakeProvider {
  readonly #sendRequest: SendRequest;

  constructor(name: string, sendRequest: SendRequest) {
    this.#sendRequest = (method, parameters) => sendRequest(method, { ...parameters, provider: name });
  }

  /** Scripts the next obligations that reach this provider: one reply for each, in order. */
  async enqueueReplies(...replies: Reply[]): Promise<void> {
    await Promise.all(replies.map(formatReply).map((reply) => this.#sendRequest('enqueue_reply', reply)));
  }

  /** Holds back every call, so that obligations can expire or be superseded. */
  async pause(): Promise<void> {
    await this.#sendRequest('pause');
  }

  async resume(): Promise<void> {
    await this.#sendRequest('resume');
  }

  async getEffects(): Promise<Effect[]> {
    const effects = (await this.#sendRequest('get_effects')) as EffectJson[];
    return effects.map(({ payload_json, idempotency_key, time_ms, ...fields }) => ({
      ...fields,
      payload: parseJson(payload_json),
      idempotencyKey: idempotency_key,
      time: new Date(time_ms),
    }));
  }

  /** Returns the number of sends, resends, lookups and aborts. */
  async getCallCount(): Promise<number> {
    return (await this.#sendRequest('get_call_count')) as number;
  }
}

function formatReply(reply: Reply): object {
  rejectUnknownProperties(reply, ['kind', 'result', 'message', 'code', 'lost', 'pendingMs'], 'reply');
  const { result = {}, pendingMs, ...fields } = reply as { result?: unknown; pendingMs?: number };
  return {
    ...fields,
    result_json: formatJson(result, 'result'),
    pending_ms: pendingMs === undefined ? undefined : requireDuration(pendingMs, 'pendingMs'),
  };
}
