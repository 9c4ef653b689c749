import { AssertionError } from 'node:assert';
import { randomBytes } from 'node:crypto';
import { surety } from '../../generated/protocol.js';
import type { Event } from '../event.ts';
import { convertEvent, HostRunner } from '../host/host-runner.ts';
import { StateCache } from '../host/host-state.ts';
import { formatJson, parseJson } from '../json.ts';
import type { Finding, Outcome, SettledObligation, Timer } from '../outcome.ts';
import type { Processor } from '../processor.ts';
import type { StateKey } from '../state-key.ts';
import { rejectUnknownProperties, requireDate, requireInteger, requireName } from '../validation.ts';
import { type Contract, FakeProvider, formatContract, requireDuration } from './fake-provider.ts';
import { KitServer } from './kit-server.ts';

export interface TestKitOptions {
  /** Of the virtual clock. Default: 2030-01-01T00:00:00Z. */
  startTime?: Date;
  /** In real time. Default: 30 s. */
  eventTimeoutMs?: number;
}

/** An event that a processor has not got past. */
export interface ProcessorFailure {
  stream: string;
  processorId: string;
  eventOffset: number;
  error: string;
  /** Whether the retries are used up. */
  parked: boolean;
}

type FailureJson = Pick<ProcessorFailure, 'stream' | 'error' | 'parked'> & {
  processor_id: string;
  event_offset: number;
};

type TimerJson = { name: string; due_at_ms: number; data_json: string };

const buildHashes = new WeakMap<Processor, Buffer>();
let lastKitId = 0;

function getBuildHash(processor: Processor): Buffer {
  const hash = buildHashes.get(processor) ?? randomBytes(8);
  buildHashes.set(processor, hash);
  return hash;
}

/**
 * Runs processors against a node's own state machine and reconciler, in memory and on a virtual clock. Each call
 * resolves once everything that needs no passing of time has happened. A failed event rejects the call with an
 * `AssertionError`, unless `allowFailures` was called.
 */
export class ProcessorTestKit {
  readonly #server = KitServer.getShared();
  readonly #id = ++lastKitId;
  readonly #eventTimeoutMs: number;
  #processors: readonly Processor[];
  #runner: HostRunner;

  private constructor(processors: readonly Processor[], eventTimeoutMs: number) {
    this.#eventTimeoutMs = eventTimeoutMs;
    this.#processors = processors;
    this.#runner = this.#createRunner(processors);
  }

  /** Creates a kit without providers. The first one starts `$SURETY_HOME/bin/surety test-kit`. */
  static async create(processors: readonly Processor[], options: TestKitOptions = {}): Promise<ProcessorTestKit> {
    rejectUnknownProperties(options, ['startTime', 'eventTimeoutMs'], 'options');
    const kit = new ProcessorTestKit(processors, requireInteger(options.eventTimeoutMs ?? 30_000, 'eventTimeoutMs', 1));
    await kit.#sendRequest('create', {
      start_time_ms: options.startTime && requireDate(options.startTime, 'startTime'),
    });
    await kit.deploy(processors);
    return kit;
  }

  /** By default the provider has keys, lookups, aborts and a request lifetime of 6 hours. */
  async addProvider(name: string, contract?: Contract): Promise<FakeProvider> {
    await this.#sendRequest('add_provider', { provider: name, contract: contract && formatContract(contract) });
    return new FakeProvider(name, (method, parameters) => this.#sendRequest(method, parameters));
  }

  /** Appends an event, unless the stream has one with its id, and returns its offset. The default id is new. */
  async append(stream: string, event: { id?: string; type: string; data?: unknown }): Promise<number> {
    rejectUnknownProperties(event, ['id', 'type', 'data'], 'event');
    return (await this.#sendRequest('append', {
      stream: requireName(stream, 'stream'),
      id: event.id,
      type: event.type,
      data_json: event.data === undefined ? '' : formatJson(event.data, 'event.data'),
    })) as number;
  }

  /** Imports an event that happened at `time`. It builds state, and with `keepTimers` sets the timers that are not due. */
  async importEvent(
    stream: string,
    event: { type: string; data?: unknown; time: Date },
    options: { keepTimers?: boolean } = {},
  ): Promise<number> {
    rejectUnknownProperties(event, ['type', 'data', 'time'], 'event');
    rejectUnknownProperties(options, ['keepTimers'], 'options');
    return (await this.#sendRequest('import_event', {
      stream: requireName(stream, 'stream'),
      type: event.type,
      data_json: formatJson(event.data ?? null, 'event.data'),
      time_ms: requireDate(event.time, 'event.time'),
      keep_timers: options.keepTimers,
    })) as number;
  }

  async getTime(): Promise<Date> {
    return new Date((await this.#sendRequest('get_time')) as number);
  }

  /** Moves the clock. Timers, expiries and retries happen on the way, each at its own time. */
  async advanceTime(durationMs: number): Promise<void> {
    await this.#sendRequest('advance_time', { duration_ms: requireDuration(durationMs, 'durationMs') });
  }

  /** Replaces the worker with one of the same code, which has no cached state. */
  async evict(): Promise<void> {
    await this.deploy(this.#processors);
  }

  /** Events wait for the next `deploy` or `evict`. */
  async stopWorker(): Promise<void> {
    await this.#sendRequest('stop_worker');
  }

  /** Replaces the worker. A rollback takes no time here, and each processor object is a build of its own. */
  async deploy(processors: readonly Processor[]): Promise<void> {
    const previous = { processors: this.#processors, runner: this.#runner };
    this.#runner = this.#createRunner(processors);
    this.#processors = processors;
    const hello = Buffer.from(surety.WorkerHello.encode(this.#runner.createHello(getBuildHash)).finish());
    try {
      await this.#sendRequest('deploy', { hello: hello.toString('base64') });
    } catch (error) {
      // A refused worker leaves the previous one running.
      if (!(error instanceof AssertionError)) ({ processors: this.#processors, runner: this.#runner } = previous);
      throw error;
    }
  }

  /** Returns a value of a processor's committed state. */
  async getState<T>(stream: string, processorId: string, key: StateKey<T>): Promise<T | undefined> {
    const state = (await this.#sendRequest('get_state', { stream, processor_id: processorId })) as object;
    const text = new Map<string, string>(Object.entries(state)).get(key.name);
    return text === undefined ? undefined : key.decodeValue(parseJson(text));
  }

  /** Returns the whole stream, with emitted events and the runtime's own. */
  async getEvents(stream: string): Promise<Event[]> {
    const events = (await this.#sendRequest('get_events', { stream })) as string[];
    return events.map((event) => convertEvent(stream, surety.DeliveredEvent.decode(Buffer.from(event, 'base64'))));
  }

  async getOutcomes(stream: string): Promise<Outcome[]> {
    return (await this.getEvents(stream)).flatMap((event) => event.outcome ?? []);
  }

  /** Returns the outcomes that the event at `offset` has caused, except through timers, once all are recorded. */
  async findSettledOutcomes(stream: string, offset: number): Promise<Outcome[] | undefined> {
    requireInteger(offset, 'offset', 0);
    const ids = (await this.#sendRequest('find_settled_outcomes', { stream, offset })) as string[] | undefined;
    return ids && (await this.getOutcomes(stream)).filter((outcome) => ids.includes(outcome.obligation.id));
  }

  /** Returns the pending timers, in the order of their due times. */
  async getTimers(stream: string): Promise<Timer[]> {
    const timers = (await this.#sendRequest('get_timers', { stream })) as TimerJson[];
    return timers.map(({ name, due_at_ms, data_json }) => ({
      name,
      dueAt: new Date(due_at_ms),
      data: parseJson(data_json),
    }));
  }

  async getFindings(stream: string): Promise<Finding[]> {
    return (await this.getEvents(stream)).flatMap((event) => event.finding ?? []);
  }

  /** Reports, as an operator would, that an obligation with an unknown outcome took effect. */
  async resolveAsFulfilled(obligation: SettledObligation, result: unknown): Promise<void> {
    const parameters = { obligation_id: obligation.id, result_json: formatJson(result, 'result') };
    await this.#sendRequest('resolve_as_fulfilled', parameters);
  }

  /** Reports that it never took effect and never will. */
  async resolveAsExpired(obligation: SettledObligation): Promise<void> {
    await this.#sendRequest('resolve_as_expired', { obligation_id: obligation.id });
  }

  /** Reports that the provider declined it. */
  async resolveAsDeclined(obligation: SettledObligation): Promise<void> {
    await this.#sendRequest('resolve_as_declined', { obligation_id: obligation.id });
  }

  /** Lets events fail, to be inspected with `getFailures`. */
  async allowFailures(): Promise<void> {
    await this.#sendRequest('allow_failures');
  }

  /** Returns the events that processors are retrying or are parked at. */
  async getFailures(): Promise<ProcessorFailure[]> {
    const failures = (await this.#sendRequest('get_failures')) as FailureJson[];
    return failures.map(({ processor_id, event_offset, ...fields }) => ({
      ...fields,
      processorId: processor_id,
      eventOffset: event_offset,
    }));
  }

  /** Retries the event at which a processor is parked, as an operator would. */
  retryEvent(failure: ProcessorFailure): Promise<void> {
    return this.#sendDecision('retry_event', failure);
  }

  skipEvent(failure: ProcessorFailure): Promise<void> {
    return this.#sendDecision('skip_event', failure);
  }

  /** Gives the running code the undeclared timer at which it is parked. */
  deliverTimer(failure: ProcessorFailure): Promise<void> {
    return this.#sendDecision('deliver_timer', failure);
  }

  /** Frees the kit's memory. Otherwise the end of the process does. */
  async close(): Promise<void> {
    await this.#sendRequest('close');
  }

  #createRunner(processors: readonly Processor[]): HostRunner {
    return new HostRunner(processors, new StateCache(Infinity), this.#eventTimeoutMs);
  }

  async #sendDecision(method: string, { processorId, eventOffset, ...fields }: ProcessorFailure): Promise<void> {
    await this.#sendRequest(method, { ...fields, processor_id: processorId, event_offset: eventOffset });
  }

  #sendRequest(method: string, parameters: object = {}): Promise<unknown> {
    return this.#server.sendRequest({ ...parameters, kit: this.#id, method }, () => this.#runner);
  }
}
