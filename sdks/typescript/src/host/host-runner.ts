import { randomUUID } from 'node:crypto';
import { inspect } from 'node:util';
import { surety } from '../../generated/protocol.js';
import { Event } from '../event.ts';
import { defineProcessor, type Processor } from '../processor.ts';
import { requireName, selectChoice } from '../validation.ts';
import { countItems, EventContext, type EventOutput, type KeptOutput } from './event-context.ts';
import {
  applyChanges,
  formatHostId,
  type HostState,
  MAX_UNCACHED_STATE_BYTES,
  type StateCache,
  type StateEntry,
} from './host-state.ts';
import { LoopContention } from './loop-contention.ts';
import { StateMigration, type StateTransaction } from './state-transaction.ts';

export const FEATURE_VERSION = 3;
const MAX_OUTPUT_BYTES = 16 << 20;
const MAX_OUTPUT_COUNT = 10_000;
const MAX_RUN_TIME_MS = 50;
/** A host with this many timed-out calls that still run starts further ones ever more rarely. */
const MAX_ABANDONED_CALL_COUNT = 3;
const MAX_ERROR_LENGTH = 4096;
const START_POSITIONS = {
  earliest: surety.StartPosition.START_POSITION_EARLIEST,
  latest: surety.StartPosition.START_POSITION_LATEST,
};
const STATE_CHANGES = {
  migrate: surety.StateChange.STATE_CHANGE_MIGRATE,
  rebuild: surety.StateChange.STATE_CHANGE_REBUILD,
};

export type DeliveryResult = surety.DeliveryResult.$Properties;

/** Learns which synchronous part of a handler is on the stack. */
export interface CallObserver {
  enterCall(eventIndex: number): void;
  leaveCall(): void;
}

interface EventResult {
  changes: StateEntry[];
  output: EventOutput | undefined;
}

/** One event's calls, which share its timeout. */
interface EventCall {
  delivery: surety.Delivery;
  index: number;
  observer: CallObserver | undefined;
  /** On a clock that stops while the handlers wait for the event loop. */
  deadlineMs: number;
}

class EventTimeoutError extends Error {
  override name = 'TimeoutError';
}

/** Runs deliveries. The caller runs at most one at a time for each host. */
export class HostRunner {
  readonly contention = new LoopContention();
  readonly #processors = new Map<string, Processor>();
  readonly #cache: StateCache;
  readonly #eventTimeoutMs: number;
  /** By host id, the calls that have timed out since its last success and still run, and the time of the last timeout. */
  readonly #abandonedCalls = new Map<string, { count: number; timeMs: number }>();

  constructor(processors: readonly Processor[], cache: StateCache, eventTimeoutMs: number) {
    if (!Array.isArray(processors) || processors.length === 0) {
      throw new TypeError('processors: expected an array of at least one processor');
    }
    for (const processor of processors) {
      if (this.#processors.has(processor.id)) throw new TypeError(`processors: two have the id "${processor.id}"`);
      this.#processors.set(requireName(processor.id, 'processor id'), defineProcessor(processor));
    }
    this.#cache = cache;
    this.#eventTimeoutMs = eventTimeoutMs;
  }

  /** @param getBuildHash returns at least 8 bytes that identify the processor's code */
  createHello(getBuildHash: (processor: Processor) => Buffer): surety.WorkerHello.$Properties {
    const processors = [...this.#processors.values()];
    const createBuildId = (hash: Buffer) => ({
      low: hash.readInt32LE(0) | 1,
      high: hash.readInt32LE(4),
      unsigned: true,
    });
    return {
      protocolVersion: 1,
      featureVersion: FEATURE_VERSION,
      workerId: randomUUID(),
      maxUncachedStateBytes: MAX_UNCACHED_STATE_BYTES,
      processors: processors.map(createDefinition),
      buildIds: Object.fromEntries(processors.map((it) => [it.id, createBuildId(getBuildHash(it)) as never])),
      maxConcurrency: Object.fromEntries(
        processors.flatMap((it) => (it.maxConcurrency ? [[it.id, it.maxConcurrency]] : [])),
      ),
    };
  }

  /** Processes events up to the first that fails, or up to a limit. A handler's error is in the result. */
  async runDelivery(delivery: surety.Delivery, observer?: CallObserver): Promise<DeliveryResult> {
    const result: DeliveryResult = { partition: delivery.partition, epoch: delivery.epoch };
    const state = this.#cache.takeState(delivery);
    if (!state) return { ...result, stateNeeded: true };
    const changes = new Map<string, StateEntry>();
    const outputs: EventOutput[] = [];
    const startMs = performance.now();
    let index = 0;
    let byteCount = 0;
    let itemCount = 0;
    try {
      if (this.#abandonedCalls.size > 0) this.#limitAbandonedCalls(delivery);
      for (let nowMs = startMs; index < delivery.events.length; nowMs = performance.now()) {
        if (itemCount >= MAX_OUTPUT_COUNT || nowMs - startMs >= MAX_RUN_TIME_MS) break;
        const call = {
          delivery,
          index,
          observer,
          deadlineMs: nowMs + this.#eventTimeoutMs - this.contention.getWaitMs(nowMs),
        };
        const needsMigration = index === 0 && delivery.migrateFromStateVersion !== null;
        const event = await (needsMigration ? this.#migrateAndProcess(call, state) : this.#processEvent(call, state));
        byteCount += measureResult(event);
        // An event that does not fit into this result runs again, as the first of the next delivery.
        if (byteCount > MAX_OUTPUT_BYTES && index > 0) break;
        if (byteCount > MAX_OUTPUT_BYTES) {
          throw new RangeError(`output of one event: the limit is ${MAX_OUTPUT_BYTES} bytes, actual ${byteCount}`);
        }
        applyChanges(state, event.changes);
        for (const change of event.changes) changes.set(change.key, change);
        if (event.output) {
          outputs.push(event.output);
          itemCount += countItems(event.output);
        }
        index++;
      }
    } catch (error) {
      result.error = describeError(error);
    }
    if (index > 0 && !result.error && this.#abandonedCalls.size > 0)
      this.#abandonedCalls.delete(formatHostId(delivery));
    this.#cache.putState(delivery, state, index);
    result.processedCount = index;
    result.stateChanges = [...changes.values()];
    result.outputs = outputs;
    return result;
  }

  async #processEvent(call: EventCall, state: HostState): Promise<EventResult> {
    const { delivery } = call;
    const processor = this.#processors.get(delivery.processorId) as Processor;
    const delivered = delivery.events[call.index] as surety.DeliveredEvent;
    const event = convertEvent(delivery.stream, delivered);
    const context = new EventContext(processor, state, event.offset, selectKeptOutput(delivery, delivered));
    const completion = this.#callHandler(call, context, () => processor.process(event, context));
    if (completion) await completion;
    return { changes: context.finishChanges(), output: context.finishOutput() };
  }

  /** The event runs on a copy of the state, so that its failure discards the migration too. */
  async #migrateAndProcess(call: EventCall, state: HostState): Promise<EventResult> {
    const { processorId, stream, migrateFromStateVersion } = call.delivery;
    const processor = this.#processors.get(processorId) as Required<Processor>;
    const migration = new StateMigration(state, processor.version ?? 1, stream, migrateFromStateVersion as number);
    await this.#callHandler(call, migration, () => processor.migrateState(migration));
    const migrationChanges = migration.finishChanges();
    const { changes, output } = await this.#processEvent(call, applyChanges(new Map(state), migrationChanges));
    return { changes: [...new Map([...migrationChanges, ...changes].map((it) => [it.key, it])).values()], output };
  }

  /** Closes `context` when the handler ends. Returns undefined for a handler that is synchronous. */
  #callHandler(call: EventCall, context: StateTransaction, handler: () => unknown): Promise<void> | undefined {
    let pending: PromiseLike<unknown> | undefined;
    call.observer?.enterCall(call.index);
    try {
      const returned = handler() as PromiseLike<unknown> | undefined;
      if (typeof returned?.then === 'function') pending = returned;
    } finally {
      call.observer?.leaveCall();
      if (!pending) context.close();
    }
    return pending && this.#awaitHandler(call, context, Promise.resolve(pending));
  }

  #awaitHandler(call: EventCall, context: StateTransaction, pending: Promise<unknown>): Promise<void> {
    return new Promise((resolve, reject) => {
      const { contention } = this;
      let timer: NodeJS.Timeout;
      let isPending = true;
      const endCall = () => {
        if (isPending) contention.handlerCount--;
        isPending = false;
        clearTimeout(timer);
        context.close();
      };
      const getRemainingMs = (nowMs = performance.now()) => call.deadlineMs - nowMs + contention.getWaitMs(nowMs);
      const startTimer = () => {
        // Node.js keeps a list of timers for each duration, so all but a migration's event share one.
        timer = setTimeout(checkTimeout, Math.max(1, Math.ceil(getRemainingMs() / 100) * 100));
      };
      const checkTimeout = () => {
        if (getRemainingMs() > 10) return startTimer();
        endCall();
        reject(this.#abandonCall(call, context, pending));
      };
      contention.handlerCount++;
      startTimer();
      pending.then(endCall, endCall);
      pending.then(() => resolve(), reject);
    });
  }

  /** A promise cannot be cancelled. A plain failure is retried, so the host continues when an outage ends. */
  #limitAbandonedCalls(delivery: surety.Delivery): void {
    const calls = this.#abandonedCalls.get(formatHostId(delivery));
    if (!calls || calls.count < MAX_ABANDONED_CALL_COUNT) return;
    // The pending calls may never end, so the delay only doubles with each.
    if (performance.now() < calls.timeMs + this.#eventTimeoutMs * 2 ** (calls.count - 1)) {
      throw new EventTimeoutError(
        `${calls.count} earlier calls have exceeded the timeout of ${this.#eventTimeoutMs} ms and still run, ` +
          'so the event was not started. End a call when context.signal is aborted',
      );
    }
  }

  #abandonCall(call: EventCall, context: StateTransaction, pending: Promise<unknown>): Error {
    const hostId = formatHostId(call.delivery);
    const error = new EventTimeoutError(`the event has exceeded its timeout of ${this.#eventTimeoutMs} ms`);
    const calls = this.#abandonedCalls.get(hostId) ?? { count: 0, timeMs: 0 };
    this.#abandonedCalls.set(hostId, Object.assign(calls, { count: calls.count + 1, timeMs: performance.now() }));
    const removeCall = () => {
      if (--calls.count === 0 && this.#abandonedCalls.get(hostId) === calls) this.#abandonedCalls.delete(hostId);
    };
    pending.then(removeCall, removeCall);
    context.abort(error);
    return error;
  }
}

export function convertEvent(stream: string, delivered: surety.DeliveredEvent): Event {
  const event = delivered.event as surety.Event;
  return new Event(
    {
      stream,
      offset: convertLong(delivered.offset),
      time: new Date(convertLong(delivered.timeMs)),
      id: event.id,
      source: event.source,
      type: event.type,
      attributes: event.attributes,
      dataContentType: event.dataContentType || 'application/json',
    },
    event.data.length === 0 ? new Uint8Array(0) : event.data,
  );
}

function selectKeptOutput(delivery: surety.Delivery, event: surety.DeliveredEvent): KeptOutput {
  const isRepeated = convertLong(event.offset) < convertLong(delivery.rebuildUntilOffset);
  if (event.imported) return isRepeated ? 'none' : 'timers';
  return isRepeated && !event.rerun ? 'none' : 'all';
}

function convertLong(value: number | { toNumber(): number }): number {
  return typeof value === 'number' ? value : value.toNumber();
}

function createDefinition(processor: Processor): surety.ProcessorDefinition.$Properties {
  const path = `processor "${processor.id}"`;
  const stateChange = processor.onStateVersionChange;
  return {
    id: processor.id,
    version: processor.version ?? 1,
    stateVersion: processor.stateVersion ?? 1,
    startPosition: selectChoice(START_POSITIONS, processor.start, `${path}.start`),
    eventTypes: [...(processor.eventTypes ?? [])],
    timerNames: [...(processor.timerNames ?? [])],
    onStateVersionChange: stateChange ? selectChoice(STATE_CHANGES, stateChange, `${path}.onStateVersionChange`) : 0,
  };
}

/** Returns at least the encoded size. */
function measureResult({ changes, output }: EventResult): number {
  let byteCount = output ? surety.EventOutput.encode(output).pos : 0;
  for (const change of changes) byteCount += Buffer.byteLength(change.key) + change.valueJson.length + 7;
  return byteCount;
}

function describeError(error: unknown): string {
  let text: string;
  try {
    text = error instanceof EventTimeoutError ? String(error) : inspect(error);
  } catch {
    text = 'the handler has thrown a value that cannot be printed';
  }
  return text.slice(0, MAX_ERROR_LENGTH).toWellFormed() || 'the handler has thrown an empty value';
}
