/** The scenario `membership`: nodes join, drain, die and are removed, with faults during the moves. */
import { readFileSync } from 'node:fs';
import { waitUntilReady } from './cluster-api.ts';
import { waitUntil } from './commands.ts';
import { cyclePower, listTwoWay, partitionNetwork, rotateLeaders, type Step, upgradeMachine } from './faults.ts';
import { formatNodeUrl } from './layout.ts';
import type { Machine } from './machine.ts';
import { changeMember, waitForMove, waitForPlacement, waitForState } from './members.ts';
import { dropPackets } from './network.ts';

const REFUSAL_TIMEOUT_MS = 40_000;

/** Boots the removed `machine` from `oldImage`, on which it is a voter. Its node must refuse to run. */
async function verifyRemovedNodeExits(machine: Machine, oldImage: string): Promise<void> {
  const readLog = () => readFileSync(`${machine.id}.log`, 'utf8');
  await machine.cutPower();
  const logOffset = readLog().length;
  await machine.restorePower(oldImage);
  try {
    await waitUntil(`refusal of ${machine.id}`, REFUSAL_TIMEOUT_MS, () =>
      readLog().includes('was removed from the cluster', logOffset),
    );
  } finally {
    await machine.destroyMachine();
  }
}

/** node-3 runs the previous release until the last step. */
function listMixedVersionSteps([node0, node1, node2, node3, node4]: Machine[]): Step[] {
  const finalMembers = [node1, node2, node3, node4];
  let oldImage = '';
  const saveOldImage = async () => {
    oldImage = await node0.copyDisk();
  };
  return [
    [5, 'upgrade node-0 by SIGTERM', () => upgradeMachine(node0, 'SIGTERM')],
    [15, 'upgrade node-1 by SIGKILL', () => upgradeMachine(node1, 'SIGKILL')],
    [25, 'upgrade node-2 by SIGTERM', () => upgradeMachine(node2, 'SIGTERM')],
    [40, 'pause of node-0, to copy its disk', saveOldImage],
    [40, 'readiness', () => waitUntilReady()],
    [60, 'drain node-0', () => changeMember('drain', node0).then(waitForMove)],
    [60, 'rotation', () => rotateLeaders([node0, node1, node2, node3])],
    [60, 'end of the drain', () => waitForPlacement([node1, node2, node3])],
    [60, 'stop and remove node-0', () => node0.node.stopProcess('SIGTERM').then(() => changeMember('remove', node0))],
    [120, 'start node-0 with its old disk', () => verifyRemovedNodeExits(node0, oldImage)],
    [135, 'add node-4', () => node4.startServices().then(waitForMove)],
    [135, 'power loss of node-4', () => cyclePower([node4])],
    [135, 'end of the join', () => waitForPlacement(finalMembers)],
    [190, 'upgrade node-3 by SIGTERM', () => upgradeMachine(node3, 'SIGTERM', finalMembers.map(formatNodeUrl))],
  ];
}

function listReversedChangeSteps([, node1, node2, node3, node4]: Machine[]): Step[] {
  const members = [node1, node2, node3, node4];
  const isolateUntilReplaced = () =>
    dropPackets(listTwoWay([node3], [node1, node2, node4]), () => waitForState(node3.id, 'dead').then(waitForMove));
  return [
    [210, 'drain node-1', () => changeMember('drain', node1).then(waitForMove)],
    [210, 'two-way partition of node-1', () => partitionNetwork(listTwoWay([node1], [node2, node3, node4]), 6)],
    [210, 'power loss of all nodes during a move', () => waitForMove().then(() => cyclePower(members))],
    [210, 'end of the drain', () => waitForPlacement([node2, node3, node4])],
    [210, 'activate node-1', () => changeMember('activate', node1).then(() => waitForPlacement(members))],
    [300.7, 'two-way partition of node-3, until its replicas start to move', isolateUntilReplaced],
    [300.7, 'return of node-3', () => waitForState(node3.id, 'active').then(() => waitForPlacement(members))],
  ];
}

function listReplacementSteps([, node1, node2, node3, node4, node5, node6]: Machine[]): Step[] {
  return [
    [360.7, 'destroy node-1', () => node1.destroyMachine()],
    [365, 'add node-5', () => node5.startServices()],
    [365, 'expiry of --replace-after', () => waitForState(node1.id, 'dead')],
    [365, 'end of the replacement', () => waitForPlacement([node2, node3, node4, node5])],
    [365, 'remove node-1', () => changeMember('remove', node1)],
    [440, 'add node-6', () => node6.startServices().then(waitForMove)],
    [440, 'destroy and drain node-4', () => node4.destroyMachine().then(() => changeMember('drain', node4))],
    [440, 'end of the replacement', () => waitForPlacement([node2, node3, node5, node6])],
    [440, 'remove node-4', () => changeMember('remove', node4)],
  ];
}

export function listMembershipSteps(machines: Machine[]): Step[] {
  return [...listMixedVersionSteps(machines), ...listReversedChangeSteps(machines), ...listReplacementSteps(machines)];
}
