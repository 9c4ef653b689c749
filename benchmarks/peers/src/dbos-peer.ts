import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import pg from 'pg';
import { getSetting, HOST } from './common.ts';
import { DATA_DIRECTORY, startProcess, startScript, waitForPort, waitUntil } from './processes.ts';

const DATABASE_PORT = 20100;
const DATABASE_URL = `postgresql://postgres@${HOST}:${DATABASE_PORT}/postgres`;
const AS_POSTGRES_USER = ['setpriv', '--reuid=postgres', '--regid=postgres', '--clear-groups'];
const POSTGRES_SETTINGS = [
  `listen_addresses=${HOST}`,
  `port=${DATABASE_PORT}`,
  'unix_socket_directories=',
  'fsync=on',
  'synchronous_commit=on',
  'max_connections=400',
  'shared_buffers=4GB',
  'max_wal_size=8GB',
  'random_page_cost=1.1',
  'work_mem=32MB',
  'jit=off',
  'autovacuum_naptime=1s',
  'autovacuum_vacuum_cost_delay=0',
  'autovacuum_vacuum_scale_factor=0.02',
];

export const ingressPorts = [20110, 20111, 20112];
export const getEventPath = () => '/events';

export function startWorkers(workerCount = getSetting('WORKER_COUNT', 4), firstIndex = 0) {
  for (let index = firstIndex; index < workerCount; index++) {
    startScript('worker', `worker${index}`, 'dbos-worker.ts', { DATABASE_URL, EXECUTOR_ID: `worker${index}` });
  }
}

export async function startDeployment() {
  const binaryDirectory = execFileSync('pg_config', ['--bindir'], { encoding: 'utf8' }).trim();
  const databaseDirectory = `${DATA_DIRECTORY}/postgres`;
  execFileSync('install', ['-d', '-o', 'postgres', databaseDirectory]);
  execFileSync(AS_POSTGRES_USER[0], [
    ...AS_POSTGRES_USER.slice(1),
    `${binaryDirectory}/initdb`,
    '-A',
    'trust',
    '--locale=C',
    '-E',
    'UTF8',
    databaseDirectory,
  ]);
  const postgres = startProcess('server', 'postgres', [
    ...AS_POSTGRES_USER,
    `${binaryDirectory}/postgres`,
    '-D',
    databaseDirectory,
    ...POSTGRES_SETTINGS.flatMap((setting) => ['-c', setting]),
  ]);
  postgres.stopSignal = 'SIGQUIT'; // Immediate shutdown, which also terminates the backends.
  await waitForPort(DATABASE_PORT);
  await sleep(500);
  const client = new pg.Client(DATABASE_URL);
  await client.connect();
  await client.query('CREATE TABLE counters (key int PRIMARY KEY, counter int NOT NULL, last_event_id int NOT NULL)');
  await client.end();
  startWorkers(1); // The first worker runs the schema migrations.
  if (!(await waitUntil(() => fs.readFileSync('logs/worker0.log', 'utf8').includes('worker ready'), 20_000)))
    throw new Error('worker0 is not ready after 20 s');
  startWorkers(undefined, 1);
  for (const port of ingressPorts)
    startScript('ingress', `ingress${port}`, 'dbos-ingress.ts', { DATABASE_URL, PORT: String(port) });
  for (const port of ingressPorts) await waitForPort(port);
}
