/** A supervised process on a host. It restarts after every exit, until it is stopped. */
import type { ChildProcess } from 'node:child_process';
import { findForkedPid, isRunning, logMessage, startCommand, waitForExit, waitUntil } from './commands.ts';

const RESTART_DELAY_MS = 1000;

export class Service {
  readonly #name: string;
  readonly #getCommand: () => string;
  #launcher?: ChildProcess;
  #restartTimer?: NodeJS.Timeout;

  constructor(name: string, getCommand: () => string) {
    this.#name = name;
    this.#getCommand = getCommand;
  }

  startProcess(): void {
    this.#launcher = startCommand(this.#getCommand(), `${this.#name}.log`).once('exit', (code, signal) => {
      logMessage(`  ${this.#name} exited with ${code ?? signal}`);
      this.#restartTimer = setTimeout(() => this.startProcess(), RESTART_DELAY_MS);
    });
  }

  async stopProcess(signal: NodeJS.Signals): Promise<void> {
    clearTimeout(this.#restartTimer);
    await this.sendSignal(signal);
    if (this.#launcher) await waitForExit(this.#launcher);
    clearTimeout(this.#restartTimer);
  }

  /** Returns undefined between an exit and the restart. */
  async findPid(): Promise<number | undefined> {
    const launcher = this.#launcher;
    if (!launcher) return undefined;
    await waitUntil(`start of ${this.#name}`, 5000, () => !isRunning(launcher) || Boolean(findForkedPid(launcher)));
    return findForkedPid(launcher);
  }

  async sendSignal(signal: NodeJS.Signals): Promise<void> {
    const pid = await this.findPid();
    if (pid) process.kill(pid, signal);
    else logMessage(`  ${this.#name} is not running, and got no ${signal}`);
  }

  async pauseDuring<Result>(action: () => Promise<Result>): Promise<Result> {
    await this.sendSignal('SIGSTOP');
    try {
      return await action();
    } finally {
      await this.sendSignal('SIGCONT');
      // nsenter stops itself when its child stops.
      this.#launcher?.kill('SIGCONT');
    }
  }
}
