// A real node and worker from the distribution, with a scripted provider.

import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createServer, type Server } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Browser, chromium } from 'playwright-core';

export const TOKEN = 'console-test-token';
export const TIMEOUT_MS = 90_000;

const SURETY_HOME = join(import.meta.dirname, '../../../target/surety');

export interface Fixture {
  url: string;
  post(path: string, body: string): Promise<string>;
  stop(): Promise<void>;
}

/** Provider `chat` applies every request. `payments` answers 500, which leaves its obligation in doubt. */
export async function startFixture(): Promise<Fixture> {
  const directory = mkdtempSync(join(tmpdir(), 'surety-console-'));
  const provider = createServer((request, response) => {
    request.resume().on('end', () => response.writeHead(request.url === '/chat' ? 200 : 500).end('{}'));
  });
  const providerPort = await listenOnFreePort(provider);
  const probe = createServer();
  const address = `127.0.0.1:${await listenOnFreePort(probe)}`;
  await once(probe.close(), 'close');
  const definitions = ['chat', 'payments'].map((name) => [
    name,
    {
      connector: 'http',
      url: `http://127.0.0.1:${providerPort}/${name}`,
      rate_limit: '200/s',
      contract: { request_lifetime: '1h' },
    },
  ]);
  const [configFile, tokenFile] = [join(directory, 'providers.yaml'), join(directory, 'token')];
  writeFileSync(configFile, JSON.stringify({ providers: Object.fromEntries(definitions) }));
  writeFileSync(tokenFile, TOKEN);
  const url = `http://${address}`;
  const processes = [
    [
      'node',
      '--id=node-1',
      `--data=${directory}/data`,
      `--listen=${address}`,
      `--config=${configFile}`,
      '--partitions=2',
    ],
    ['worker', `--nodes=${url}`, `--processors=${SURETY_HOME}/examples/surety-examples.jar`],
  ].map((command) =>
    spawn(join(SURETY_HOME, 'bin/surety'), [...command, `--token-file=${tokenFile}`], { stdio: 'ignore' }),
  );
  const stop = async () => {
    await Promise.all(processes.map(killProcess));
    provider.close();
    rmSync(directory, { recursive: true });
  };
  await waitUntilReady(url).catch(async (error: unknown) => {
    await stop();
    throw error;
  });
  const post = async (path: string, body: string) => {
    const headers = { authorization: `Bearer ${TOKEN}`, 'content-type': 'application/json' };
    const response = await fetch(url + path, { method: 'POST', headers, body });
    if (!response.ok) {
      throw new Error(`POST ${path}: ${await response.text()}`);
    }
    return response.text();
  };
  return { url, post, stop };
}

/** Starts SURETY_BROWSER, or else Chromium or Chrome from PATH. */
export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? '')
    .split(delimiter)
    .flatMap((directory) => ['chromium', 'chromium-browser', 'google-chrome'].map((name) => join(directory, name)));
  const executablePath = process.env.SURETY_BROWSER ?? candidates.find((path) => existsSync(path));
  if (executablePath === undefined) {
    throw new Error('The console test needs Chromium: install it, or set SURETY_BROWSER to its executable');
  }
  return chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic'] });
}

async function listenOnFreePort(server: Server): Promise<number> {
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return (server.address() as AddressInfo).port;
}

async function waitUntilReady(url: string): Promise<void> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!(await fetch(`${url}/health/ready`).catch(() => null))?.ok) {
    if (Date.now() > deadlineMs) {
      throw new Error(`The node at ${url} was not ready within ${TIMEOUT_MS} ms`);
    }
    await sleep(100);
  }
}

async function killProcess(child: ChildProcess): Promise<void> {
  if (child.exitCode === null && child.signalCode === null && child.kill('SIGKILL')) {
    await once(child, 'exit');
  }
}
