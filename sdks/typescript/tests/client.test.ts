/** The client's reactions to faults, which scripted servers produce on demand. */

import assert from 'node:assert/strict';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import type { IncomingMessage, ServerResponse } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { type TestContext, test } from 'node:test';
import { type ClientOptions, SuretyClient } from '@surety/sdk/client';
import { startServer } from './cluster.ts';

type Handler = (response: ServerResponse, body: string, request: IncomingMessage) => void;
type Appends = { stream: string; events: { id: string }[] }[];

/** The server answers each request with the next handler, and repeats the last one. */
async function createClient(context: TestContext, handlers: Handler[], options: Partial<ClientOptions> = {}) {
  const bodies: string[] = [];
  const { server, url } = await startServer(async (request, response) => {
    const body = await text(request);
    handlers[Math.min(bodies.push(body), handlers.length) - 1]?.(response, body, request);
  });
  const client = new SuretyClient({ nodes: [url], token: 'test', ...options });
  context.after(async () => {
    await client.close();
    server.close().closeAllConnections();
  });
  return { client, bodies };
}

const acceptAppends: Handler = (response, body) => {
  const toResult = ({ events }: Appends[0]) => ({ status: 200, offsets: events.map((event) => Number(event.id)) });
  response.end(JSON.stringify({ results: (JSON.parse(body) as Appends).map(toResult) }));
};

function refuseWith(status: number): Handler {
  return (response) =>
    response.writeHead(status, { 'content-type': 'application/problem+json' }).end('{"detail":"refused"}');
}

function createEvent(id: number) {
  return { id: `${id}`, type: 'note' };
}

function formatMessage(offset: number): string {
  const record = { offset, committed_at: '2030-01-01T00:00:00Z', event: { ...createEvent(offset), data: 'é' } };
  return `id: ${offset}-hash\ndata: ${JSON.stringify(record)}\n\n`;
}

test('concurrent appends share a request, and close waits for it', async (context) => {
  const { client, bodies } = await createClient(context, [acceptAppends]);
  const ids = Array.from({ length: 100 }, (_, index) => index);
  const offsets = Promise.all(ids.map((id) => client.append(`stream-${id % 7}`, createEvent(id))));
  await client.close();
  assert.deepEqual(await offsets, ids);
  assert.equal(bodies.length, 1);
  await assert.rejects(client.append('stream', createEvent(0)), /closed/);
});

for (const statuses of [[401], [403], [503, 409, 409]]) {
  test(`no append overtakes one that has failed with ${statuses}`, async (context) => {
    const { client, bodies } = await createClient(context, [...statuses.map(refuseWith), acceptAppends]);
    const results = await Promise.allSettled([0, 1, 2].map((id) => client.append('stream', createEvent(id))));
    assert.deepEqual(
      results.map((result) => result.status),
      Array(3).fill('rejected'),
    );
    assert.equal(bodies.length, statuses.length);
  });
}

test('an append is repeated with the same bytes after each kind of failure', async (context) => {
  const failures: Handler[] = [
    refuseWith(503),
    (response) => response.destroy(),
    (response) => response.writeHead(404).end('a proxy'),
    (response) => response.end('<html>'),
    (response) => response.end('{}'),
    (response) => response.end('{"results":[{"status":429,"detail":"busy","retry_after":0}]}'),
    () => {},
  ];
  const { client, bodies } = await createClient(context, [...failures, acceptAppends], { requestTimeoutMs: 1000 });
  assert.equal(await client.append('stream', createEvent(5)), 5);
  assert(bodies.length > failures.length);
  assert.equal(new Set(bodies).size, 1);
});

test('after the retry timeout, the appends behind a failed one fail unsent', async (context) => {
  let second: Promise<void> | undefined;
  const failFirst: Handler = (response, body, request) => {
    second = assert.rejects(client.append('stream', createEvent(2)), {
      mayHaveTakenEffect: false,
      message: /not sent/,
    });
    refuseWith(503)(response, body, request);
  };
  const { client, bodies } = await createClient(context, [failFirst, acceptAppends], { retryTimeoutMs: 0 });
  await assert.rejects(client.append('stream', createEvent(1)), { status: 503, mayHaveTakenEffect: true });
  await second;
  assert.equal(bodies.length, 1);
});

test('a refusal after an unknown result may have taken effect', async (context) => {
  const { client } = await createClient(context, [refuseWith(503), refuseWith(403)]);
  await assert.rejects(client.append('stream', createEvent(1)), { status: 403, mayHaveTakenEffect: true });
  await assert.rejects(client.append('stream', createEvent(2)), { status: 403, mayHaveTakenEffect: false });
});

test('a refused token is read again', async (context) => {
  const directory = mkdtempSync(join(tmpdir(), 'surety-token-'));
  context.after(() => rmSync(directory, { recursive: true }));
  const tokenFile = join(directory, 'token');
  writeFileSync(tokenFile, 'old\n');
  const checkToken: Handler = (response, body, request) =>
    (request.headers.authorization === 'Bearer new' ? acceptAppends : refuseWith(401))(response, body, request);
  const { client } = await createClient(context, [checkToken], { token: undefined, tokenFile });
  writeFileSync(tokenFile, 'new\n');
  assert.equal(await client.append('stream', createEvent(1)), 1);
});

test('a tail resumes after its last complete event, and reports a restore', async (context) => {
  const positions: unknown[] = [];
  const send =
    (body: string): Handler =>
    (response, _, request) => {
      positions.push(request.headers['last-event-id'] ?? request.url?.split('?')[1]);
      response.writeHead(200, { 'surety-first-offset': 7 }).write(body, () => response.socket?.end());
    };
  const handlers = [send(': idle\n\n'), send(formatMessage(7) + formatMessage(8).slice(0, -1)), send(formatMessage(8))];
  const { client } = await createClient(context, [...handlers, refuseWith(409)]);
  const offsets: number[] = [];
  const readTail = async () => {
    for await (const event of client.tail('stream', { from: -1 })) offsets.push(event.offset);
  };
  await assert.rejects(readTail, { status: 409 });
  assert.deepEqual(offsets, [7, 8]);
  assert.deepEqual(positions, ['from=-1', 'from=7', '7-hash']);
});

test('an idle tail ends with its signal or its client', async (context) => {
  const { client } = await createClient(context, [(response) => response.write(formatMessage(0))]);
  const controller = new AbortController();
  const tails = [client.tail('stream', { signal: controller.signal }), client.tail('stream')];
  await Promise.all(tails.map((tail) => tail.next()));
  const [aborted, closed] = tails.map((tail) => tail.next());
  controller.abort();
  await assert.rejects(aborted as Promise<unknown>, { name: 'AbortError' });
  await client.close();
  assert.equal((await closed)?.done, true);
});

test('invalid options and events are refused before any request', async (context) => {
  assert.throws(() => new SuretyClient({ nodes: ['node-1:7400'], token: 'a' }), /nodes: expected http/);
  assert.throws(() => new SuretyClient({ nodes: ['http://127.0.0.1:1'] }), /either tokenFile or token/);
  const { client, bodies } = await createClient(context, [acceptAppends]);
  await assert.rejects(client.append('stream', { ...createEvent(1), data: { total: 2 ** 60 } }), /event\.data\.total/);
  await assert.rejects(client.append('stream', { ...createEvent(1), ...{ payload: 1 } }), /event\.payload: unknown/);
  assert.deepEqual(bodies, []);
});

for (const [id, endOffset] of [
  ['other', 2],
  ['0', 1],
] as const) {
  test(`a listing fails after a restore that leaves ${endOffset} events, the first with the id ${id}`, {
    timeout: 60_000,
  }, async (context) => {
    const answerWith =
      (firstId: string, end_offset: number): Handler =>
      (response, _, request) => {
        const offset = Number(new URL(request.url ?? '', 'http://node').searchParams.get('from'));
        const record = { offset, committed_at: '2030-01-01T00:00:00Z', event: { id: firstId, type: 'note' } };
        const records = offset < end_offset ? [record] : [];
        response.end(JSON.stringify({ records, next_offset: offset + records.length, end_offset }));
      };
    const { client } = await createClient(context, [answerWith('0', 2), answerWith(id, endOffset)]);
    const events = client.listEvents('stream');
    await events.next();
    await assert.rejects(events.next(), { status: 409 });
  });
}
