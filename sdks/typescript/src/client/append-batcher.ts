import { createStatusError, RetryState, SuretyError } from './errors.ts';
import type { Transport } from './transport.ts';

/** Further appends wait for one of these requests, and so share the next. */
const MAX_RECENT_REQUEST_COUNT = 6;
/** An older request no longer counts, so that an unavailable partition does not stop the others. */
const RECENT_MS = 100;
const MAX_REQUEST_COUNT = 256;
/** They concern the events themselves, so later ones may be stored. */
const CONTENT_STATUSES = [400, 409, 413];
const MAX_STREAM_COUNT = 1000;
const MAX_EVENT_COUNT = 2000;
const MAX_BODY_LENGTH = 512 << 10;

/** One call of `appendBatch`. */
interface Append {
  /** The events, separated by commas. */
  eventsJson: string;
  eventCount: number;
  expectedOffset: number | undefined;
  /** A request that it shared was refused, so it gets its own. */
  isAlone: boolean;
  retries: RetryState | undefined;
  resolve(offsets: number[]): void;
  reject(error: SuretyError): void;
  next: Append | undefined;
}

/** A stream's unacknowledged appends. At most one request has any of them, which keeps their order. */
interface StreamQueue {
  stream: string;
  first: Append | undefined;
  last: Append;
}

/** The appends of one stream in one request, which are stored whole or not at all. */
interface Entry {
  queue: StreamQueue;
  appends: Append[];
}

interface EntryResult {
  status: number;
  offsets: number[];
  detail: string;
  retry_after?: number;
}

/** Combines concurrent appends into requests to `/v1/appends`, and repeats them. */
export class AppendBatcher {
  readonly #transport: Transport;
  readonly #queues = new Map<string, StreamQueue>();
  /** Those that are neither in flight nor waiting for a retry. */
  readonly #readyQueues = new Set<StreamQueue>();
  #requestCount = 0;
  #recentRequestCount = 0;
  #isSendScheduled = false;
  #idleCallbacks: (() => void)[] = [];

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  appendEvents(stream: string, events: string[], expectedOffset: number | undefined): Promise<number[]> {
    return new Promise((resolve, reject) => {
      const append: Append = {
        eventsJson: events.join(),
        eventCount: events.length,
        expectedOffset,
        isAlone: false,
        retries: undefined,
        resolve,
        reject,
        next: undefined,
      };
      const queue = this.#queues.get(stream);
      if (!queue) {
        const created = { stream, first: append, last: append };
        this.#queues.set(stream, created);
        this.#releaseQueue(created);
      } else {
        queue.last.next = append;
        queue.last = append;
      }
    });
  }

  waitUntilIdle(): Promise<void> {
    return new Promise((resolve) => (this.#queues.size === 0 ? resolve() : this.#idleCallbacks.push(resolve)));
  }

  #releaseQueue(queue: StreamQueue): void {
    if (queue.first) {
      this.#readyQueues.add(queue);
      this.#scheduleSend();
      return;
    }
    this.#queues.delete(queue.stream);
    if (this.#queues.size === 0) for (const callback of this.#idleCallbacks.splice(0)) callback();
  }

  /** Waits for the other appends of this turn of the event loop. */
  #scheduleSend(): void {
    if (this.#isSendScheduled || this.#readyQueues.size === 0) return;
    this.#isSendScheduled = true;
    setImmediate(() => {
      this.#isSendScheduled = false;
      while (
        this.#readyQueues.size > 0 &&
        this.#recentRequestCount < MAX_RECENT_REQUEST_COUNT &&
        this.#requestCount < MAX_REQUEST_COUNT
      ) {
        void this.#sendEntries(this.#takeEntries());
      }
    });
  }

  #takeEntries(): Entry[] {
    const entries: Entry[] = [];
    let length = 0;
    let eventCount = 0;
    for (const queue of this.#readyQueues) {
      const appends: Append[] = [];
      length += queue.stream.length;
      for (let append = queue.first; append; append = append.next) {
        length += append.eventsJson.length;
        eventCount += append.eventCount;
        const isFirst = entries.length === 0 && appends.length === 0;
        if (!isFirst && (append.isAlone || length > MAX_BODY_LENGTH || eventCount > MAX_EVENT_COUNT)) break;
        if (append.expectedOffset !== undefined && appends.length > 0) break;
        appends.push(append);
        if (append.isAlone || append.expectedOffset !== undefined) break;
      }
      if (appends.length === 0) break;
      this.#readyQueues.delete(queue);
      if (entries.push({ queue, appends }) === MAX_STREAM_COUNT || queue.first?.isAlone) break;
    }
    return entries;
  }

  async #sendEntries(entries: Entry[]): Promise<void> {
    this.#requestCount++;
    this.#recentRequestCount++;
    let isRecent = true;
    const ageRequest = () => {
      if (isRecent) this.#recentRequestCount--;
      isRecent = false;
      this.#scheduleSend();
    };
    const timer = setTimeout(ageRequest, RECENT_MS);
    const results = await this.#requestResults(entries);
    clearTimeout(timer);
    this.#requestCount--;
    ageRequest();
    for (const [index, entry] of entries.entries()) {
      if (results instanceof SuretyError) {
        this.#handleFailure(entry, results, entries.length > 1);
        continue;
      }
      const { status, offsets, detail, retry_after = 0 } = results[index] as EntryResult;
      if (status === 200) this.#handleSuccess(entry, offsets);
      else this.#handleFailure(entry, createStatusError(status, detail, retry_after, true), false);
    }
  }

  async #requestResults(entries: Entry[]): Promise<EntryResult[] | SuretyError> {
    try {
      const body = `[${entries.map(formatEntry).join()}]`;
      const reply = await this.#transport.attemptJson<{ results?: EntryResult[] }>({
        method: 'POST',
        path: '/v1/appends',
        body,
      });
      if (reply?.results?.length === entries.length) return reply.results;
      return createStatusError(200, 'results: the response is not that of a node', 0, false);
    } catch (error) {
      return error as SuretyError;
    }
  }

  #handleSuccess({ queue, appends }: Entry, offsets: number[]): void {
    let index = 0;
    for (const append of appends) {
      append.resolve(offsets.slice(index, index + append.eventCount));
      index += append.eventCount;
      queue.first = append.next;
    }
    this.#releaseQueue(queue);
  }

  /** @param mayBeOfOtherStream whether the error is that of a whole request with several entries */
  #handleFailure({ queue, appends }: Entry, error: SuretyError, mayBeOfOtherStream: boolean): void {
    const [delayMs] = appends.map((append) => {
      append.retries ??= new RetryState(this.#transport.retryTimeoutMs);
      return append.retries.recordFailure(error);
    });
    if (delayMs !== undefined) {
      setTimeout(() => this.#releaseQueue(queue), delayMs);
      return;
    }
    const isContentRefused = CONTENT_STATUSES.includes(error.status) && !error.isRetryable;
    if ((mayBeOfOtherStream && !error.isRetryable) || (isContentRefused && appends.length > 1)) {
      for (const append of appends) append.isAlone = true;
    } else if (isContentRefused && queue.first && !queue.first.retries?.mayHaveTakenEffect) {
      this.#rejectAppend(queue.first, error);
      queue.first = queue.first.next;
    } else {
      // Storing the later appends would reverse their order.
      for (; queue.first; queue.first = queue.first.next) this.#rejectAppend(queue.first, error);
    }
    this.#releaseQueue(queue);
  }

  #rejectAppend(append: Append, error: SuretyError): void {
    const details = { status: error.status, mayHaveTakenEffect: false, isRetryable: true, cause: error };
    append.reject(
      append.retries?.createFinalError(error) ??
        new SuretyError(`not sent, because an earlier append to its stream has failed: ${error.message}`, details),
    );
  }
}

function formatEntry({ queue, appends }: Entry): string {
  const expectedOffset = appends[0]?.expectedOffset;
  const condition = expectedOffset === undefined ? '' : `"expected_offset":${expectedOffset},`;
  const events = appends.map((append) => append.eventsJson).join();
  return `{"stream":${JSON.stringify(queue.stream)},${condition}"events":[${events}]}`;
}
