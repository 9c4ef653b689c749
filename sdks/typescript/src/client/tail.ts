import type { IncomingMessage } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Event } from '../event.ts';
import { parseJson } from '../json.ts';
import { convertRecord, type RecordJson } from './records.ts';
import type { Transport } from './transport.ts';

/** An idle tail gets a comment this often. */
const COMMENT_INTERVAL_MS = 5000;
const RECONNECT_DELAY_MS = 100;

/** Yields each record once and in order, across reconnections, until the client is closed. */
export async function* tailStream(
  transport: Transport,
  {
    stream,
    path,
    from,
    signal,
  }: { stream: string; path: string; from: number | undefined; signal: AbortSignal | undefined },
): AsyncGenerator<Event, void> {
  let lastEventId: string | undefined;
  let firstOffset = from;
  while (!transport.isClosed) {
    const response = await transport.openResponse({
      method: 'GET',
      path,
      // Unlike "from", Last-Event-ID is refused if a restore has removed that record.
      query: { from: lastEventId === undefined ? firstOffset : undefined },
      headers: { accept: 'text/event-stream', ...(lastEventId && { 'last-event-id': lastEventId }) },
      extraTimeoutMs: COMMENT_INTERVAL_MS,
      signal,
    });
    // A negative offset is relative to the end, which moves before a reconnection.
    firstOffset = Number(response.headers['surety-first-offset'] ?? firstOffset ?? 0);
    lastEventId = (response.headers['surety-previous-event'] as string | undefined) ?? lastEventId;
    for await (const messages of readMessages(response)) {
      for (const { id, data } of messages) {
        signal?.throwIfAborted();
        lastEventId = id;
        yield convertRecord(stream, parseJson(data) as RecordJson);
      }
    }
    await sleep(RECONNECT_DELAY_MS, undefined, { signal });
  }
}

/** Yields the server-sent events of each chunk. One counts only after its blank line, so none is truncated. */
async function* readMessages(response: IncomingMessage): AsyncGenerator<{ id: string; data: string }[]> {
  let partialLine = '';
  let id = '';
  let data = '';
  try {
    for await (const chunk of response.setEncoding('utf8') as AsyncIterable<string>) {
      const lines = chunk.split('\n');
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() as string;
      const messages = [];
      for (const line of lines) {
        if (line.startsWith('id: ')) id = line.slice('id: '.length);
        else if (line.startsWith('data: ')) data = line.slice('data: '.length);
        else if (line === '' && data !== '') messages.push({ id, data });
        if (line === '') data = '';
      }
      yield messages;
    }
  } catch {
    // The connection has ended, so the caller reconnects.
  }
}
