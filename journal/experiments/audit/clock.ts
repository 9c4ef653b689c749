/** The wall clocks of nodes and workers, through libfaketime. The kernel's clock does not change. */
import { randomUUID } from 'node:crypto';
import { appendFileSync, renameSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { getStreamPath, type Page } from './recorder/src/client.ts';
import { createClient } from './cluster-api.ts';
import { logMessage, waitUntil } from './commands.ts';
import { NODE_URLS, NODES } from './layout.ts';

const VERIFICATION_TIMEOUT_MS = 30_000;
const MAX_ERROR_MS = 100;
const PROBE_COUNT = 20;

/** Returns the environment of a process that reads the offset of `nodeId` again every 2 s at most. */
export function listClockVariables(nodeId: string): string[] {
  return [
    'LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1',
    `FAKETIME_TIMESTAMP_FILE=${resolve(`${nodeId}.clock`)}`,
    'FAKETIME_CACHE_DURATION=1',
    'FAKETIME_DONT_FAKE_MONOTONIC=1',
    'FAKETIME_FORCE_MONOTONIC_FIX=0',
    'NO_FAKE_STAT=1',
  ];
}

/** `offsetsSeconds` has each node's offset from the real time. */
export function setClockOffsets(offsetsSeconds: number[]): void {
  for (const [index, seconds] of offsetsSeconds.entries()) {
    writeFileSync('next.clock', `${seconds < 0 ? '' : '+'}${seconds}\n`);
    renameSync('next.clock', `${NODES[index].id}.clock`);
  }
  appendFileSync('clocks.log', `${new Date().toISOString()} ${JSON.stringify(offsetsSeconds)}\n`);
}

/** The control: the nodes must report `offsetsSeconds`, whose median is 0, and still date new events by the real time. */
export async function verifyClockOffsets(offsetsSeconds: number[]): Promise<void> {
  const client = createClient(NODE_URLS);
  await waitUntil(`reported offsets of ${offsetsSeconds} s`, VERIFICATION_TIMEOUT_MS, async () => {
    const { nodes } = await client.getDocument<{ nodes: { id: string; clock_offset_ms: number | null }[] }>('/v1/cluster');
    return offsetsSeconds.every((seconds, index) => {
      const reportedMs = nodes.find(({ id }) => id === NODES[index].id)?.clock_offset_ms ?? Number.NaN;
      return Math.abs(reportedMs - seconds * 1000) <= MAX_ERROR_MS;
    });
  });
  let maxErrorMs = 0;
  for (let probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
    const path = `${getStreamPath(`clock-${randomUUID()}`)}/events`;
    const startMs = Date.now();
    await client.getDocument(path, { id: 'probe', type: 'filler' });
    const endMs = Date.now();
    const committedMs = Date.parse((await client.getDocument<Page>(`${path}?from=0`)).records[0].committed_at);
    maxErrorMs = Math.max(maxErrorMs, startMs - committedMs, committedMs - endMs);
  }
  if (maxErrorMs > MAX_ERROR_MS) throw new Error(`committed_at: expected the real time, actual error ${maxErrorMs} ms`);
  logMessage(`  control: nodes report offsets of ${offsetsSeconds} s, and dates err by ${maxErrorMs} ms at most`);
}
