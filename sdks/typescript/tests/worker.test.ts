/** What the conformance suite cannot test, because it is specific to this worker. */

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import type { Socket } from 'node:net';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { test } from 'node:test';
import { parseWorkerOptions } from '@surety/sdk';
import { surety } from '../generated/protocol.js';
import { computeCrc32c } from '../src/crc32c.ts';
import { hashPackage } from '../src/worker/build-hash.ts';
import { encodeFrame, FrameReader } from '../src/worker/frames.ts';
import { startServer, stopProcess, waitUntilPasses } from './cluster.ts';

test('frames survive any chunking, and every damaged bit after the first frame is detected', () => {
  assert.equal(computeCrc32c(Buffer.from('123456789')), 0xe3069283);
  const messages = [Buffer.from('first'), Buffer.alloc(0), Buffer.from('a longer third message')];
  const frames = messages.map((message) => encodeFrame([message], true));
  const bytes = Buffer.concat(frames);
  for (let size = 1; size <= bytes.length; size++) {
    const reader = new FrameReader();
    const offsets = Array.from({ length: Math.ceil(bytes.length / size) }, (_, index) => index * size);
    assert.deepEqual(
      offsets.flatMap((offset) => reader.addChunk(bytes.subarray(offset, offset + size))),
      messages,
    );
  }
  for (let bit = 8 * (frames[0] as Buffer).length; bit < 8 * bytes.length; bit++) {
    const damaged = Buffer.from(bytes);
    damaged.writeUInt8(damaged.readUInt8(bit >> 3) ^ (1 << (bit & 7)), bit >> 3);
    assert.throws(() => new FrameReader().addChunk(damaged), /checksum|length/);
  }
});

test('the build hash follows the sources and the lock file, and nothing else', (context) => {
  const root = mkdtempSync(join(tmpdir(), 'surety-build-'));
  context.after(() => rmSync(root, { recursive: true }));
  const hashAfterWriting = (name: string) => {
    mkdirSync(dirname(join(root, name)), { recursive: true });
    writeFileSync(join(root, name), '{}');
    return hashPackage(join(root, 'src/worker.js')).toString('hex');
  };
  writeFileSync(join(root, 'package.json'), '{}');
  const first = hashAfterWriting('src/worker.js');
  assert.deepEqual(['worker.log', 'cluster/cluster.json', 'node_modules/a/index.js'].map(hashAfterWriting), [
    first,
    first,
    first,
  ]);
  assert.equal(new Set([first, ...['lib/rules.ts', 'package-lock.json'].map(hashAfterWriting)]).size, 3);
});

test('options need their units', () => {
  const required = ['--nodes', 'http://127.0.0.1:1', '--token-file', 'token'];
  const { eventTimeoutMs, memoryBudgetBytes } = parseWorkerOptions([
    ...required,
    '--event-timeout=2m',
    '--memory-budget=1KiB',
  ]);
  assert.deepEqual([eventTimeoutMs, memoryBudgetBytes], [120_000, 1024]);
  assert.throws(() => parseWorkerOptions([...required, '--event-timeout', '30']), /--event-timeout: expected/);
});

test('while a handler blocks, the worker answers health checks and declines what cannot start', async (context) => {
  const node = await startServer(() => {});
  const health = await startServer(() => {});
  await once(health.server.close(), 'close');
  const options = {
    nodes: [node.url],
    token: 'test',
    buildId: 'test',
    eventTimeoutMs: 600_000,
    healthListen: new URL(health.url).host,
  };
  const script = `
    import { writeSync } from 'node:fs';
    import { runWorker } from '@surety/sdk';
    const block = () => writeSync(1, 'blocked') && Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    await runWorker([{ id: 'test', start: 'latest', process: block }], ${JSON.stringify(options)});`;
  const worker = spawn(process.execPath, ['--input-type=module', '--eval', script], {
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  context.after(async () => {
    await stopProcess(worker, 'SIGKILL');
    node.server.close();
  });
  const results: surety.DeliveryResult.$Properties[] = [];
  let isBlocked = false;
  worker.stdout.once('data', () => {
    isBlocked = true;
  });
  // After a stall of this process, the worker connects again.
  node.server.on('upgrade', (_, socket: Socket) => {
    socket.write(
      'HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: surety-worker\r\nSurety-Node-Id: 1\r\nSurety-Feature-Version: 3\r\n\r\n',
    );
    const reader = new FrameReader();
    socket.on('error', () => {}).on('end', () => socket.destroy());
    let epoch = 0;
    socket.on('data', (chunk) => {
      results.push(...reader.addChunk(chunk).flatMap((bytes) => surety.WorkerMessage.decode(bytes).results));
      const events = [{ event: { type: 'request' } }];
      const delivery = { epoch: ++epoch, stream: `${epoch}`, processorId: 'test', events, stateIncluded: true };
      const deliveries = [{ ...delivery, startTimeoutMs: isBlocked ? 100 : 0 }];
      socket.write(encodeFrame([surety.NodeMessage.encode({ accepted: epoch === 1, deliveries }).finish()], true));
    });
  });
  await waitUntilPasses(async () => {
    assert(isBlocked && results.some((result) => result.declined));
    assert.equal((await fetch(`${health.url}/health/ready`)).status, 200);
  });
  assert(results.every((result) => result.declined));
});
