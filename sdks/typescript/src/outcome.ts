/** The runtime's own events. */

/** List it in `eventTypes` to receive the outcomes of a stream, other processors' included. */
export const OUTCOME_EVENT_TYPE = 'surety.obligation.settled';
/** List it in `eventTypes` to receive findings. */
export const FINDING_EVENT_TYPE = 'surety.obligation.note';
export const TIMER_EVENT_TYPE = 'surety.timer.fired';

export interface SettledObligation {
  id: string;
  idempotencyKey: string;
  processorId: string;
  provider: string;
  target: string;
  /** Empty if the obligation has none. */
  tag: string;
  /** Empty if the obligation has none. */
  operation: string;
  /** The event for which it was recorded. A record of an old release can lack both. */
  sourceOffset: number | undefined;
  sourceEventId: string | undefined;
}

/** The one recorded outcome of an obligation. Switch on `kind`. */
export type Outcome = { obligation: SettledObligation } & (
  | {
      /** The provider observed the effect exactly once. */
      kind: 'fulfilled';
      /** The provider's result, or null. Reading it throws if only `abridgedResult` was stored. */
      readonly result: unknown;
      /** The short top-level fields of a result that could not be stored whole. */
      abridgedResult: unknown;
      /** Whether the obligation was already overdue, cancelled or superseded. */
      late: boolean;
    }
  | {
      /** The provider never observed the effect, and never will. */
      kind: 'expired';
      cause: 'deadline' | 'cancelled' | 'superseded';
    }
  | {
      /** The provider rejected the effect. */
      kind: 'failed';
      reason: 'declined' | 'invalid';
      /** The provider's code, such as `insufficient_funds`, or empty. */
      code: string;
      message: string;
    }
  | {
      /** The effect took place at most once. Neither repeat it nor compensate. */
      kind: 'unknown';
      message: string;
    }
);

/** What an operator or the provider established after an outcome was recorded. */
export interface Finding {
  outcome: Outcome;
  /** Whether it contradicts an operator. Otherwise the outcome was unknown until now. */
  isCorrection: boolean;
  operator: string | undefined;
  /** The id of the copy, if an operator has resubmitted the obligation. Do not retry it then. */
  resubmittedAs: string | undefined;
}

export interface Timer {
  name: string;
  dueAt: Date;
  data: unknown;
}

/** The data of an outcome or a note, as the HTTP API specifies it. */
interface OutcomeData {
  obligation_id: string;
  idempotency_key: string;
  processor: string;
  provider: string;
  target: string;
  tag?: string;
  operation?: string;
  source_offset?: number;
  source_event_id?: string;
  outcome: string;
  result?: unknown;
  abridged_result?: unknown;
  late?: boolean;
  cause: 'deadline' | 'cancelled' | 'superseded';
  reason: 'declined' | 'invalid' | 'outcome_unknown';
  code?: string;
  message?: string;
  kind?: string;
  operator?: string;
  resubmitted_as?: string;
}

export function parseOutcome(json: unknown): Outcome {
  const data = json as OutcomeData;
  const obligation = {
    id: data.obligation_id,
    idempotencyKey: data.idempotency_key,
    processorId: data.processor,
    provider: data.provider,
    target: data.target,
    tag: data.tag ?? '',
    operation: data.operation ?? '',
    sourceOffset: data.source_offset,
    sourceEventId: data.source_event_id,
  };
  const message = data.message ?? '';
  switch (data.outcome) {
    case 'fulfilled': {
      const abridgedResult = data.abridged_result;
      const result = data.result ?? null;
      const outcome = { obligation, kind: 'fulfilled', result, abridgedResult, late: data.late === true } as const;
      if (abridgedResult === undefined) return outcome;
      return Object.defineProperty(outcome, 'result', {
        enumerable: false,
        get() {
          throw new Error(`result: that of obligation ${obligation.id} was not stored whole. Read abridgedResult`);
        },
      });
    }
    case 'expired':
      return { obligation, kind: 'expired', cause: data.cause };
    case 'failed':
      return data.reason === 'outcome_unknown'
        ? { obligation, kind: 'unknown', message }
        : { obligation, kind: 'failed', reason: data.reason, code: data.code ?? '', message };
    default:
      throw new TypeError(`outcome: expected fulfilled, expired or failed, actual ${data.outcome}`);
  }
}

/** Returns undefined for a note that only confirms what was known. */
export function parseFinding(json: unknown): Finding | undefined {
  const data = json as OutcomeData;
  if (data.kind !== 'resolution' && data.kind !== 'correction') return undefined;
  return {
    outcome: parseOutcome(data),
    isCorrection: data.kind === 'correction',
    operator: data.operator ?? undefined,
    resubmittedAs: data.resubmitted_as ?? undefined,
  };
}

export function parseTimer(json: unknown): Timer {
  const data = json as { name: string; due_at: string; data?: unknown };
  return { name: data.name, dueAt: new Date(data.due_at), data: data.data ?? null };
}
