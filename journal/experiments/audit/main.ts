/** Starts the hosts, records the load under the scheduled faults, compares the replicas and checks the history. */
import type { ChildProcess } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { recordLeaders, waitUntilReady } from './cluster-api.ts';
import { logMessage, runCommand, startCommand, waitForExit, waitUntil } from './commands.ts';
import { bootFromImage, createImage, verifyPowerLoss } from './disk.ts';
import { Host } from './host.ts';
import * as layout from './layout.ts';
import { Machine } from './machine.ts';
import { configureRouter } from './network.ts';
import { LOAD_SECONDS, listSteps } from './schedule.ts';

const AUDIT_COMMAND = 'node --max-old-space-size=14000 --max-semi-space-size=64 audit.mjs';
const RECORDER_PROGRESS_INTERVAL_MS = 5000;

function startAudit(host: Host, args: string, logFile: string): ChildProcess {
  const command = `taskset -c ${layout.AUDIT_CORES} ${AUDIT_COMMAND} ${args}`;
  return startCommand(host.wrapCommand(command), logFile);
}

async function expectSuccess(name: string, child: ChildProcess): Promise<void> {
  const status = await waitForExit(child);
  logMessage(`${name} exited with ${status}`);
  if (status !== 0) process.exitCode = 1;
}

async function startProviders(): Promise<Host> {
  const urlOptions = `--provider-url ${layout.PROVIDER_URL} --burst-provider-url ${layout.BURST_PROVIDER_URL}`;
  writeFileSync('providers.yaml', await runCommand(`node audit.mjs config ${urlOptions}`));
  const host = await Host.bootHost();
  await host.connectLink(layout.PROVIDER_ADDRESS);
  startAudit(host, `providers --provider-url ${layout.PROVIDER_URL} --provider-log limited.jsonl`, 'providers.log');
  startAudit(host, `providers --provider-url ${layout.BURST_PROVIDER_URL} --provider-log burst.jsonl`, 'providers.log');
  return host;
}

async function startMachines(): Promise<Machine[]> {
  const subjects = layout.NODES.map(({ id, address }) => `${id}=${address}`);
  await runCommand(`current/bin/surety certificates --output tls ${subjects.join(' ')}`);
  const machines: Machine[] = [];
  for (const index of layout.NODES.keys()) {
    const image = await createImage();
    machines.push(new Machine(index, await bootFromImage(image), image));
    await machines[index].startServices();
  }
  await waitUntilReady();
  return machines;
}

async function recordUnderFaults(clientHost: Host, machines: Machine[]): Promise<void> {
  const args = `record ${layout.CLIENT_OPTIONS} --client-log client.jsonl --seconds ${LOAD_SECONDS} --bursts`;
  const recorder = startAudit(clientHost, args, 'record.log');
  await waitUntil('first progress line', 30_000, () => readFileSync('record.log', 'utf8').includes('acknowledged='));
  const startMs = performance.now() - RECORDER_PROGRESS_INTERVAL_MS;
  for (const [startSeconds, description, action] of listSteps(machines)) {
    await sleep(Math.max(0, startMs + startSeconds * 1000 - performance.now()));
    logMessage(`${((performance.now() - startMs) / 1000).toFixed(1)} s: ${description}`);
    try {
      await action();
    } catch (error) {
      logMessage(`step failed: ${error}`);
      process.exitCode = 1;
    }
  }
  await expectSuccess('record', recorder);
}

async function rereadWithoutEachNode(clientHost: Host, machines: Machine[]): Promise<void> {
  for (const [index, { node }] of machines.entries()) {
    await waitUntilReady();
    await node.stopProcess('SIGTERM');
    const options = `--nodes ${layout.NODE_URLS.toSpliced(index, 1)} ${layout.CREDENTIAL_OPTIONS}`;
    await expectSuccess('reread', startAudit(clientHost, `reread ${options} --client-log client.jsonl`, 'record.log'));
    node.startProcess();
  }
}

await configureRouter();
await verifyPowerLoss();
const providerHost = await startProviders();
const clientHost = await Host.bootHost();
await clientHost.connectLink(layout.CLIENT_ADDRESS);
const machines = await startMachines();
void recordLeaders();
await recordUnderFaults(clientHost, machines);
await rereadWithoutEachNode(clientHost, machines);
await providerHost.destroyNamespaces();
await expectSuccess('cat', startCommand('cat limited.jsonl burst.jsonl', 'provider.jsonl'));
const checkCommand = `${AUDIT_COMMAND} check --client-log client.jsonl --provider-log provider.jsonl`;
await expectSuccess('check', startCommand(checkCommand, 'report.json'));
process.exit();
