/** Sends the workload without waiting for replies, and records every operation and then every stream. */
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Client, getStatePath, getStreamPath, type Page, type Reply, type State } from './client.ts';
import { readFinalStreams } from './final-reader.ts';
import {
  type Append,
  type ClientEntry,
  type ClientEvent,
  digestRecord,
  type Obligation,
  RECORDED_TYPE,
  type RelayPayload,
  type StreamRecord,
} from './history.ts';
import { KEY_ONLY_PROVIDER } from './providers.ts';
import { createRestrictedTokens, type RestrictedToken } from './tokens.ts';
import { BURST_INTERVAL_MS, drawChance, drawInteger, EVENTS_PER_SECOND, type Workload } from './workload.ts';

const TAIL_COUNT = 8;
/** Longer than any timer or delayed request, so that an effect after its outcome is in the log. */
const LATE_EFFECT_WAIT_MS = 16_000;
const RETRYABLE_STATUSES = [0, 408, 429, 503];

type Listing = {
  obligations: { obligation_id: string; payload: RelayPayload; evidence: { kind: string }[] }[];
  next_page_token: string | null;
};

export class Recorder {
  readonly #client: Client;
  readonly #workload: Workload;
  readonly #log: (entry: ClientEntry) => void;
  readonly #streams = new Set<string>();
  readonly #operations = new Set<Promise<unknown>>();
  readonly #acknowledgedBatches: { stream: string; events: ClientEvent[] }[] = [];
  #acknowledgedCount = 0;
  #isStopped = false;

  constructor(client: Client, workload: Workload, log: (entry: ClientEntry) => void) {
    this.#client = client;
    this.#workload = workload;
    this.#log = log;
  }

  async recordRun(durationMs: number, settleTimeoutMs: number, sendsBursts: boolean): Promise<void> {
    await this.#client.getDocument('/health/ready');
    const tokens = await createRestrictedTokens(this.#client);
    const tails = Array.from({ length: TAIL_COUNT }, (_, rank) => this.#followTail(this.#workload.getStream(rank)));
    const progressTimer = setInterval(() => {
      printProgress(`acknowledged=${this.#acknowledgedCount} in_flight=${this.#operations.size}`);
    }, 5000);
    const burstTimer = sendsBursts ? setInterval(() => this.#sendBurst(), BURST_INTERVAL_MS) : undefined;
    await this.#sendLoad(durationMs, tokens);
    clearInterval(burstTimer);
    await this.#waitUntilSettled(performance.now() + settleTimeoutMs);
    clearInterval(progressTimer);
    await sleep(LATE_EFFECT_WAIT_MS);
    this.#isStopped = true;
    await Promise.all([...this.#operations, ...tails]);
    await readFinalStreams(this.#client, this.#streams, this.#log);
  }

  async #sendLoad(durationMs: number, tokens: RestrictedToken[]): Promise<void> {
    const startMs = performance.now();
    for (let eventCount = 0; performance.now() - startMs < durationMs; await sleep(2)) {
      while (eventCount < ((performance.now() - startMs) * EVENTS_PER_SECOND) / 1000) {
        const events = this.#workload.drawBatch();
        eventCount += events.length;
        this.#startOperation(this.#appendAndVerify(this.#workload.drawStream(), events));
        if (drawChance(0.2)) this.#startOperation(this.#readEnd(this.#workload.drawStream()));
        if (drawChance(0.05)) this.#startOperation(this.#readState(this.#workload.drawStream()));
        if (drawChance(0.02)) this.#startOperation(this.#repeatEarlierAppend());
        if (drawChance(0.01)) this.#startOperation(this.#appendConditionally(this.#workload.drawStream()));
        if (drawChance(0.03)) this.#startOperation(this.#cancelLatestObligation(this.#workload.drawStream()));
        if (drawChance(0.01)) this.#startOperation(this.#sendForbiddenAppend(tokens[drawInteger(tokens.length)]));
      }
    }
  }

  #sendBurst(): void {
    for (const { stream, event } of this.#workload.drawBurst()) {
      this.#startOperation(this.#appendAndVerify(stream, [event]));
    }
  }

  #startOperation(operation: Promise<unknown>): void {
    this.#operations.add(operation);
    operation.finally(() => this.#operations.delete(operation));
  }

  async #appendAndVerify(stream: string, events: ClientEvent[]): Promise<void> {
    const isAcknowledged = await this.#append(stream, events, drawChance(0.05) ? 1 : Number.POSITIVE_INFINITY);
    if (!isAcknowledged) return;
    this.#acknowledgedCount += events.length;
    this.#acknowledgedBatches.push({ stream, events });
    if (drawChance(0.2)) await this.#readEnd(stream);
    if (drawChance(0.02)) await this.#append(stream, events, 1);
    if (drawChance(0.01)) {
      const conflictingEvent = { ...events[0], data: { effects: [] } };
      const reply = await this.#client.sendRequest(`${getStreamPath(stream)}/events`, conflictingEvent);
      this.#expectStatus(stream, reply, 409);
    }
  }

  /** Most of these reach another leader than the original did. */
  async #repeatEarlierAppend(): Promise<void> {
    const batch = this.#acknowledgedBatches[drawInteger(this.#acknowledgedBatches.length)];
    if (batch) await this.#append(batch.stream, batch.events, 1);
  }

  async #appendConditionally(stream: string): Promise<void> {
    const page = await this.#readEnd(stream);
    if (page) await this.#append(stream, this.#workload.drawBatch(), 1, page.end_offset);
  }

  async #cancelLatestObligation(stream: string): Promise<void> {
    const record = (await this.#readEnd(stream))?.records.findLast(({ event }) => event.type === RECORDED_TYPE);
    if (!record) return;
    const obligationId = (record.event.data as Obligation).obligation_id;
    const reply = await this.#client.sendRequest(`/v1/obligations/${obligationId}/cancel`, {});
    if (reply.status === 409) return;
    if (this.#expectStatus(stream, reply, 200)) this.#log({ kind: 'cancel', stream, obligationId });
  }

  async #sendForbiddenAppend({ restriction, token }: RestrictedToken): Promise<void> {
    const stream = this.#workload.drawStream();
    this.#streams.add(stream);
    const path = `${getStreamPath(stream)}/events`;
    const { status } = await this.#client.sendRequest(path, this.#workload.drawBatch(), { token });
    this.#log({ kind: 'forbidden', stream, restriction, status });
  }

  async #append(
    stream: string,
    events: ClientEvent[],
    maxRequestCount: number,
    expectedOffset?: number,
  ): Promise<boolean> {
    this.#streams.add(stream);
    const startMs = performance.now();
    let status: Append['status'] = 'refused';
    let offsets: number[] = [];
    let requestCount = 0;
    const query = expectedOffset === undefined ? '' : `?expected_offset=${expectedOffset}`;
    for (;;) {
      const reply = await this.#client.sendRequest(`${getStreamPath(stream)}/events${query}`, events);
      requestCount++;
      if (query && reply.status === 409) break;
      if (this.#expectStatus(stream, reply, 200)) {
        status = 'acknowledged';
        offsets = JSON.parse(reply.body).offsets;
        break;
      }
      if (reply.status === 0 || reply.status >= 500) status = 'unknown';
      if (requestCount >= maxRequestCount || this.#isStopped) break;
      await sleep(Math.random() * Math.min(8000, 250 * 2 ** requestCount));
    }
    this.#log({
      kind: 'append',
      stream,
      events,
      status,
      offsets,
      requestCount,
      expectedOffset,
      startMs,
      endMs: performance.now(),
    });
    return status === 'acknowledged';
  }

  async #readEnd(stream: string): Promise<Page | undefined> {
    this.#streams.add(stream);
    const startMs = performance.now();
    const reply = await this.#client.sendRequest(`${getStreamPath(stream)}/events?from=-5`);
    if (!this.#expectStatus(stream, reply, 200)) return;
    const page: Page = JSON.parse(reply.body);
    const records = page.records.map(digestRecord);
    this.#log({ kind: 'read', stream, endOffset: page.end_offset, records, startMs, endMs: performance.now() });
    return page;
  }

  async #readState(stream: string): Promise<void> {
    this.#streams.add(stream);
    const startMs = performance.now();
    const reply = await this.#client.sendRequest(getStatePath(stream, 'audit-relay'));
    if (!this.#expectStatus(stream, reply, 200)) return;
    const eventCount = (JSON.parse(reply.body) as State).state.event_count ?? 0;
    this.#log({ kind: 'state', stream, eventCount, startMs, endMs: performance.now() });
  }

  /** Returns whether `reply` has `expectedStatus`, and records any other status that no fault explains. */
  #expectStatus(stream: string, reply: Reply, expectedStatus: number): boolean {
    if (reply.status !== expectedStatus && !RETRYABLE_STATUSES.includes(reply.status)) {
      const detail = `expected status ${expectedStatus}, actual ${reply.status}: ${reply.body}`;
      this.#log({ kind: 'unexpected', stream, detail });
    }
    return reply.status === expectedStatus;
  }

  async #followTail(stream: string): Promise<void> {
    this.#streams.add(stream);
    const headers: Record<string, string> = { accept: 'text/event-stream' };
    while (!this.#isStopped) {
      try {
        const response = await this.#client.openRequest(`${getStreamPath(stream)}/events?from=0`, headers);
        let id = '';
        for await (const line of createInterface({ input: response })) {
          if (line.startsWith('id:')) id = line.slice('id:'.length).trim();
          if (!line.startsWith('data:')) continue;
          const record: StreamRecord = JSON.parse(line.slice('data:'.length));
          this.#log({ kind: 'tail', stream, ...digestRecord(record) });
          headers['last-event-id'] = id;
        }
      } catch {
        // A fault or the client's timeout cut the connection. The next one resumes after the last record.
      }
      await sleep(200);
    }
  }

  /** Waits until no operation is in flight and no obligation is open, or until `deadlineMs`. */
  async #waitUntilSettled(deadlineMs: number): Promise<void> {
    for (let idleCount = 0; idleCount < 3 && performance.now() < deadlineMs; await sleep(2000)) {
      await this.#resolveRejectedDoubts();
      const reply = await this.#client.sendRequest('/v1/providers');
      const providers: { open_count: number }[] = reply.status === 200 ? JSON.parse(reply.body).providers : [];
      const openCount = providers.reduce((sum, provider) => sum + provider.open_count, 0);
      printProgress(`status=${reply.status} open_obligations=${openCount}`);
      idleCount = reply.status === 200 && openCount === 0 && this.#operations.size === 0 ? idleCount + 1 : 0;
    }
  }

  /** Acts as the operator for the one doubt that docs/guarantees.md leaves to a person with these contracts. */
  async #resolveRejectedDoubts(): Promise<void> {
    const path = `/v1/obligations?state=in_doubt&provider=${KEY_ONLY_PROVIDER}`;
    for (let query: string | null = ''; query !== null;) {
      const reply = await this.#client.sendRequest(path + query);
      if (reply.status !== 200) return;
      const listing: Listing = JSON.parse(reply.body);
      for (const { obligation_id, payload, evidence } of listing.obligations) {
        const rejectionKind = payload.payload.refusal === 'bare_rejection' ? 'refused' : 'invalid';
        if (!evidence.some(({ kind }) => kind === rejectionKind)) continue;
        await this.#client.sendRequest(`/v1/obligations/${obligation_id}/resolve`, {
          outcome: 'failed',
          reason: 'invalid',
        });
      }
      query = listing.next_page_token && `&page_token=${listing.next_page_token}`;
    }
  }
}

function printProgress(message: string): void {
  console.error(`${new Date().toISOString()} ${message}`);
}
