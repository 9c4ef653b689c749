/**
 * What the two threads of a worker exchange. The main thread runs the handlers. The I/O thread has the connections
 * and the queues, so heartbeats and declines never wait for a handler.
 */

import type { Endpoints } from '../endpoints.ts';

export interface IoThreadData {
  endpoints: Endpoints;
  /** An encoded `WorkerHello`. */
  hello: Uint8Array;
  eventTimeoutMs: number;
  /** False under a debugger, whose breakpoint looks like an endless loop. */
  exitsOnStall: boolean;
  healthAddress: { host: string; port: number } | undefined;
  memory: SharedArrayBuffer;
}

/** Encoded messages, each of one task, in a buffer that is transferred. */
export interface Batch {
  taskIds: number[];
  byteCounts: number[];
  buffer: ArrayBuffer;
}

export type MainThreadInput =
  | { type: 'deliveries'; batch: Batch; arrivalTimesMs: number[] }
  | { type: 'ready' }
  | { type: 'finished'; error: string | undefined };

export type IoThreadInput = { type: 'results'; batch: Batch } | { type: 'drain' };

export function createBatch(taskIds: number[], messages: Uint8Array[]): Batch {
  const byteCounts = messages.map((message) => message.length);
  const bytes = Buffer.allocUnsafeSlow(byteCounts.reduce((sum, count) => sum + count, 0));
  let offset = 0;
  for (const message of messages) {
    bytes.set(message, offset);
    offset += message.length;
  }
  return { taskIds, byteCounts, buffer: bytes.buffer };
}

export function splitBatch({ byteCounts, buffer }: Batch): Buffer[] {
  let offset = 0;
  return byteCounts.map((byteCount) => {
    offset += byteCount;
    return Buffer.from(buffer, offset - byteCount, byteCount);
  });
}

/** A monotonic time that is equal on both threads. */
export function getMonotonicMs(): number {
  const [seconds, nanoseconds] = process.hrtime();
  return seconds * 1000 + nanoseconds / 1e6;
}

const PROGRESS_INDEX = 0;
const CALLER_INDEX = 1;
const FIRST_OFFER_INDEX = 2;
const OFFER_COUNT = 1 << 16;

/** The memory that both threads read, also while the main thread is blocked. */
export class SharedMemory {
  readonly buffer: SharedArrayBuffer;
  readonly #words: Int32Array;
  #lastTaskId = 0;

  constructor(buffer = new SharedArrayBuffer(4 * (FIRST_OFFER_INDEX + OFFER_COUNT))) {
    this.buffer = buffer;
    this.#words = new Int32Array(buffer);
  }

  /** Returns the id of a new offer, or 0 if too many are unclaimed. Only the I/O thread calls it. */
  createOffer(): number {
    const taskId = (this.#lastTaskId % 0x3fffffff) + 1;
    if (Atomics.compareExchange(this.#words, getOfferIndex(taskId), 0, taskId) !== 0) return 0;
    this.#lastTaskId = taskId;
    return taskId;
  }

  /** Succeeds once for an offer: for the main thread, which starts it, or for the I/O thread, which revokes it. */
  claimOffer(taskId: number): boolean {
    return Atomics.compareExchange(this.#words, getOfferIndex(taskId), taskId, 0) === taskId;
  }

  /** @param callerId the task whose first event is on the main thread's stack, or 0 */
  recordProgress(callerId: number): void {
    Atomics.add(this.#words, PROGRESS_INDEX, 1);
    Atomics.store(this.#words, CALLER_INDEX, callerId);
  }

  getProgress(): number {
    return Atomics.load(this.#words, PROGRESS_INDEX);
  }

  getCallerId(): number {
    return Atomics.load(this.#words, CALLER_INDEX);
  }
}

/** How often an idle main thread records progress. */
export const PROGRESS_INTERVAL_MS = 250;

function getOfferIndex(taskId: number): number {
  return FIRST_OFFER_INDEX + (taskId % OFFER_COUNT);
}
