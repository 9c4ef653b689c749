/** Child processes, polling and the driver's log. */
import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { closeSync, openSync, readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';

const POLL_INTERVAL_MS = 50;

export function logMessage(message: string): void {
  console.log(`${new Date().toISOString()} ${message}`);
}

/** Returns the standard output of `command`, whose arguments are separated by single spaces. */
export async function runCommand(command: string): Promise<string> {
  const [file, ...args] = command.split(' ');
  return (await promisify(execFile)(file, args)).stdout;
}

/** Starts `command`, and appends its standard output and standard error to `logFile`. */
export function startCommand(command: string, logFile: string): ChildProcess {
  const [file, ...args] = command.split(' ');
  const descriptor = openSync(logFile, 'a');
  const child = spawn(file, args, { stdio: ['ignore', descriptor, descriptor] });
  closeSync(descriptor);
  return child;
}

export function isRunning(child: ChildProcess): boolean {
  return child.exitCode === null && child.signalCode === null;
}

export async function waitForExit(child: ChildProcess): Promise<number | string | null> {
  if (isRunning(child)) await new Promise((resolve) => child.once('exit', resolve));
  return child.exitCode ?? child.signalCode;
}

/** Returns the pid of the process that `launcher`, an `unshare` or `nsenter`, has forked. */
export function findForkedPid(launcher: ChildProcess): number | undefined {
  if (!isRunning(launcher)) return undefined;
  return Number(readFileSync(`/proc/${launcher.pid}/task/${launcher.pid}/children`, 'utf8')) || undefined;
}

export async function waitUntil(
  description: string,
  timeoutMs: number,
  condition: () => boolean | Promise<boolean>,
  pollIntervalMs = POLL_INTERVAL_MS,
): Promise<void> {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) throw new Error(`${description}: timeout after ${timeoutMs} ms`);
    await sleep(pollIntervalMs);
  }
}
