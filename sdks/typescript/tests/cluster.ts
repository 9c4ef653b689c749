/** Three real nodes with TLS, and a provider that records each request. */

import assert from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createServer, type RequestListener, type Server } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseJson } from '@surety/sdk';

export const SURETY_HOME = process.env.SURETY_HOME ?? assert.fail('SURETY_HOME: is not set');
export const LAUNCHER = join(SURETY_HOME, 'bin/surety');
const TIMEOUT_MS = 120_000;

export interface Cluster {
  connection: { nodes: string[]; tokenFile: string; caFile: string };
  nodePids: number[];
  /** By idempotency key, in the order of arrival. */
  effects: Map<string, { target: string; payload: unknown }>;
  /** Starts a process that ends with the cluster at the latest. */
  startProcess(command: string[], environment?: Record<string, string>): ChildProcess;
  stop(): Promise<void>;
}

/** Repeats `check` until it no longer throws. */
export async function waitUntilPasses(check: () => unknown): Promise<void> {
  for (const deadlineMs = performance.now() + TIMEOUT_MS; ; await sleep(20)) {
    try {
      await check();
      return;
    } catch (error) {
      if (performance.now() > deadlineMs) throw error;
    }
  }
}

export async function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, 'exit');
}

export async function startServer(listener: RequestListener): Promise<{ server: Server; url: string }> {
  const server = createServer(listener).listen(0, '127.0.0.1');
  await once(server, 'listening');
  return { server, url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
}

/** The provider `payments` declines the target `declined`, and applies any other with the result `{"id":1}`. */
export async function startCluster(): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), 'surety-typescript-'));
  const effects: Cluster['effects'] = new Map();
  const provider = await startServer(async (request, response) => {
    const { target, payload } = parseJson(await text(request)) as { target: string; payload: unknown };
    const isDeclined = target === 'declined';
    if (!isDeclined) effects.set(String(request.headers['idempotency-key']), { target, payload });
    response.writeHead(isDeclined ? 402 : 200, { 'content-type': 'application/json' });
    response.end(isDeclined ? '{"state":"declined","message":"no funds"}' : '{"state":"applied","result":{"id":1}}');
  });
  const payments = { connector: 'http', url: provider.url, success: 'protocol', contract: { key_retention: '24h' } };
  writeFileSync(join(directory, 'providers.yaml'), JSON.stringify({ providers: { payments } }));
  const processes: ChildProcess[] = [];
  const startProcess = ([program = '', ...args]: string[], environment = {}) => {
    const child = spawn(program, args, { cwd: directory, stdio: 'inherit', env: { ...process.env, ...environment } });
    processes.unshift(child);
    return child;
  };
  const stop = async () => {
    for (const child of processes) await stopProcess(child, child === processes.at(-1) ? 'SIGTERM' : 'SIGKILL');
    provider.server.close();
    rmSync(directory, { recursive: true });
  };
  const options = '--data cluster --port 0 --workers 0 --tls --archive none --config providers.yaml';
  const launcher = startProcess([LAUNCHER, 'cluster', 'up', ...options.split(' ')]);
  const manifestFile = join(directory, 'cluster/cluster.json');
  while (!existsSync(manifestFile) && launcher.exitCode === null) await sleep(50);
  if (launcher.exitCode !== null) await stop();
  const manifest: { nodes: { url: string; pid: number }[]; token_file: string; ca_file: string } = JSON.parse(
    readFileSync(manifestFile, 'utf8'),
  );
  const nodes = manifest.nodes.map((node) => node.url);
  const connection = { nodes, tokenFile: manifest.token_file, caFile: manifest.ca_file };
  return { connection, nodePids: manifest.nodes.map((node) => node.pid), effects, startProcess, stop };
}
