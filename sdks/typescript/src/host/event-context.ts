import { surety } from '../../generated/protocol.js';
import { formatJson } from '../json.ts';
import type { Obligation, Processor, ProcessorContext } from '../processor.ts';
import { rejectUnknownProperties, requireDate, requireInteger, requireName, selectChoice } from '../validation.ts';
import type { HostState } from './host-state.ts';
import { StateTransaction } from './state-transaction.ts';

const OBLIGATION_PROPERTIES = [
  'provider',
  'target',
  'payload',
  'operation',
  'ttlMs',
  'notBefore',
  'account',
  'supersedeKey',
  'tag',
  'overduePolicy',
];
/** The built-in provider whose effect is an append. */
const STREAMS_PROVIDER = 'surety.streams';
const OVERDUE_POLICIES = {
  finish: surety.OverduePolicy.OVERDUE_POLICY_FINISH,
  wait: surety.OverduePolicy.OVERDUE_POLICY_WAIT,
};

export interface EventOutput {
  sourceOffset: number;
  cancelledSupersedeKeys: string[];
  obligations: surety.ObligationRequest.$Properties[];
  emittedEvents: surety.Event.$Properties[];
  timerChanges: surety.TimerChange.$Properties[];
  ignoresState: boolean;
}

/** Which output of an event the node keeps, beside its state changes. */
export type KeptOutput = 'all' | 'timers' | 'none';

/** Collects the output of one event. */
export class EventContext extends StateTransaction implements ProcessorContext {
  readonly isRebuilding: boolean;
  readonly #processor: Processor;
  readonly #keptOutput: KeptOutput;
  readonly #output: EventOutput;

  constructor(processor: Processor, state: HostState, sourceOffset: number, keptOutput: KeptOutput) {
    super(state, processor.version ?? 1);
    this.isRebuilding = keptOutput !== 'all';
    this.#processor = processor;
    this.#keptOutput = keptOutput;
    this.#output = {
      sourceOffset,
      cancelledSupersedeKeys: [],
      obligations: [],
      emittedEvents: [],
      timerChanges: [],
      ignoresState: false,
    };
  }

  recordObligation(obligation: Obligation): void {
    this.requireOpen();
    rejectUnknownProperties(obligation, OBLIGATION_PROPERTIES, 'obligation');
    const { ttlMs, notBefore, overduePolicy } = obligation;
    const neverExpires = ttlMs === Infinity;
    this.#output.obligations.push({
      provider: requireName(obligation.provider, 'provider'),
      target: requireName(obligation.target, 'target'),
      payloadJson: encodeJson(obligation.payload, 'payload'),
      operation: requireOptionalName(obligation.operation, 'operation'),
      account: requireOptionalName(obligation.account === null ? '' : obligation.account, 'account'),
      supersedeKey: requireOptionalName(obligation.supersedeKey, 'supersedeKey'),
      tag: requireOptionalName(obligation.tag, 'tag'),
      ttlMs: ttlMs === undefined || neverExpires ? null : roundTtl(ttlMs),
      neverExpires,
      notBeforeMs: notBefore === undefined ? 0 : requireDate(notBefore, 'notBefore'),
      whenOverdueInDoubt:
        overduePolicy === undefined ? 0 : selectChoice(OVERDUE_POLICIES, overduePolicy, 'overduePolicy'),
    });
  }

  cancelObligation(supersedeKey: string): void {
    this.requireOpen();
    const output = this.#output;
    output.cancelledSupersedeKeys.push(requireName(supersedeKey, 'supersedeKey'));
    // A node applies cancellations before obligations, so it would not cancel these.
    output.obligations = output.obligations.filter((obligation) => obligation.supersedeKey !== supersedeKey);
  }

  emitEvent(type: string, data: unknown): void {
    this.requireOpen();
    this.#output.emittedEvents.push({ type: requireName(type, 'type'), data: encodeJson(data, 'data') });
  }

  sendEvent(stream: string, type: string, data: unknown, options: { tag?: string } = {}): void {
    rejectUnknownProperties(options, ['tag'], 'options');
    this.recordObligation({ provider: STREAMS_PROVIDER, target: stream, operation: type, payload: data, ...options });
  }

  setTimer(name: string, dueAt: Date, data?: unknown): void {
    this.requireOpen();
    requireName(name, 'timer name');
    const patterns = this.#processor.timerNames ?? [];
    if (
      !patterns.some((pattern) => (pattern.endsWith('*') ? name.startsWith(pattern.slice(0, -1)) : name === pattern))
    ) {
      throw new TypeError(
        `timer name: expected one of timerNames, which is [${patterns.join(', ')}], actual "${name}"`,
      );
    }
    const timer = { name, dueAtMs: requireDate(dueAt, 'dueAt') };
    this.#output.timerChanges.push(data === undefined ? timer : { ...timer, dataJson: encodeJson(data, 'timer data') });
  }

  cancelTimer(name: string): void {
    this.requireOpen();
    this.#output.timerChanges.push({ name: requireName(name, 'timer name') });
  }

  /** Returns undefined if the node keeps no output of this event. */
  finishOutput(): EventOutput | undefined {
    if (this.#keptOutput === 'none') return undefined;
    const output = this.#output;
    if (this.#keptOutput === 'timers') {
      Object.assign(output, { cancelledSupersedeKeys: [], obligations: [], emittedEvents: [] });
    }
    output.ignoresState = !this.hasReadState;
    return countItems(output) > 0 ? output : undefined;
  }
}

export function countItems(output: EventOutput): number {
  const { cancelledSupersedeKeys, obligations, emittedEvents, timerChanges } = output;
  return cancelledSupersedeKeys.length + obligations.length + emittedEvents.length + timerChanges.length;
}

function encodeJson(value: unknown, path: string): Buffer {
  return Buffer.from(formatJson(value, path));
}

/** The protocol reads an empty text as an absent one, which for an account selects the provider's own token. */
function requireOptionalName(name: string | undefined, path: string): string {
  if (name === '') throw new TypeError(`${path}: must not be empty`);
  return requireName(name ?? '', path);
}

function roundTtl(ttlMs: number): number {
  const rounded = typeof ttlMs === 'number' && ttlMs >= 0 ? Math.ceil(ttlMs) : ttlMs;
  return requireInteger(rounded, 'ttlMs', 0, Number.MAX_SAFE_INTEGER);
}
