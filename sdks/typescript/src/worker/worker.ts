import { url as getInspectorUrl } from 'node:inspector';
import { Worker as Thread } from 'node:worker_threads';
import ioThreadSource from '../../generated/io-thread.js';
import { surety } from '../../generated/protocol.js';
import { CONNECTION_PROPERTIES, resolveEndpoints } from '../endpoints.ts';
import { HostRunner } from '../host/host-runner.ts';
import { StateCache } from '../host/host-state.ts';
import type { Processor } from '../processor.ts';
import { rejectUnknownProperties, requireInteger } from '../validation.ts';
import { hashPackage, hashText } from './build-hash.ts';
import {
  type Batch,
  createBatch,
  getMonotonicMs,
  type IoThreadData,
  type IoThreadInput,
  type MainThreadInput,
  PROGRESS_INTERVAL_MS,
  SharedMemory,
  splitBatch,
} from './channel.ts';
import { writeFinalLog } from './log.ts';
import { parseWorkerOptions, USAGE, type WorkerOptions } from './options.ts';
import { ResumptionMonitor } from './resumption-monitor.ts';

const PROPERTIES = [
  ...CONNECTION_PROPERTIES,
  'eventTimeoutMs',
  'idleTimeoutMs',
  'memoryBudgetBytes',
  'healthListen',
  'buildId',
];
const MAX_EVENT_TIMEOUT_MS = 24 * 3_600_000;
/** How long one iteration of the event loop starts deliveries. */
const MAX_START_TIME_MS = 5;
/** And how many it starts, since `ResumptionMonitor` follows none that precede its first tick with pending handlers. */
const MAX_START_COUNT = 32;

export interface Worker {
  /** Resolves when a node has accepted the worker. Rejects if the worker finishes first. */
  readonly ready: Promise<void>;
  /** Resolves after a drain. Rejects if the nodes refuse the worker or its token. */
  readonly finished: Promise<void>;
  /** Finishes the running events and hands the rest to other workers. Returns `finished`. */
  drain(): Promise<void>;
}

/** Starts a worker inside an application, which handles signals itself. */
export function startWorker(processors: readonly Processor[], options: WorkerOptions): Worker {
  return new MainThreadWorker(processors, options);
}

/**
 * Runs a worker as the whole process: it drains on SIGTERM and SIGINT, and then exits.
 *
 * @param options by default, those of the command line
 */
export async function runWorker(processors: readonly Processor[], options?: WorkerOptions): Promise<never> {
  const workerOptions = options ?? parseCommandLine();
  try {
    const worker = startWorker(processors, workerOptions);
    // The default handler ends the process at a second SIGINT.
    process.on('SIGTERM', () => worker.drain()).once('SIGINT', () => worker.drain());
    await worker.finished;
  } catch (error) {
    writeFinalLog((error as Error).message);
    process.exit(1);
  }
  process.exit(0);
}

function parseCommandLine(): WorkerOptions {
  if (process.argv.includes('--help')) {
    console.log(USAGE);
    process.exit(0);
  }
  try {
    return parseWorkerOptions(process.argv.slice(2));
  } catch (error) {
    console.error(`${(error as Error).message}\n${USAGE}`);
    process.exit(2);
  }
}

/** Runs the deliveries that the I/O thread offers. */
class MainThreadWorker implements Worker {
  readonly ready: Promise<void>;
  readonly finished: Promise<void>;
  readonly #memory = new SharedMemory();
  readonly #resumptions = new ResumptionMonitor(() => this.#memory.recordProgress(0));
  readonly #runner: HostRunner;
  readonly #thread: Thread;
  readonly #resultTaskIds: number[] = [];
  readonly #results: Uint8Array[] = [];
  /** By task id, in the order of arrival. */
  readonly #offers = new Map<number, { bytes: Buffer; arrivalMs: number }>();
  #isDraining = false;

  constructor(processors: readonly Processor[], options: WorkerOptions) {
    rejectUnknownProperties(options, PROPERTIES, 'options');
    const { eventTimeoutMs = 30_000, idleTimeoutMs = 300_000, memoryBudgetBytes = 256 << 20, buildId } = options;
    requireInteger(eventTimeoutMs, 'eventTimeoutMs', 1, MAX_EVENT_TIMEOUT_MS);
    requireInteger(idleTimeoutMs, 'idleTimeoutMs', 1, Number.MAX_SAFE_INTEGER);
    if (buildId === '') throw new TypeError('buildId: must not be empty');
    const cache = new StateCache(requireInteger(memoryBudgetBytes, 'memoryBudgetBytes', 0, Number.MAX_SAFE_INTEGER));
    this.#runner = new HostRunner(processors, cache, eventTimeoutMs);
    const endpoints = resolveEndpoints(options);
    const buildHash = buildId === undefined ? hashPackage(process.argv[1]) : hashText(buildId);
    const workerData: IoThreadData = {
      endpoints,
      hello: surety.WorkerHello.encode(this.#runner.createHello(() => buildHash)).finish(),
      eventTimeoutMs,
      exitsOnStall: getInspectorUrl() === undefined,
      healthAddress: options.healthListen === undefined ? undefined : parseAddress(options.healthListen),
      memory: this.#memory.buffer,
    };
    // The application's loaders and preloaded modules, also those of NODE_OPTIONS, are not for this thread.
    this.#thread = new Thread(ioThreadSource, { eval: true, workerData, execArgv: [], env: {} });
    this.#runner.contention.recordTick(PROGRESS_INTERVAL_MS);
    const timer = setInterval(() => {
      this.#memory.recordProgress(0);
      this.#runner.contention.recordTick(PROGRESS_INTERVAL_MS);
      this.#resumptions.recordTick(this.#runner.contention.handlerCount);
      cache.evictStates(idleTimeoutMs);
    }, PROGRESS_INTERVAL_MS);
    let setReady = () => {};
    this.finished = new Promise<void>((resolve, reject) => {
      this.#thread.on('error', reject);
      this.#thread.on('message', (message: MainThreadInput) => {
        if (message.type === 'deliveries') this.#queueOffers(message.batch, message.arrivalTimesMs);
        else if (message.type === 'ready') setReady();
        else if (message.error === undefined) resolve();
        else reject(new Error(message.error));
      });
    }).finally(async () => {
      clearInterval(timer);
      this.#resumptions.recordTick(0);
      await this.#thread.terminate();
    });
    this.ready = new Promise((resolve, reject) => {
      setReady = resolve;
      this.#thread.once('exit', () => {
        this.finished.then(() => reject(new Error('the worker was drained before a node had accepted it')), reject);
      });
    });
    this.ready.catch(() => {}); // `finished` has the same error, so a caller need not await both.
  }

  drain(): Promise<void> {
    if (!this.#isDraining) this.#postMessage({ type: 'drain' });
    this.#isDraining = true;
    return this.finished;
  }

  /** Node.js handles up to 1,000 messages before it runs a timer or an I/O callback, so none starts a delivery. */
  #queueOffers(batch: Batch, arrivalTimesMs: number[]): void {
    if (this.#offers.size === 0) setImmediate(() => this.#startDeliveries());
    for (const [index, bytes] of splitBatch(batch).entries()) {
      this.#offers.set(batch.taskIds[index] as number, { bytes, arrivalMs: arrivalTimesMs[index] as number });
    }
  }

  #startDeliveries(): void {
    this.#flushResults();
    this.#resumptions.recordTick(this.#runner.contention.handlerCount);
    const endMs = performance.now() + MAX_START_TIME_MS;
    let startCount = 0;
    for (const [taskId, { bytes, arrivalMs }] of this.#offers) {
      this.#offers.delete(taskId);
      if (this.#memory.claimOffer(taskId)) void this.#runDelivery(taskId, bytes, arrivalMs);
      if (performance.now() >= endMs || ++startCount === MAX_START_COUNT) break;
    }
    if (this.#offers.size > 0) setImmediate(() => this.#startDeliveries());
  }

  async #runDelivery(taskId: number, bytes: Buffer, arrivalMs: number): Promise<void> {
    const queueTimeMs = Math.round(getMonotonicMs() - arrivalMs);
    const result = await this.#runner.runDelivery(surety.Delivery.decode(bytes), {
      // The I/O thread lacks the output of earlier events, so it can fail only a first one.
      enterCall: (eventIndex) => {
        this.#memory.recordProgress(eventIndex === 0 ? taskId : 0);
        this.#resumptions.enterCall();
      },
      leaveCall: () => {
        this.#memory.recordProgress(0);
        this.#resumptions.leaveCall();
      },
    });
    result.queueTimeMs = queueTimeMs;
    if (this.#results.length === 0) setImmediate(() => this.#flushResults());
    this.#resultTaskIds.push(taskId);
    this.#results.push(surety.DeliveryResult.encode(result).finish());
  }

  #flushResults(): void {
    if (this.#results.length === 0) return;
    this.#postMessage({ type: 'results', batch: createBatch(this.#resultTaskIds.splice(0), this.#results.splice(0)) });
  }

  #postMessage(message: IoThreadInput): void {
    this.#thread.postMessage(message, message.type === 'results' ? [message.batch.buffer] : []);
  }
}

function parseAddress(text: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(text) ?? [];
  if (host === undefined) throw new TypeError(`healthListen: expected HOST:PORT, actual "${text}"`);
  return { host, port: requireInteger(Number(port), 'healthListen port', 1, 65_535) };
}
