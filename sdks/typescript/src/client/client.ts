import { CONNECTION_PROPERTIES, type ConnectionOptions, resolveEndpoints } from '../endpoints.ts';
import type { Event } from '../event.ts';
import type { StateKey } from '../state-key.ts';
import { rejectUnknownProperties, requireInteger, requireName, selectChoice } from '../validation.ts';
import { AppendBatcher } from './append-batcher.ts';
import { SuretyError } from './errors.ts';
import { convertRecord, formatEvent, type NewEvent, type RecordJson } from './records.ts';
import { tailStream } from './tail.ts';
import { Transport } from './transport.ts';

const DEFAULT_WAIT_MS = 10_000;
const MAX_WAIT_MS = 60_000;
const MAX_OFFSET = Number.MAX_SAFE_INTEGER;

export interface ClientOptions extends ConnectionOptions {
  /** How long one attempt waits for the next byte. Default: 10 s. */
  requestTimeoutMs?: number | undefined;
  /** How long a request is repeated after its first failure. Default: 60 s. */
  retryTimeoutMs?: number | undefined;
}

export interface Page {
  events: Event[];
  nextOffset: number;
  endOffset: number;
}

/** An obligation, with the fields that openapi.json describes. */
export interface ObligationDocument extends Record<string, unknown> {
  obligation_id: string;
  state: 'open' | 'settled';
  provider: string;
  target: string;
  payload: unknown;
  tag: string | null;
  source_offset: number;
  source_event_id: string | null;
  waiting_reason: string | null;
  outcome: 'fulfilled' | 'expired' | 'failed' | null;
  result?: unknown;
  /** With `outcome_unknown`, the effect may have happened. */
  reason?: 'declined' | 'invalid' | 'outcome_unknown';
}

export interface WaitResult {
  offsets: number[];
  /** What was waited for, or why the wait has ended first. The events are stored in any case. */
  status: 'processed' | 'settled' | 'timed_out' | 'unavailable' | 'unknown';
  pendingProcessors: string[];
  /** With `settled`: the obligations that the events have caused and that have an outcome. */
  outcomes: ObligationDocument[];
  /** It can exceed the length of `outcomes`. */
  outcomeCount: number;
  openObligationCount: number;
}

interface WaitJson {
  offsets: number[];
  wait_status: WaitResult['status'];
  pending_processors?: string[];
  outcomes?: ObligationDocument[];
  outcome_count?: number;
  open_obligation_count?: number;
}

export interface StateReadOptions {
  /** Waits until the state includes the event at this offset. After the timeout, the status is 412. */
  minOffset?: number | undefined;
  /** Default: 10 s. At most 60 s. */
  timeoutMs?: number | undefined;
}

/** Appends and reads events. Share one client, so that concurrent appends share requests. */
export class SuretyClient {
  readonly #transport: Transport;
  readonly #batcher: AppendBatcher;
  #isClosing = false;

  constructor(options: ClientOptions) {
    rejectUnknownProperties(options, [...CONNECTION_PROPERTIES, 'requestTimeoutMs', 'retryTimeoutMs'], 'options');
    this.#transport = new Transport(
      resolveEndpoints(options),
      requireInteger(options.requestTimeoutMs ?? 10_000, 'requestTimeoutMs', 1, 2 ** 30),
      requireInteger(options.retryTimeoutMs ?? 60_000, 'retryTimeoutMs', 0),
    );
    this.#batcher = new AppendBatcher(this.#transport);
  }

  /** Stores one event, and returns its offset. Appends to one stream are stored in the order of the calls. */
  async append(stream: string, event: NewEvent): Promise<number> {
    return (await this.#appendEvents(stream, [formatEvent(event, 'event')], undefined))[0] as number;
  }

  /** Stores all events or none. With `expectedOffset`, the status is 409 if the stream has another length. */
  async appendBatch(stream: string, events: readonly NewEvent[], options: { expectedOffset?: number } = {}) {
    rejectUnknownProperties(options, ['expectedOffset'], 'options');
    const { expectedOffset } = options;
    if (expectedOffset !== undefined) requireInteger(expectedOffset, 'expectedOffset', 0, MAX_OFFSET);
    else if (events.length === 0) return [];
    return this.#appendEvents(stream, formatEvents(events), expectedOffset);
  }

  /** Stores the events, and waits until every processor has passed them, or until their obligations have outcomes. */
  async appendAndWait(
    stream: string,
    events: readonly NewEvent[],
    options: { until: 'processed' | 'settled'; timeoutMs?: number },
  ): Promise<WaitResult> {
    rejectUnknownProperties(options, ['until', 'timeoutMs'], 'options');
    const wait = selectChoice({ processed: 'processed', settled: 'settled' }, options.until, 'until');
    const timeoutMs = requireInteger(options.timeoutMs ?? DEFAULT_WAIT_MS, 'timeoutMs', 1, MAX_WAIT_MS);
    const texts = formatEvents(events);
    // The batcher keeps the order of calls. The request that waits is a repeat, and delays no later append.
    const offsets = await this.#appendEvents(stream, texts, undefined);
    const reply = await this.#transport
      .requestJson<WaitJson>({
        method: 'POST',
        path: `${formatStreamPath(stream)}/events`,
        query: { wait, timeout: `${timeoutMs}ms` },
        body: `[${texts.join()}]`,
        extraTimeoutMs: timeoutMs,
      })
      .catch((error: SuretyError): WaitJson => {
        if (error.isRetryable) return { offsets, wait_status: 'unavailable' };
        throw new SuretyError(`the events are stored, but the wait is refused: ${error.message}`, {
          status: error.status,
          mayHaveTakenEffect: true,
        });
      });
    return {
      offsets,
      status: reply.wait_status,
      pendingProcessors: reply.pending_processors ?? [],
      outcomes: reply.outcomes ?? [],
      outcomeCount: reply.outcome_count ?? 0,
      openObligationCount: reply.open_obligation_count ?? 0,
    };
  }

  /** Returns one page. A negative `from` counts from the end. */
  async read(stream: string, options: { from?: number; limit?: number } = {}): Promise<Page> {
    rejectUnknownProperties(options, ['from', 'limit'], 'options');
    const page = await this.#transport.requestJson<{ records: RecordJson[]; next_offset: number; end_offset: number }>({
      method: 'GET',
      path: `${formatStreamPath(stream)}/events`,
      query: options,
    });
    const events = page.records.map((record) => convertRecord(stream, record));
    return { events, nextOffset: page.next_offset, endOffset: page.end_offset };
  }

  /** Yields the events up to the stream's present end. It throws with status 409 if a restore removes some meanwhile. */
  async *listEvents(stream: string, options: { from?: number } = {}): AsyncGenerator<Event, void> {
    rejectUnknownProperties(options, ['from'], 'options');
    const identifyLastEvent = ({ events }: Page) =>
      events.slice(-1).map(({ id, time }) => `${time.getTime()}/${id}`)[0];
    let page = await this.read(stream, { ...options, limit: 10_000 });
    const { endOffset } = page;
    while (page.nextOffset < endOffset) {
      const { nextOffset } = page;
      const lastEvent = identifyLastEvent(page);
      yield* page.events;
      page = await this.read(stream, { from: nextOffset, limit: 10_000 });
      // A restore reuses offsets, so the page continues the last one only if that still ends as it did.
      const storedEvent = lastEvent && identifyLastEvent(await this.read(stream, { from: nextOffset - 1, limit: 1 }));
      if (page.endOffset < endOffset || storedEvent !== lastEvent) {
        const message = `a restore or forced recovery has removed records of stream "${stream}"`;
        throw new SuretyError(message, { status: 409, mayHaveTakenEffect: false });
      }
    }
    yield* page.events;
  }

  /**
   * Yields each event once and in order as it is committed, until the client is closed. It throws with status 409
   * if a restore has removed the last event that it has yielded.
   */
  tail(stream: string, options: { from?: number; signal?: AbortSignal } = {}): AsyncGenerator<Event, void> {
    rejectUnknownProperties(options, ['from', 'signal'], 'options');
    const path = `${formatStreamPath(stream)}/events`;
    return tailStream(this.#transport, { stream, path, from: options.from, signal: options.signal });
  }

  /** Returns a value of a processor's committed state. */
  async getState<T>(stream: string, processorId: string, key: StateKey<T>, options: StateReadOptions = {}) {
    rejectUnknownProperties(options, ['minOffset', 'timeoutMs'], 'options');
    const { minOffset } = options;
    const timeoutMs = requireInteger(options.timeoutMs ?? DEFAULT_WAIT_MS, 'timeoutMs', 1, MAX_WAIT_MS);
    const { state } = await this.#transport.requestJson<{ state: Record<string, unknown> }>({
      method: 'GET',
      path: `${formatStreamPath(stream)}/processors/${encodeSegment(processorId, 'processorId')}/state`,
      query: { key: key.name, ...(minOffset !== undefined && { min_offset: minOffset, timeout: `${timeoutMs}ms` }) },
      extraTimeoutMs: minOffset === undefined ? 0 : timeoutMs,
    });
    return Object.hasOwn(state, key.name) ? key.decodeValue(state[key.name]) : undefined;
  }

  /** Returns the outcome of an obligation, or the reason why it waits. */
  async getObligation(id: string): Promise<ObligationDocument> {
    return this.#transport.requestJson({ method: 'GET', path: `/v1/obligations/${encodeSegment(id, 'id')}` });
  }

  /** Waits for the pending appends, and then ends the tails and closes the connections. */
  async close(): Promise<void> {
    this.#isClosing = true;
    await this.#batcher.waitUntilIdle();
    this.#transport.close();
  }

  #appendEvents(stream: string, events: string[], expectedOffset: number | undefined): Promise<number[]> {
    if (this.#isClosing) throw new SuretyError('the client is closed', { status: 0, mayHaveTakenEffect: false });
    if (events.length === 0) throw new TypeError('events: expected at least one');
    return this.#batcher.appendEvents(requireName(stream, 'stream'), events, expectedOffset);
  }
}

function formatEvents(events: readonly NewEvent[]): string[] {
  return events.map((event, index) => formatEvent(event, `events[${index}]`));
}

function formatStreamPath(stream: string): string {
  return `/v1/streams/${encodeSegment(stream, 'stream')}`;
}

function encodeSegment(name: string, path: string): string {
  if (name === '') throw new TypeError(`${path}: must not be empty`);
  return encodeURIComponent(requireName(name, path));
}
