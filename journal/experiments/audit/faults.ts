/** The faults that the schedules combine. */
import type { ChildProcess } from 'node:child_process';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntilReady } from './cluster-api.ts';
import { startCommand } from './commands.ts';
import { NODE_URLS, WORKER_CORES } from './layout.ts';
import type { Machine } from './machine.ts';
import { type Direction, dropPackets } from './network.ts';
import type { Service } from './service.ts';

/**
 * A step starts at `startSeconds`, or when the previous step ends if that is later.
 * The recorder sends a burst at each multiple of 30 s.
 */
export type Step = [startSeconds: number, description: string, action: () => unknown];

export function startFiller(type: string, dataBytes: number, eventsPerSecond: number, seconds: number): ChildProcess {
  const command = `node filler.mjs ${type} ${dataBytes} ${eventsPerSecond} ${seconds}`;
  return startCommand(`taskset -c ${WORKER_CORES} ${command}`, 'filler.log');
}

export function listOneWay(sources: Machine[], destinations: Machine[]): Direction[] {
  return sources.flatMap((source) => destinations.map(({ address }): Direction => [source.address, address]));
}

export function listTwoWay(left: Machine[], right: Machine[]): Direction[] {
  return [...listOneWay(left, right), ...listOneWay(right, left)];
}

export function listAllDirections(machines: Machine[]): Direction[] {
  return listOneWay(machines, machines).filter(([source, destination]) => source !== destination);
}

export function partitionNetwork(directions: Direction[], seconds: number): Promise<void> {
  return dropPackets(directions, () => sleep(seconds * 1000));
}

export function pauseService(service: Service, seconds: number): Promise<void> {
  return service.pauseDuring(() => sleep(seconds * 1000));
}

export async function signalServices(services: Service[], signal: NodeJS.Signals): Promise<void> {
  await Promise.all(services.map((service) => service.sendSignal(signal)));
}

export async function rotateLeaders(machines: Machine[]): Promise<void> {
  for (const { node } of machines) {
    await pauseService(node, 1.6);
    await sleep(1400);
  }
}

export async function cyclePower(machines: Machine[]): Promise<void> {
  await Promise.all(machines.map((machine) => machine.cutPower()));
  await Promise.all(machines.map((machine) => machine.restorePower()));
}

/** Waits for readiness first, because the guarantees cover the loss of only one disk at a time. */
export async function replaceDisk(machine: Machine, image: string): Promise<void> {
  await waitUntilReady();
  await machine.cutPower();
  await machine.restorePower(image);
}

export async function upgradeMachine(machine: Machine, signal: NodeJS.Signals, memberUrls = NODE_URLS): Promise<void> {
  await waitUntilReady(memberUrls);
  machine.distribution = 'current';
  await signalServices([machine.node, machine.worker], signal);
}
