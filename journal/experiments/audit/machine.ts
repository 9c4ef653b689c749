/** A machine with one node and one worker, across its boots, disks and upgrades. */
import type { ChildProcess } from 'node:child_process';
import { rm } from 'node:fs/promises';
import { listClockVariables } from './clock.ts';
import { logMessage, runCommand, startCommand, waitUntil } from './commands.ts';
import { bootFromImage, copyImage, IMAGE_SIZE, listFileSizes, MOUNT_POINT } from './disk.ts';
import type { Host } from './host.ts';
import {
  API_PORT,
  CLIENT_OPTIONS,
  getNodeCores,
  INITIAL_NODES,
  NODES,
  PEER_PORT,
  SCENARIO,
  SEED_NODE,
  WORKER_CORES,
} from './layout.ts';
import { Service } from './service.ts';

const BUSY_LOOP_COUNT = 5;
const REPLACE_AFTER_OPTION = SCENARIO === 'membership' ? ' --replace-after 30s' : '';

export class Machine {
  readonly id: string;
  readonly address: string;
  readonly node: Service;
  readonly worker: Service;
  distribution: 'previous' | 'current' = SCENARIO === 'clocks' ? 'current' : 'previous';
  readonly #cores: number[];
  #host: Host;
  #image: string;
  #busyLoops: ChildProcess[] = [];

  constructor(index: number, host: Host, image: string) {
    this.id = NODES[index].id;
    this.address = NODES[index].address;
    this.#cores = getNodeCores(index);
    this.#host = host;
    this.#image = image;
    const peerNodes = index < INITIAL_NODES.length ? INITIAL_NODES : [SEED_NODE, NODES[index]];
    const peers = peerNodes.map(({ id, address }) => `${id}=${address}:${PEER_PORT}`);
    const nodeArguments =
      `node --id ${this.id} --data ${MOUNT_POINT}/data --token-file token --tls tls --config providers.yaml ` +
      `--listen ${this.address}:${API_PORT} --peers ${peers}${REPLACE_AFTER_OPTION}`;
    const workerArguments = `worker ${CLIENT_OPTIONS} --processors processors.jar`;
    this.node = new Service(this.id, () => this.#formatCommand(this.#cores, nodeArguments));
    this.worker = new Service(`worker-${index}`, () => this.#formatCommand(WORKER_CORES, workerArguments));
  }

  #formatCommand(cores: number[], args: string): string {
    const variables = ['SURETY_CACHE_DIR=', ...(SCENARIO === 'clocks' ? listClockVariables(this.id) : [])].join(' ');
    return this.#host.wrapCommand(`taskset -c ${cores} env ${variables} ${this.distribution}/bin/surety ${args}`);
  }

  async startServices(): Promise<void> {
    await this.#host.connectLink(this.address);
    this.node.startProcess();
    this.worker.startProcess();
  }

  /** Stops the node in the middle of its work. No peer sees a connection close. */
  async cutPower(): Promise<void> {
    await this.node.pauseDuring(async () => {
      await this.#host.disconnectLink();
      await this.node.sendSignal('SIGKILL');
    });
    await Promise.all([this.node.stopProcess('SIGKILL'), this.worker.stopProcess('SIGKILL')]);
  }

  /** Boots after `cutPower`, from `replacementImage` or else from what had reached the disk. */
  async restorePower(replacementImage?: string): Promise<void> {
    const [oldHost, oldImage] = [this.#host, this.#image];
    this.#image = replacementImage ?? (await copyImage(oldImage));
    // The old loop device is still in use, so the lock file gets another device number and proves no exit.
    this.#host = await bootFromImage(this.#image);
    if (!replacementImage) {
      const survivingFiles = new Set(await listFileSizes(this.#host));
      const changedFiles = (await listFileSizes(oldHost)).filter((file) => !survivingFiles.has(file));
      logMessage(`  ${this.id} has ${changedFiles.length} lost or truncated files: ${changedFiles.join(' ')}`);
    }
    await oldHost.destroyNamespaces();
    await Promise.all([this.startServices(), rm(oldImage)]);
  }

  /** Packets to this machine's address are then dropped, until another machine uses it. */
  async destroyMachine(): Promise<void> {
    await this.cutPower();
    await this.#host.destroyNamespaces();
    await rm(this.#image);
  }

  copyDisk(): Promise<string> {
    return this.node.pauseDuring(() => copyImage(this.#image));
  }

  /** Leaves no free block while `action` runs. */
  async fillDiskDuring(action: () => Promise<unknown>): Promise<void> {
    const file = `${MOUNT_POINT}/filler`;
    await this.#host.runCommand(`fallocate --length ${IMAGE_SIZE} ${file}`).catch((error: Error) => {
      if (!error.message.includes('No space left')) throw error;
    });
    await action();
    await this.#host.runCommand(`rm ${file}`);
  }

  /** Logs the kernel's smoothed round trip of each connection between this node and another. */
  async logRoundTrips(): Promise<void> {
    const sockets = await this.#host.runCommand(`ss -tni sport = :${PEER_PORT} or dport = :${PEER_PORT}`);
    logMessage(`  ${this.id} has round trips of ${sockets.match(/(?<= rtt:)\d+/g)} ms`);
  }

  async throttleCpu(): Promise<void> {
    const [core] = this.#cores;
    await this.#setAffinity([core]);
    this.#busyLoops = Array.from({ length: BUSY_LOOP_COUNT }, () =>
      startCommand(`taskset -c ${core} sha256sum /dev/zero`, 'hosts.log'),
    );
  }

  async restoreCpu(): Promise<void> {
    for (const busyLoop of this.#busyLoops) busyLoop.kill();
    await this.#setAffinity(this.#cores);
  }

  /** Retries, because `taskset` fails if a thread exits while it runs. */
  #setAffinity(cores: number[]): Promise<void> {
    return waitUntil(`affinity of ${this.id}`, 5000, async () =>
      runCommand(`taskset -apc ${cores} ${await this.node.findPid()}`).then(Boolean, () => false),
    );
  }
}
