import type { Event } from './event.ts';
import type { StateKey } from './state-key.ts';
import { rejectUnknownProperties, requireInteger } from './validation.ts';

/** A side effect that Surety carries out exactly once. */
export interface Obligation {
  provider: string;
  /** The effects of one stream, provider and target are issued in the order recorded. */
  target: string;
  payload: unknown;
  /** Selects an operation of a `rest` provider. */
  operation?: string | undefined;
  /** Expires this long after `event.time`. `Infinity` overrides the provider's `default_ttl`. */
  ttlMs?: number | undefined;
  /** Delays it, and so every later obligation for its target. */
  notBefore?: Date | undefined;
  /** Uses the credentials and limits of one of the provider's accounts. */
  account?: string | undefined;
  /** Expires this processor's older open obligation with the key. `cancelObligation` expires this one. */
  supersedeKey?: string | undefined;
  /** Repeated in the outcome. */
  tag?: string | undefined;
  /** When it is overdue, in doubt, and absence cannot be proven: `finish` resends, `wait` does not. */
  overduePolicy?: 'finish' | 'wait' | undefined;
}

/** One processor's state in one stream. It may be used only until the handler has returned. */
export interface ProcessorState {
  /** Returns a fresh copy. A change to it takes effect only with `set`. */
  get<T>(key: StateKey<T>): T | undefined;
  set<T>(key: StateKey<T>, value: NoInfer<T>): void;
  remove(key: StateKey<unknown>): void;
  getStateKeyNames(): string[];
  /** Aborted when the event times out. Pass it to `fetch` and to database calls. */
  readonly signal: AbortSignal;
}

/** Collects an event's state changes and output, which are committed together or not at all. */
export interface ProcessorContext extends ProcessorState {
  recordObligation(obligation: Obligation): void;
  cancelObligation(supersedeKey: string): void;
  /** Appends an event to the same stream. */
  emitEvent(type: string, data: unknown): void;
  /** Appends an event to another stream exactly once, in order for each pair of streams. It has an outcome. */
  sendEvent(stream: string, type: string, data: unknown, options?: { tag?: string }): void;
  /** Replaces the timer with that name, which `timerNames` must match. */
  setTimer(name: string, dueAt: Date, data?: unknown): void;
  cancelTimer(name: string): void;
  /** Whether the event was processed before or imported, so that it causes no effect. */
  readonly isRebuilding: boolean;
}

export interface MigrationContext extends ProcessorState {
  readonly stream: string;
  readonly storedStateVersion: number;
}

/** A processor's declarations and handlers. docs/guides/writing-processors.md defines each declaration. */
export interface Processor {
  /** The permanent identity of cursors, state and idempotency keys. */
  readonly id: string;
  readonly start: 'earliest' | 'latest';
  /** Exact types, or prefixes that end in `*`. Default: all but the runtime's own. */
  readonly eventTypes?: readonly string[];
  /** The timers that the code sets and handles, in the same form. */
  readonly timerNames?: readonly string[];
  readonly version?: number;
  readonly stateVersion?: number;
  /**
   * `'rebuild'` declares that the state depends only on the events, and that this code leaves no work pending that
   * earlier code has done.
   */
  readonly onStateVersionChange?: 'migrate' | 'rebuild';
  /** The most events that one worker runs at once. Default: no limit. */
  readonly maxConcurrency?: number;
  /** May run more than once for an event. Exactly one run is committed. */
  process(event: Event, context: ProcessorContext): void | Promise<void>;
  /** Converts a state of a lower `stateVersion`. Required with `onStateVersionChange: 'migrate'`. */
  migrateState?(context: MigrationContext): void | Promise<void>;
}

const PROPERTIES = [
  'id',
  'start',
  'eventTypes',
  'timerNames',
  'version',
  'stateVersion',
  'onStateVersionChange',
  'maxConcurrency',
  'process',
  'migrateState',
];

/** Checks what a node cannot, and returns `processor`. */
export function defineProcessor(processor: Processor): Processor {
  const path = `processor "${processor.id}"`;
  rejectUnknownProperties(processor, PROPERTIES, path);
  if (typeof processor.process !== 'function') throw new TypeError(`${path}.process: expected a function`);
  if ((processor.onStateVersionChange === 'migrate') !== (processor.migrateState !== undefined)) {
    throw new TypeError(`${path}: migrateState and onStateVersionChange: 'migrate' require each other`);
  }
  for (const name of ['eventTypes', 'timerNames'] as const) {
    if (!Array.isArray(processor[name] ?? [])) throw new TypeError(`${path}.${name}: expected an array`);
  }
  for (const name of ['version', 'stateVersion', 'maxConcurrency'] as const) {
    requireInteger(processor[name] ?? 1, `${path}.${name}`, 1);
  }
  return processor;
}
