import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import {
  bigInteger,
  decimal,
  defineProcessor,
  defineStateKey,
  type Event,
  JsonNumber,
  startWorker,
  type Worker,
} from '@surety/sdk';
import { SuretyClient } from '@surety/sdk/client';
import { ProcessorTestKit } from '@surety/sdk/testing';
import { z } from 'zod';
import { type Cluster, LAUNCHER, SURETY_HOME, startCluster, stopProcess, waitUntilPasses } from './cluster.ts';
import { scenarios } from './scenarios.ts';

const EXAMPLE_WORKER = join(SURETY_HOME, 'sdks/typescript/examples/worker');

let cluster: Cluster;
let client: SuretyClient;

before(async () => {
  cluster = await startCluster();
  client = new SuretyClient({ ...cluster.connection, retryTimeoutMs: 120_000 });
});

after(async () => {
  await client?.close();
  await cluster?.stop();
});

async function listEvents(stream: string): Promise<Event[]> {
  const events = [];
  for await (const event of client.listEvents(stream)) events.push(event);
  return events;
}

/** Omits what depends on the clock, the cluster's id or the stack. */
function describeEvent({ offset, type, data }: Event): object {
  if (!type.startsWith('surety.')) return { offset, type, data };
  const {
    idempotency_key: _key,
    due_at: _dueAt,
    expires_at: _expiresAt,
    error,
    ...fields
  } = data as Record<string, unknown>;
  return { offset, type, fields, error: String(error).split('\n')[0] };
}

function formatWorkerOptions(): string[] {
  const { nodes, tokenFile, caFile } = cluster.connection;
  return ['--nodes', nodes.join(), '--token-file', tokenFile, '--ca-file', caFile];
}

// It is the first test, because a processor without a worker that declares outcomes would delay the wait.
test('an append waits for its outcome, and a state read for its event', async (context) => {
  const TRACEPARENT = defineStateKey('trace/parent é', z.string());
  const processor = defineProcessor({
    id: 'waits',
    start: 'earliest',
    eventTypes: ['waits.pay'],
    process(event, context) {
      context.set(TRACEPARENT, event.attributes.traceparent ?? '');
      context.recordObligation({ provider: 'payments', target: 'waits', payload: null });
    },
  });
  const traceparent = `00-${'1'.repeat(32)}-${'2'.repeat(16)}-01`;
  const events = [{ id: 'first', type: 'waits.pay', attributes: { traceparent } }];
  const stopped = startWorker([processor], { ...cluster.connection, buildId: 'waits' });
  await stopped.ready;
  await stopped.drain();
  const early = await client.appendAndWait('waits', events, { until: 'processed', timeoutMs: 100 });
  assert.notEqual(early.status, 'processed');
  await assert.rejects(client.getState('waits', 'waits', TRACEPARENT, { minOffset: 0, timeoutMs: 100 }), {
    status: 412,
  });

  const worker = startWorker([processor], { ...cluster.connection, buildId: 'waits' });
  context.after(() => worker.drain());
  const value = await client.getState('waits', 'waits', TRACEPARENT, { minOffset: 0, timeoutMs: 60_000 });
  assert.equal(value?.slice(0, 35), traceparent.slice(0, 35));
  const { offsets, status, outcomes } = await client.appendAndWait('waits', events, {
    until: 'settled',
    timeoutMs: 60_000,
  });
  assert.deepEqual(
    [offsets, status, outcomes.map((it) => [it.source_event_id, it.outcome])],
    [[0], 'settled', [['first', 'fulfilled']]],
  );
  assert.equal((await client.getObligation(outcomes[0]?.obligation_id ?? '')).outcome, 'fulfilled');
});

describe('the test kit agrees with the cluster', { concurrency: true }, () => {
  for (const { id, keys, steps, expectedTypes } of scenarios) {
    test(id, async (context) => {
      let worker: Worker | undefined;
      context.after(() => worker?.drain());
      const first = steps[0];
      assert(first && 'deploy' in first);
      const kit = await ProcessorTestKit.create([first.deploy]);
      await kit.allowFailures();
      const provider = await kit.addProvider('payments', { keyRetentionMs: 86_400_000 });
      for (const [index, step] of steps.entries()) {
        if ('deploy' in step) {
          await kit.deploy([step.deploy]);
          await worker?.drain();
          worker = startWorker([step.deploy], { ...cluster.connection, buildId: `${id}-${index}` });
          await worker.ready;
        } else {
          const event = { id: `event-${index}`, type: `${id}.${step.name}`, data: step.data };
          if (step.reply) await provider.enqueueReplies(step.reply);
          assert.equal(await client.append(id, event), await kit.append(id, event));
        }
        await kit.advanceTime(60_000);
        const events = (await kit.getEvents(id)).map(describeEvent);
        const state = await Promise.all(keys.map((key) => kit.getState(id, id, key)));
        await waitUntilPasses(async () => {
          assert.deepEqual((await listEvents(id)).map(describeEvent), events);
          assert.deepEqual(await Promise.all(keys.map((key) => client.getState(id, id, key))), state);
        });
      }
      assert.equal((await kit.getEvents(id)).map((event) => event.type.split('.').at(-1)).join(' '), expectedTypes);
      if (id === 'charges') {
        const effects = (await provider.getEffects()).map(({ target, payload }) => ({ target, payload }));
        assert.deepEqual(
          [...cluster.effects.values()].filter((it) => it.target === 'customer'),
          effects,
        );
      }
    });
  }
});

test('a processor changes language without repeating an effect', async () => {
  const commands = [
    [LAUNCHER, 'worker', ...formatWorkerOptions(), '--processors', join(SURETY_HOME, 'examples/surety-examples.jar')],
    [EXAMPLE_WORKER, ...formatWorkerOptions()],
  ];
  const listPayloads = () =>
    [...cluster.effects.values()].filter((it) => it.target === 'switch').map((it) => it.payload);
  const files = Array.from({ length: 400 }, (_, index) => ({ digest: 'é😀', path: `"${index}"\n`, size_bytes: index }));
  const effects = [{ provider: 'payments', target: 'switch', payload: 2n ** 64n }];
  const count = 40;
  for (let round = 0; round < 4; round++) {
    const events = Array.from({ length: count }, (_, index) => ({
      id: `event-${round * count + index}`,
      type: 'workspace.changed',
      data: { effects, block_ms: 20, files: round + index === 0 ? files : undefined },
    }));
    await client.appendBatch('switch', events);
    const worker = cluster.startProcess(commands[round % 2] as string[]);
    // Each worker but the last is killed with work in progress.
    const effectCount = round === 3 ? 4 * count : round * count + count / 4;
    await waitUntilPasses(() => assert(listPayloads().length >= effectCount));
    await stopProcess(worker, 'SIGKILL');
  }
  const expected = Array.from({ length: 4 * count }, (_, index) => ({
    event_id: `event-${index}`,
    event_count: index + 1,
    payload: 2n ** 64n,
  }));
  assert.deepEqual(listPayloads(), expected);
  assert.deepEqual(await client.getState('switch', 'workspace', defineStateKey('workspace', z.unknown())), {
    revision: 4 * count,
    files,
  });
});

test('each language reads the numbers that the other has stored', async () => {
  const { nodes, tokenFile, caFile } = cluster.connection;
  const environment = {
    SURETY_NODES: nodes[0] as string,
    SURETY_TOKEN_FILE: tokenFile,
    SURETY_EVENT_TIMEOUT_MS: '30000',
    SURETY_CONFORMANCE_VERSION: '1',
    NODE_EXTRA_CA_CERTS: caFile,
  };
  const java = [
    LAUNCHER,
    'worker',
    ...formatWorkerOptions(),
    '--processors',
    join(SURETY_HOME, 'examples/conformance/version-1.jar'),
  ];
  const typescript = [join(SURETY_HOME, 'sdks/typescript/examples/conformance-worker')];
  const price = '1234567890123456.780000000001';
  for (const [round, command] of [java, typescript, java].entries()) {
    const worker = cluster.startProcess(command, environment);
    const data = [
      { op: 'add', key: 'count', amount: 2n ** 53n + 1n },
      round === 0
        ? { op: 'set', key: '0', value: new JsonNumber(price) }
        : { op: 'copy', from: `${round - 1}`, key: `${round}` },
    ];
    await client.append('numbers', { id: `${round}`, type: 'conformance.run', data });
    await waitUntilPasses(async () => {
      const count = await client.getState('numbers', 'conformance', defineStateKey('count', bigInteger));
      assert.equal(count, BigInt(round + 1) * (2n ** 53n + 1n));
    });
    assert.equal(await client.getState('numbers', 'conformance', defineStateKey(`${round}`, decimal)), price);
    await stopProcess(worker, 'SIGKILL');
  }
});

test('a worker reports an invalid declaration and a wrong token', async () => {
  const options = { ...cluster.connection, buildId: 'refused' };
  const processor = defineProcessor({ id: 'x'.repeat(2000), start: 'latest', process() {} });
  await assert.rejects(startWorker([processor], options).ready, /refuses this worker/);
  await assert.rejects(
    startWorker([processor], { ...options, tokenFile: undefined, token: 'wrong' }).ready,
    /refuses the token/,
  );
  const [status] = await once(cluster.startProcess([EXAMPLE_WORKER, '--nodes']), 'exit');
  assert.equal(status, 2);
});

test('neither the client nor a worker trusts another authority', async () => {
  const { nodes, tokenFile } = cluster.connection;
  const distrusting = new SuretyClient({ nodes, tokenFile, retryTimeoutMs: 0, requestTimeoutMs: 120_000 });
  await assert.rejects(distrusting.read('stream'), /certificate/);
  const worker = spawn(EXAMPLE_WORKER, ['--nodes', nodes.join(), '--token-file', tokenFile]);
  let log = '';
  worker.stderr.on('data', (chunk) => {
    log += chunk;
  });
  await waitUntilPasses(() => assert.match(log, /No connection .*certificate/)).finally(() =>
    stopProcess(worker, 'SIGKILL'),
  );
  assert.doesNotMatch(log, /Connected to/);
});

test('a refused event fails only its own call', async () => {
  await client.append('refusals', { id: 'stored', type: 'note', data: 1 });
  const results = await Promise.allSettled([
    client.append('refusals', { id: 'first', type: 'note' }),
    client.append('refusals', { id: 'stored', type: 'note', data: 2 }),
    client.append('refusals', { id: 'reserved', type: 'surety.note' }),
    client.append('refusals', { id: 'large', type: 'note', data: 'x'.repeat(2 << 20) }),
    client.appendBatch('refusals', [{ id: 'early', type: 'note' }], { expectedOffset: 1 }),
    client.appendBatch('refusals', [{ id: 'second', type: 'note' }], { expectedOffset: 2 }),
    client.append('refusals', { id: 'stored', type: 'note', data: 1 }),
    client.append('other', { id: 'first', type: 'note' }),
  ]);
  assert.deepEqual(
    results.map((it) => (it.status === 'fulfilled' ? it.value : it.reason.status)),
    [1, 409, 400, 413, 409, [2], 0, 0],
  );
});

test('names, attributes and bytes come back unchanged', async () => {
  for (const stream of ['..', 'a/b?c=d&e+f %é😀']) {
    const attributes = { subject: 'é', datacontenttype: 'application/octet-stream' };
    await client.appendBatch(stream, [
      { id: '1', type: 'note', source: 'urn:test', attributes, data: Buffer.of(0, 255) },
      { id: '2', type: 'note', attributes: { datacontenttype: 'text/plain' }, data: Buffer.from('"é"') },
      { id: '3', type: 'note', data: 'line\n\u2028' },
    ]);
    const [binary, text, json] = await listEvents(stream);
    assert.deepEqual(
      [binary?.source, binary?.attributes, binary?.dataBytes],
      ['urn:test', { subject: 'é' }, Buffer.of(0, 255)],
    );
    assert.deepEqual([text?.dataBytes, json?.data], [Buffer.from('"é"'), 'line\n\u2028']);
  }
});

// It leaves two nodes, so it is the last test.
test('appends keep their order and tails miss nothing while a node is killed', async () => {
  const streams = Array.from({ length: 12 }, (_, index) => `ordered-${index}`);
  const ids = Array.from({ length: 300 }, (_, index) => `${index}`);
  const tails = streams.map(async (stream) => {
    const tailedIds = [];
    for await (const event of client.tail(stream, { from: 0 })) if (tailedIds.push(event.id) === ids.length) break;
    return tailedIds;
  });
  const offsets: Promise<number>[] = [];
  for (const id of ids) {
    offsets.push(...streams.map((stream) => client.append(stream, { id, type: 'note' })));
    if (id === '100') await offsets.at(-1);
    if (id === '150') process.kill(cluster.nodePids[0] as number, 'SIGKILL');
    await new Promise(setImmediate);
  }
  assert.deepEqual(
    await Promise.all(offsets),
    ids.flatMap((id) => streams.map(() => Number(id))),
  );
  assert.deepEqual(
    await Promise.all(tails),
    streams.map(() => ids),
  );
});
