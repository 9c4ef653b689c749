/** Starts the hosts, records the load under the scheduled faults, compares the replicas and checks the history. */
import type { ChildProcess } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { setClockOffsets } from './clock.ts';
import { listClockSteps } from './clock-schedule.ts';
import { recordLeaders, waitUntilReady } from './cluster-api.ts';
import { logMessage, runCommand, startCommand, waitForExit, waitUntil } from './commands.ts';
import { bootFromImage, createImage, verifyPowerLoss } from './disk.ts';
import { startFiller } from './faults.ts';
import { Host } from './host.ts';
import * as layout from './layout.ts';
import { Machine } from './machine.ts';
import { listMembershipSteps } from './membership-schedule.ts';
import { configureRouter } from './network.ts';
import { listFaultSteps } from './schedule.ts';

const { loadSeconds, listSteps } = {
  faults: { loadSeconds: 960, listSteps: listFaultSteps },
  membership: { loadSeconds: 570, listSteps: listMembershipSteps },
  clocks: { loadSeconds: 240, listSteps: listClockSteps },
}[layout.SCENARIO];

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
    if (index < layout.INITIAL_NODES.length) await machines[index].startServices();
  }
  await waitUntilReady();
  return machines;
}

async function recordUnderFaults(clientHost: Host, machines: Machine[]): Promise<void> {
  const args = `record ${layout.CLIENT_OPTIONS} --client-log client.jsonl --seconds ${loadSeconds} --bursts`;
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
  logMessage(`the last step ended at ${((performance.now() - startMs) / 1000).toFixed(1)} of ${loadSeconds} s`);
  await expectSuccess('record', recorder);
}

async function rereadWithoutEachNode(clientHost: Host, machines: Machine[]): Promise<void> {
  for (const [index, { address }] of layout.INITIAL_NODES.entries()) {
    const [{ node }] = machines.filter((machine) => machine.address === address).slice(-1);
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
setClockOffsets(layout.NODES.map(() => 0));
const machines = await startMachines();
// New replicas must start from snapshots. Under load, the shared cores have no capacity for the filler.
if (layout.SCENARIO === 'membership') await expectSuccess('filler', startFiller('filler', 262_144, 45, 60));
void recordLeaders();
await recordUnderFaults(clientHost, machines);
await rereadWithoutEachNode(clientHost, machines);
await providerHost.destroyNamespaces();
await expectSuccess('cat', startCommand('cat limited.jsonl burst.jsonl', 'provider.jsonl'));
const checkCommand = `${AUDIT_COMMAND} check --client-log client.jsonl --provider-log provider.jsonl`;
await expectSuccess('check', startCommand(checkCommand, 'report.json'));
if (layout.SCENARIO === 'clocks') {
  await expectSuccess('classify-expiries', startCommand('node classify-expiries.mjs', 'expiries.json'));
}
process.exit();
