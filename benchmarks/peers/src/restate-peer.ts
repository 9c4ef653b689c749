import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { getSetting, HOST } from './common.ts';
import { DATA_DIRECTORY, startProcess, startScript, waitForPort, waitUntil } from './processes.ts';

const SERVER_BINARY = 'node_modules/@restatedev/restate-server-linux-x64/bin/restate-server';
const CONTROL_BINARY = 'node_modules/@restatedev/restatectl-linux-x64/bin/restatectl';
const WORKER_PORT = 20050;
const nodePorts = [20010, 20011, 20012];
const adminPorts = [20020, 20021, 20022];

export const ingressPorts = [20030, 20031, 20032];
export const getEventPath = (key: number): string => `/Stream/${key}/handleEvent/send`;

// invocation-throttling is per node: 3 nodes x 66/s stays below the provider's 200/s.
const FLOW_CONTROL_CONFIGURATION = `
[worker.invoker.invocation-throttling]
rate = "66/s"
capacity = 66`;

const createConfiguration = (index: number): string => `
cluster-name = "peers"
node-name = "node${index}"
force-node-id = ${index + 1}
base-dir = "${DATA_DIRECTORY}"
listen-mode = "tcp"
bind-ip = "${HOST}"
bind-address = "${HOST}:${nodePorts[index]}"
advertised-host = "${HOST}"
advertised-address = "http://${HOST}:${nodePorts[index]}"
auto-provision = false
default-num-partitions = ${getSetting('PARTITION_COUNT', 24)}
default-journal-retention = "${process.env.JOURNAL_RETENTION ?? '0s'}"
default-thread-pool-size = ${getSetting('THREAD_COUNT', 12)}
rocksdb-total-memory-size = "${getSetting('ROCKSDB_GIB', 4)} GiB"
disable-telemetry = true
log-filter = "${process.env.LOG_FILTER ?? 'error'}"
disable-prometheus = true
rocksdb-perf-level = "disable"
rocksdb-disable-statistics = true
${process.env.EXTRA_CONFIGURATION ?? ''}
[networking]
disable-compression = true
[metadata-client]
addresses = ${JSON.stringify(nodePorts.map((port) => `http://${HOST}:${port}`))}
[admin]
bind-address = "${HOST}:${adminPorts[index]}"
disable-web-ui = true
[ingress]
bind-address = "${HOST}:${ingressPorts[index]}"
[log-server]
rocksdb-disable-wal-fsync = false
${getSetting('FLOW_CONTROL', 0) ? FLOW_CONTROL_CONFIGURATION : ''}
`;

export function startWorkers() {
  for (let index = 0; index < getSetting('WORKER_COUNT', 4); index++) {
    startScript('worker', `worker${index}`, 'restate-worker.ts', {
      PORT: String(WORKER_PORT),
      RESTATE_LOGGING: 'ERROR',
    });
  }
}

export function getClusterStatus() {
  try {
    return execFileSync(CONTROL_BINARY, ['-s', nodePorts.map((port) => `http://${HOST}:${port}`).join(), 'status'], {
      encoding: 'utf8',
      stdio: 'pipe',
      timeout: 5000,
    });
  } catch (error) {
    return String(error);
  }
}

export async function startDeployment() {
  startWorkers();
  for (const index of nodePorts.keys()) {
    const configurationPath = `${DATA_DIRECTORY}/node${index}.toml`;
    fs.writeFileSync(configurationPath, createConfiguration(index));
    startProcess(
      'server',
      `node${index}`,
      [SERVER_BINARY, '--no-logo', '-c', configurationPath],
      { TMPDIR: DATA_DIRECTORY },
      process.env.NODE_CORES?.split(' ')[index],
    );
  }
  for (const port of nodePorts) await waitForPort(port);
  execFileSync(
    CONTROL_BINARY,
    [
      '-s',
      `http://${HOST}:${nodePorts[0]}`,
      '--yes',
      'provision',
      '--log-replication',
      '2',
      '--partition-replication',
      String(getSetting('PARTITION_REPLICATION', 2)),
    ],
    { stdio: 'pipe' },
  );
  for (const port of [WORKER_PORT, ...adminPorts, ...ingressPorts]) await waitForPort(port);
  const registerDeployment = async () =>
    (
      await fetch(`http://${HOST}:${adminPorts[0]}/deployments`, {
        method: 'POST',
        headers: { 'content-type': 'application/json' },
        body: JSON.stringify({ uri: `http://${HOST}:${WORKER_PORT}` }),
      })
    ).ok;
  if (!(await waitUntil(registerDeployment, 30_000, 500))) throw new Error('deployment registration failed for 30 s');
  if (!(await waitUntil(() => getClusterStatus().match(/Member/g)?.length === 3, 30_000, 500)))
    throw new Error('metadata cluster has fewer than 3 members after 30 s');
  fs.writeFileSync(
    'logs/configuration.log',
    execFileSync(CONTROL_BINARY, ['-s', `http://${HOST}:${nodePorts[0]}`, 'config', 'get']),
  );
}
