import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import net from 'node:net';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { getTime, HOST } from './common.ts';

export const DATA_DIRECTORY = path.resolve('data');
const CLOCK_TICKS_PER_SECOND = 100;
const children = new Set<Child>();

interface Child extends ChildProcess {
  role: string;
  stopSignal?: NodeJS.Signals;
}
export type ResourceUsage = Record<string, { cpuSeconds: number; rssMiB: number; pssMiB: number }>;

/** Starts command on cores. role groups processes for resource accounting and for killRole. */
export function startProcess(
  role: string,
  name: string,
  command: string[],
  environment: NodeJS.ProcessEnv = {},
  cores = process.env.SERVER_CORES ?? '0-11',
): Child {
  const log = fs.openSync(`logs/${name}.log`, 'a');
  const child = Object.assign(
    spawn('taskset', ['-c', cores, ...command], {
      env: { ...process.env, ...environment },
      stdio: ['ignore', log, log],
    }),
    { role },
  );
  fs.closeSync(log);
  children.add(child);
  child.on('exit', () => children.delete(child));
  return child;
}

export const startScript = (role: string, name: string, script: string, environment: NodeJS.ProcessEnv): Child =>
  startProcess(role, name, [process.execPath, `src/${script}`], environment);

/** Sends SIGKILL (or the child's stopSignal) by PID to each child with role, or to all children, and waits for exit. */
export function killRole(role?: string): Promise<unknown> {
  return Promise.all(
    [...children]
      .filter((child) => !role || child.role === role)
      .map((child) => {
        child.kill(child.stopSignal ?? 'SIGKILL');
        return once(child, 'exit');
      }),
  );
}

function listProcessTree(pid: number): number[] {
  const childPids = fs.readFileSync(`/proc/${pid}/task/${pid}/children`, 'utf8').split(' ').filter(Boolean).map(Number);
  return [pid, ...childPids];
}

/** Returns CPU seconds per role and, if includeMemory is true, RSS and PSS in MiB. */
export function getResourceUsage(includeMemory: boolean): ResourceUsage {
  const usage: ResourceUsage = {};
  for (const child of children) {
    usage[child.role] ??= { cpuSeconds: 0, rssMiB: 0, pssMiB: 0 };
    const total = usage[child.role];
    for (const pid of listProcessTree(Number(child.pid))) {
      try {
        const fields = fs.readFileSync(`/proc/${pid}/stat`, 'utf8').split(') ')[1].split(' ');
        total.cpuSeconds +=
          fields.slice(11, 15).reduce((sum, ticks) => sum + Number(ticks), 0) / CLOCK_TICKS_PER_SECOND;
        if (!includeMemory) continue;
        const memory = fs.readFileSync(`/proc/${pid}/smaps_rollup`, 'utf8');
        total.rssMiB += Number(/^Rss: +(\d+)/m.exec(memory)?.[1] ?? 0) / 1024;
        total.pssMiB += Number(/^Pss: +(\d+)/m.exec(memory)?.[1] ?? 0) / 1024;
      } catch (error) {
        if (!['ENOENT', 'ESRCH'].includes(String((error as NodeJS.ErrnoException).code))) throw error;
      }
    }
  }
  return usage;
}

/** Polls condition until it is truthy; returns false after timeoutMs. */
export async function waitUntil(condition: () => unknown, timeoutMs: number, intervalMs = 50): Promise<boolean> {
  for (const deadline = getTime() + timeoutMs; getTime() < deadline; await sleep(intervalMs)) {
    if (await condition()) return true;
  }
  return false;
}

export async function waitForPort(port: number): Promise<void> {
  const isListening = () =>
    new Promise((resolve) => {
      const socket = net
        .connect(port, HOST, () => {
          socket.destroy();
          resolve(true);
        })
        .on('error', () => resolve(false));
    });
  if (!(await waitUntil(isListening, 30_000))) throw new Error(`port ${port} is not listening after 30 s`);
}
