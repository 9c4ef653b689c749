/** The scenario `clocks`: skewed and stepping wall clocks, while leaders change and calls are in doubt. */
import { setTimeout as sleep } from 'node:timers/promises';
import { setClockOffsets, verifyClockOffsets } from './clock.ts';
import { waitUntilReady } from './cluster-api.ts';
import { cyclePower, listTwoWay, partitionNetwork, pauseService, rotateLeaders, type Step } from './faults.ts';
import { PROVIDER_ADDRESS } from './layout.ts';
import type { Machine } from './machine.ts';
import { dropPackets } from './network.ts';

/**
 * Exceeds the 55.5 s after which an attempt lapses without proof of its sender's exit. A larger offset would keep
 * timers and the doubts of `enforces_deadline` open beyond the end of the run, as docs/guarantees.md states.
 */
const MAX_OFFSET_SECONDS = 60;
const MIN_OFFSET_SECONDS = -3600;

function createSkewStep(startSeconds: number, offsetsSeconds: number[]): Step {
  const skewClocks = () => {
    setClockOffsets(offsetsSeconds);
    return verifyClockOffsets(offsetsSeconds);
  };
  return [startSeconds, `clocks at ${offsetsSeconds} s`, skewClocks];
}

/** A lease, a lapse or a rate window that used the wall clock would end at each step forward. */
async function alternateClocks(machines: Machine[]): Promise<void> {
  for (let stepIndex = 0; stepIndex < 6; stepIndex++) {
    setClockOffsets(machines.map((_, index) => ((index + stepIndex) % 2 === 0 ? MIN_OFFSET_SECONDS : 0)));
    await sleep(2500);
  }
}

export function listClockSteps(machines: Machine[]): Step[] {
  const [first, second, third] = machines;
  return [
    createSkewStep(20, [-7, 7, 0]),
    [30.7, 'rotation', () => rotateLeaders(machines)],
    [45, 'two-way partition of node-0', () => partitionNetwork(listTwoWay([first], [second, third]), 8)],
    [60.7, 'SIGKILL of node-1', () => second.node.sendSignal('SIGKILL')],
    createSkewStep(80, [0, 0, 0]),
    [
      90.7,
      'steps of 1 h in both directions, and a cut from the providers to node-2',
      () => dropPackets([[PROVIDER_ADDRESS, third.address]], () => alternateClocks(machines)),
    ],
    createSkewStep(106, [MAX_OFFSET_SECONDS, MIN_OFFSET_SECONDS, 0]),
    [111, 'rotation', () => rotateLeaders(machines)],
    [120.7, 'pause of node-1', () => pauseService(second.node, 12)],
    [150.7, 'power loss of all nodes', () => cyclePower(machines)],
    [160, 'readiness', () => waitUntilReady()],
    createSkewStep(185, [MIN_OFFSET_SECONDS, 0, MAX_OFFSET_SECONDS]),
    createSkewStep(200, [0, 0, 0]),
  ];
}
