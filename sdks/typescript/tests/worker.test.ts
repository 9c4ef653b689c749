/** What the conformance suite cannot test, because it is specific to this worker. */

import assert from 'node:assert/strict';
import { spawn, spawnSync } from 'node:child_process';
import { on, once } from 'node:events';
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import type { Socket } from 'node:net';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { Readable } from 'node:stream';
import { type TestContext, test } from 'node:test';
import { parseWorkerOptions } from '@surety/sdk';
import { surety } from '../generated/protocol.js';
import { computeCrc32c } from '../src/crc32c.ts';
import { HostRunner } from '../src/host/host-runner.ts';
import { StateCache } from '../src/host/host-state.ts';
import { readLines } from '../src/testing/kit-server.ts';
import { hashPackage } from '../src/worker/build-hash.ts';
import { encodeFrame, FrameReader } from '../src/worker/frames.ts';
import { decodeMessage } from '../src/worker/node-session.ts';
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

function createDelivery(epoch: number, stream = `${epoch}`): surety.Delivery.$Properties {
  return { epoch, stream, processorId: 'test', events: [{ event: { type: 'request' } }], stateIncluded: true };
}

/** Starts a worker with the handler `source`, and a node that sends it `deliveryCount` deliveries. */
async function startBusyWorker(
  context: TestContext,
  source: string,
  deliveryCount: number,
  eventTimeoutMs: number,
  prefix: string[] = [],
) {
  const node = await startServer(() => {});
  const options = { nodes: [node.url], token: 'test', buildId: 'test', eventTimeoutMs };
  const script = `
    import { runWorker } from '@surety/sdk';
    ${source}
    await runWorker([{ id: 'test', start: 'latest', process: handleEvent }], ${JSON.stringify(options)});`;
  const [command, ...parameters] = [...prefix, process.execPath, '--input-type=module', '--eval', script];
  const worker = spawn(command as string, parameters, { stdio: ['ignore', 'inherit', 'inherit'] });
  context.after(async () => {
    await stopProcess(worker, 'SIGKILL');
    node.server.close();
  });
  node.server.on('upgrade', (_, socket: Socket) => {
    socket.write(
      'HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: surety-worker\r\nSurety-Node-Id: 1\r\nSurety-Feature-Version: 3\r\n\r\n',
    );
    const deliveries = Array.from({ length: deliveryCount }, (_, index) => createDelivery(index + 1));
    socket.on('error', () => {}).on('end', () => socket.destroy());
    const reader = new FrameReader();
    socket.on('data', (chunk) => {
      for (const { error } of reader.addChunk(chunk).flatMap((bytes) => surety.WorkerMessage.decode(bytes).results))
        worker.emit('result', error);
      socket.write(encodeFrame([surety.NodeMessage.encode({ deliveries: deliveries.splice(0) }).finish()], true));
    });
  });
  return worker;
}

test('a timer runs between the deliveries of a backlog', async (context) => {
  // The exit code is the number of events from the start of a timer to its callback.
  const source = `
    let count = 0;
    function handleEvent() {
      if (count++ === 0) setTimeout(() => process.exit(count), 1);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    }`;
  const [exitCode] = await once(await startBusyWorker(context, source, 100, 600_000), 'exit');
  assert(exitCode >= 1 && exitCode <= 3, `the timer ran after ${exitCode} events`);
});

const NAMESPACE_OPTIONS = ['--user', '--map-root-user', '--pid', '--fork', '--kill-child'];
const skip = spawnSync('unshare', [...NAMESPACE_OPTIONS, 'true']).status !== 0 && 'unshare creates no PID namespace';

test('a blocked worker exits as process 1 of its container', { skip, timeout: 60_000 }, async (context) => {
  const source = 'function handleEvent() { for (;;); }';
  const worker = await startBusyWorker(context, source, 1, 500, ['unshare', ...NAMESPACE_OPTIONS]);
  assert.equal((await once(worker, 'exit'))[0], 1);
});

test('a host whose calls hang fails plainly, starts few further calls, and continues when they end', async (context) => {
  let nowMs = 0;
  context.mock.method(performance, 'now', () => nowMs);
  let endOutage = () => {};
  const outage = new Promise<void>((resolve) => {
    endOutage = resolve;
  });
  const handler = context.mock.fn(() => {
    nowMs += 20;
    return outage;
  });
  const runner = new HostRunner([{ id: 'test', start: 'latest', process: handler }], new StateCache(0), 10);
  const bytes = surety.Delivery.encode(createDelivery(1)).finish();
  for (let count = 0; count < 6; count++) {
    const { error, endangersWorker } = await runner.runDelivery(surety.Delivery.decode(bytes));
    assert.match(error ?? '', /TimeoutError/);
    assert(!endangersWorker);
  }
  assert.equal(handler.mock.callCount(), 3);
  endOutage();
  await outage;
  assert.equal((await runner.runDelivery(surety.Delivery.decode(bytes))).processedCount, 1);
});

test('handlers that resume and compute one after another neither time out nor end the worker', async (context) => {
  // All resume in one callback, and together they compute for twice the timeout.
  const source = `
    let startCount = 0;
    let resume;
    const resumed = new Promise((resolve) => { resume = resolve; });
    async function handleEvent() {
      if (++startCount === 400) setTimeout(resume, 1);
      await resumed;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 20);
      await new Promise((resolve) => setTimeout(resolve, 1));
    }`;
  const worker = await startBusyWorker(context, source, 400, 4000);
  worker.on('exit', () => worker.emit('result', 'the worker has exited'));
  let resultCount = 0;
  for await (const [error] of on(worker, 'result')) {
    assert.equal(error, '');
    if (++resultCount === 400) break;
  }
});

test('endless loops that await still end the worker', { timeout: 60_000 }, async (context) => {
  const source = `
    const resumed = new Promise((resolve) => setTimeout(resolve, 300));
    async function handleEvent() { for (;;) await resumed; }`;
  assert.equal((await once(await startBusyWorker(context, source, 100, 1000), 'exit'))[1], 'SIGKILL');
});

test('the I/O thread decodes no state of a large delivery, and passes all of it on', () => {
  const state = Array.from({ length: 1000 }, (_, index) => ({ key: `${index}`, valueJson: Buffer.from('1') }));
  const delivery = { ...createDelivery(7), state, startTimeoutMs: 5 };
  const [message, [bytes]] = decodeMessage(
    surety.NodeMessage.encode({ deliveries: [delivery], drained: true }).finish(),
  );
  const [header] = message.deliveries;
  assert.deepEqual([message.drained, header?.stream, header?.startTimeoutMs, header?.state], [true, '7', 5, []]);
  assert.equal(surety.Delivery.decode(bytes as Uint8Array).state.length, 1000);
});

test("a line of the test kit's server ends only at a line feed", async () => {
  const bytes = [...Buffer.from('a\u2028b\u2029c\nd\n')].map((byte) => Buffer.of(byte));
  const lines: string[] = [];
  for await (const line of readLines(Readable.from(bytes, { objectMode: false }))) lines.push(line);
  assert.deepEqual(lines, ['a\u2028b\u2029c', 'd']);
});

for (const fields of [{ account: '' }, { account: null as never }, { supersedeKey: '' }, { tag: '' }]) {
  test(`an obligation with ${JSON.stringify(fields)} fails its event`, async () => {
    const obligation = { provider: 'payments', target: 'customer', payload: 1, ...fields };
    const runner = new HostRunner(
      [{ id: 'test', start: 'latest', process: (_, context) => context.recordObligation(obligation) }],
      new StateCache(0),
      10_000,
    );
    const { error } = await runner.runDelivery(
      surety.Delivery.decode(surety.Delivery.encode(createDelivery(1)).finish()),
    );
    assert.match(error ?? '', /must not be empty/);
  });
}

test('a success ends the delay of a host whose earlier calls never end', async () => {
  let callCount = 0;
  const handleEvent = () => (callCount++ % 2 === 0 ? new Promise<void>(() => {}) : undefined);
  const runner = new HostRunner([{ id: 'test', start: 'latest', process: handleEvent }], new StateCache(0), 10);
  const bytes = surety.Delivery.encode(createDelivery(1)).finish();
  for (let count = 0; count < 12; count++) await runner.runDelivery(surety.Delivery.decode(bytes));
  assert.equal(callCount, 12);
});
