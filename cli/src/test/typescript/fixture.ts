// A real node and worker from the distribution, with a scripted provider and the vendor mocks.

import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createServer, type Server } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { type Browser, chromium, firefox } from 'playwright-core';
import {
  startVendorMocks,
  TOKEN as VENDOR_TOKEN,
  type VendorMocks,
} from '../../../../harness/src/test/typescript/vendor-mocks.ts';

export const TOKEN = 'console-test-token';
export const TIMEOUT_MS = 90_000;

const SURETY_HOME = join(import.meta.dirname, '../../../target/surety');

export interface Fixture {
  url: string;
  mocks: VendorMocks;
  signalNode(signal: NodeJS.Signals): void;
  /** Kills the worker, runs `steps`, and starts another worker. */
  runWithoutWorker(steps: () => Promise<void>): Promise<void>;
  /** Returns the standard output of an operator's command. */
  runCommand(...command: string[]): Promise<string>;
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
  const address = await findFreeAddress();
  const mocks = await startVendorMocks();
  const definitions = ['chat', 'payments'].map((name) => [
    name,
    {
      connector: 'http',
      success: { statuses: [200] },
      url: `http://127.0.0.1:${providerPort}/${name}`,
      rate_limit: '200/s',
      contract: { request_lifetime: '1h' },
    },
  ]);
  const vendorTokens = { slack: VENDOR_TOKEN, github: 'revoked-token' };
  for (const [name, token] of Object.entries(vendorTokens)) {
    writeFileSync(join(directory, name), token);
  }
  const vendors = Object.keys(vendorTokens).map((name) => [
    name,
    {
      connector: name,
      url: `${mocks.url.origin}/${name}`,
      token: `file:${join(directory, name)}`,
      payload_pointer: '/payload',
      contract: { request_lifetime: '5s', lookup_lag: '1s' },
    },
  ]);
  const [configFile, tokenFile] = [join(directory, 'providers.yaml'), join(directory, 'token')];
  writeFileSync(configFile, JSON.stringify({ providers: Object.fromEntries([...definitions, ...vendors]) }));
  writeFileSync(tokenFile, TOKEN);
  const url = `http://${address}`;
  const executable = join(SURETY_HOME, 'bin/surety');
  const startProcess = (...command: string[]) =>
    spawn(executable, [...command, `--token-file=${tokenFile}`], { stdio: 'ignore' });
  const startWorker = () =>
    startProcess('worker', `--nodes=${url}`, `--processors=${SURETY_HOME}/examples/surety-examples.jar`);
  const node = startProcess(
    'node',
    '--id=node-1',
    `--data=${directory}/data`,
    `--listen=${address}`,
    `--config=${configFile}`,
    '--partitions=2',
  );
  let worker = startWorker();
  const runWithoutWorker = async (steps: () => Promise<void>) => {
    await killProcess(worker);
    await steps().finally(() => {
      worker = startWorker();
    });
  };
  const runCommand = async (...command: string[]) =>
    (await promisify(execFile)(executable, [...command, `--nodes=${url}`, `--token-file=${tokenFile}`])).stdout;
  const stop = async () => {
    await Promise.all([node, worker].map(killProcess));
    await mocks.stop();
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
  return { url, mocks, signalNode: (signal) => node.kill(signal), runWithoutWorker, runCommand, post, stop };
}

/** Starts Firefox if SURETY_BROWSER_ENGINE says so, and otherwise Chromium. */
export function launchBrowser(): Promise<Browser> {
  return process.env.SURETY_BROWSER_ENGINE === 'firefox'
    ? firefox.launch({
        channel: 'moz-firefox',
        executablePath: findExecutable('SURETY_FIREFOX', ['firefox-esr', 'firefox']),
      })
    : chromium.launch({
        executablePath: findExecutable('SURETY_BROWSER', ['chromium', 'chromium-browser', 'google-chrome']),
        args: ['--disable-gpu', '--disable-quic'],
      });
}

function findExecutable(variable: string, names: string[]): string {
  const candidates = (process.env.PATH ?? '')
    .split(delimiter)
    .flatMap((directory) => names.map((name) => join(directory, name)));
  const path = process.env[variable] ?? candidates.find((candidate) => existsSync(candidate));
  if (path === undefined) {
    throw new Error(`The console test needs ${names[0]}: install it, or set ${variable} to its executable`);
  }
  return path;
}

async function findFreeAddress(): Promise<string> {
  const probe = createServer();
  const port = await listenOnFreePort(probe);
  await once(probe.close(), 'close');
  return `127.0.0.1:${port}`;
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
