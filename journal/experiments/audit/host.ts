/** One boot of a host: its own network stack, process ids, mounts and origin of the monotonic clock. */
import type { ChildProcess } from 'node:child_process';
import { openSync } from 'node:fs';
import { findForkedPid, runCommand, startCommand, waitForExit, waitUntil } from './commands.ts';

const MAX_MONOTONIC_OFFSET_SECONDS = 1_000_000;

export class Host {
  readonly #launcher: ChildProcess;
  readonly #initPid: number;
  readonly #routerInterface: string;

  private constructor(launcher: ChildProcess) {
    this.#launcher = launcher;
    this.#initPid = Number(findForkedPid(launcher));
    this.#routerInterface = `veth${this.#initPid}`;
    // The open descriptor prevents the reuse of this namespace's id by a later boot.
    openSync(`/proc/${this.#initPid}/ns/pid`, 'r');
  }

  static async bootHost(): Promise<Host> {
    const offsetSeconds = Math.floor(Math.random() * MAX_MONOTONIC_OFFSET_SECONDS);
    const launcher = startCommand(
      `unshare --net --pid --mount-proc --time --monotonic ${offsetSeconds} --kill-child sleep infinity`,
      'hosts.log',
    );
    await waitUntil('start of the init process', 5000, () => findForkedPid(launcher) !== undefined);
    const host = new Host(launcher);
    // libfaketime names its shared memory by pid, and does not remove it after SIGKILL.
    await host.runCommand('mount -t tmpfs tmpfs /dev/shm');
    return host;
  }

  /** Returns a command that runs `command` on this host. */
  wrapCommand(command: string): string {
    return `nsenter --target ${this.#initPid} --net --pid --mount --time --wd ${command}`;
  }

  runCommand(command: string): Promise<string> {
    return runCommand(this.wrapCommand(command));
  }

  /** Links this host to the driver's namespace, which routes between the hosts. */
  async connectLink(address: string): Promise<void> {
    const gateway = address.replace(/\d+$/, '1');
    await runCommand(`ip link add name ${this.#routerInterface} up type veth peer name eth0 netns ${this.#initPid}`);
    await runCommand(`ip address add ${gateway}/24 dev ${this.#routerInterface}`);
    await this.runCommand(`ip address add ${address}/24 dev eth0`);
    await this.runCommand('ip link set lo up');
    await this.runCommand('ip link set eth0 up');
    await this.runCommand(`ip route add default via ${gateway}`);
  }

  async disconnectLink(): Promise<void> {
    await runCommand(`ip link set ${this.#routerInterface} down`);
  }

  /** Ends every process of this host, which releases its link, mount and loop device. */
  async destroyNamespaces(): Promise<void> {
    process.kill(this.#initPid, 'SIGKILL');
    await waitForExit(this.#launcher);
  }
}
