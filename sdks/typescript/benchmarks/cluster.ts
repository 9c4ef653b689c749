/**
 * Times the client and a worker on small and large events, with three local nodes and TLS. It prints this
 * process's CPU time, which other load on the machine changes less than the rates.
 */

import assert from 'node:assert/strict';
import { defineProcessor, defineStateKey, startWorker } from '@surety/sdk';
import { SuretyClient } from '@surety/sdk/client';
import * as z from 'zod';
import { startCluster } from '../tests/cluster.ts';

const STREAM_COUNT = 100;
const COUNT = defineStateKey('count', z.int());
const Lines = z.array(z.object({ sku: z.string(), cents: z.int() }));

async function timeEvents(name: string, eventCount: number, run: () => Promise<unknown>): Promise<void> {
  const startMs = performance.now();
  const startUsage = process.cpuUsage();
  await run();
  const { user, system } = process.cpuUsage(startUsage);
  const rate = Math.round((1000 * eventCount) / (performance.now() - startMs));
  console.log(`  ${name}: ${rate} events/s, ${((user + system) / eventCount).toFixed(1)} µs of CPU each`);
}

async function timeSize(lineCount: number, eventsPerStream: number): Promise<void> {
  const type = `lines-${lineCount}`;
  const data = Array.from({ length: lineCount }, (_, index) => ({ sku: `${index}`.padEnd(70, 'sku'), cents: index }));
  const streams = Array.from({ length: STREAM_COUNT }, (_, index) => `${type}/${index}`);
  const eventCount = STREAM_COUNT * eventsPerStream;
  const timeStreams = (name: string, run: (stream: string) => Promise<void>) =>
    timeEvents(name, eventCount, () => Promise.all(streams.map(run)));
  console.log(`${eventCount} events of ${JSON.stringify(data).length} bytes`);
  await timeStreams('append, 10 in flight for each stream', async (stream) => {
    for (let first = 0; first < eventsPerStream; first += 10) {
      const ids = Array.from({ length: Math.min(10, eventsPerStream - first) }, (_, index) => `${first + index}`);
      await Promise.all(ids.map((id) => client.append(stream, { id, type, data })));
    }
  });
  for (const method of ['listEvents', 'tail'] as const) {
    await timeStreams(method, async (stream) => {
      for await (const event of client[method](stream, { from: 0 })) if (event.offset === eventsPerStream - 1) return;
      assert.fail(`${stream}: has too few events`);
    });
  }
  await timeEvents('worker, from its start', eventCount, async () => {
    const unfinishedStreams = new Set(streams);
    const processor = defineProcessor({
      id: type,
      start: 'earliest',
      eventTypes: [type],
      async process(event, context) {
        context.set(COUNT, (context.get(COUNT) ?? 0) + event.parseData(Lines).length);
        if (event.offset === eventsPerStream - 1) unfinishedStreams.delete(event.stream);
        if (unfinishedStreams.size === 0) void worker.drain();
      },
    });
    const worker = startWorker([processor], { ...cluster.connection, buildId: 'benchmark' });
    await worker.finished;
  });
}

const cluster = await startCluster();
const client = new SuretyClient(cluster.connection);
try {
  await timeSize(1, 2000);
  await timeSize(100, 100);
  await timeSize(10_000, 1);
  await timeEvents('append, one at a time', 500, async () => {
    for (let index = 0; index < 500; index++) await client.append('serial', { id: `${index}`, type: 'note' });
  });
} finally {
  await client.close();
  await cluster.stop();
}
