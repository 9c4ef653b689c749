/** The wall clocks of nodes and workers, through libfaketime. The kernel's clock does not change. */
import { randomUUID } from 'node:crypto';
import { appendFileSync, renameSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { getStreamPath, type Page } from '../../../audit/src/client.ts';
import { createClient } from './cluster-api.ts';
import { logMessage, waitUntil } from './commands.ts';
import { NODE_URLS, NODES } from './layout.ts';

const VERIFICATION_TIMEOUT_MS = 30_000;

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

/** The control: each of `offsetsSeconds` must appear in the `committed_at` of a new event. */
export async function verifyClockOffsets(offsetsSeconds: number[]): Promise<void> {
  const client = createClient(NODE_URLS);
  let unseenOffsets = offsetsSeconds;
  await waitUntil(`commits at offsets of ${offsetsSeconds} s`, VERIFICATION_TIMEOUT_MS, async () => {
    const path = `${getStreamPath(`clock-${randomUUID()}`)}/events`;
    const startMs = Date.now();
    await client.getDocument(path, { id: 'probe', type: 'filler' });
    const endMs = Date.now();
    const committedMs = Date.parse((await client.getDocument<Page>(`${path}?from=0`)).records[0].committed_at);
    unseenOffsets = unseenOffsets.filter((seconds) => {
      const realTimeMs = committedMs - seconds * 1000;
      return realTimeMs < startMs || realTimeMs > endMs;
    });
    return unseenOffsets.length === 0;
  });
  logMessage(`  control: leaders committed at offsets of ${offsetsSeconds} s`);
}
