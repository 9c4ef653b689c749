import assert from 'node:assert/strict';
import { once } from 'node:events';
import type { AddressInfo } from 'node:net';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Worker } from 'node:worker_threads';
import type { ProviderEntry } from '../src/history.ts';
import { createProviderServer } from '../src/providers.ts';

const CONNECTION_COUNT = 100;

/** Writes one lookup on each new connection, then wakes the server's thread. */
const WRITER_SOURCE = `
  const { port, flag, count } = require('node:worker_threads').workerData;
  let remainingCount = count;
  for (let index = 0; index < count; index++) {
    const socket = require('node:net').connect(port, '127.0.0.1');
    socket.write('GET /webhooks/key-' + index + ' HTTP/1.1\\r\\nhost: test\\r\\n\\r\\n', () => {
      if (--remainingCount === 0) Atomics.notify(flag, 0, Atomics.store(flag, 0, 1));
    });
  }`;

test('dates no request after its write, although a starved server accepts the connections one by one', async () => {
  const entries: ProviderEntry[] = [];
  const flag = new Int32Array(new SharedArrayBuffer(4));
  const server = createProviderServer((entry) => {
    entries.push(entry);
    Atomics.wait(flag, 0, 1, 6);
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  const writer = new Worker(WRITER_SOURCE, { eval: true, workerData: { port, flag, count: CONNECTION_COUNT } });
  Atomics.wait(flag, 0, 0, 30_000);
  const writtenAtMs = Date.now();

  while (entries.length < CONNECTION_COUNT) await sleep(10);
  await writer.terminate();
  server.close().closeAllConnections();

  const misdated = entries.filter((entry) => entry.kind !== 'request' || Number(entry.earliestTimeMs) > writtenAtMs);
  assert.deepEqual(misdated, []);
});
