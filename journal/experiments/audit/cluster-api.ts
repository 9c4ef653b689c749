/** The driver's own requests to the nodes. No partition affects them, because they come from the router. */
import { appendFileSync, readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { Client } from './recorder/src/client.ts';
import { logMessage, waitUntil } from './commands.ts';
import { NODE_URLS } from './layout.ts';

const READY_TIMEOUT_MS = 90_000;
const LEADER_POLL_INTERVAL_MS = 500;

export function createClient(nodeUrls: string[]): Client {
  return new Client(nodeUrls, readFileSync('token', 'utf8').trim(), readFileSync('tls/ca.pem', 'utf8'));
}

export async function waitUntilReady(memberUrls = NODE_URLS): Promise<void> {
  for (const url of memberUrls) {
    const client = createClient([url]);
    const isReady = async () => (await client.sendRequest('/health/ready')).status === 200;
    await waitUntil(`readiness of ${url}`, READY_TIMEOUT_MS, isReady);
  }
  logMessage('  every node is ready');
}

/** Appends each change of the leaders to leaders.log, until the process exits. */
export async function recordLeaders(): Promise<never> {
  const client = createClient(NODE_URLS);
  for (let previousLeaders = ''; ; await sleep(LEADER_POLL_INTERVAL_MS)) {
    const { status, body } = await client.sendRequest('/v1/cluster/leaders');
    if (status !== 200) continue;
    const leaders = JSON.stringify(JSON.parse(body).leaders);
    if (leaders !== previousLeaders) appendFileSync('leaders.log', `${new Date().toISOString()} ${leaders}\n`);
    previousLeaders = leaders;
  }
}
