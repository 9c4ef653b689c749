/** The scenario `faults`: an upgrade, and faults of processes, the network, power and disks. */
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntilReady } from './cluster-api.ts';
import { createImage } from './disk.ts';
import {
  cyclePower,
  listAllDirections,
  listOneWay,
  listTwoWay,
  partitionNetwork,
  pauseService,
  replaceDisk,
  rotateLeaders,
  type Step,
  signalServices,
  startFiller,
  upgradeMachine,
} from './faults.ts';
import { PROVIDER_ADDRESS } from './layout.ts';
import type { Machine } from './machine.ts';
import { delayPackets, dropPackets } from './network.ts';

/** Raises the first node's penalty while versions are mixed, and the second's before and after a decrease. */
function listUpgradeSteps(machines: Machine[]): Step[] {
  const [first, second, third] = machines;
  return [
    [5, 'filler of large events', () => startFiller('filler', 262_144, 80, 35)],
    [40, 'upgrade node-0 by SIGTERM', () => upgradeMachine(first, 'SIGTERM')],
    [55, 'rotation', () => rotateLeaders(machines)],
    [65, 'two-way partition of node-1', () => partitionNetwork(listTwoWay([second], [first, third]), 6)],
    [80, 'upgrade node-1 by SIGKILL', () => upgradeMachine(second, 'SIGKILL')],
    [100, 'filler of small events', () => startFiller('audit.emitted', 8, 2500, 128)],
    [100, 'throttle node-0', () => first.throttleCpu()],
    // A penalty cannot rise while a node of the previous release leads, because that node reports no load.
    [105, 'stop node-2', () => waitUntilReady().then(() => third.node.stopProcess('SIGTERM'))],
    [135, 'start node-2 on the previous release', () => third.node.startProcess()],
    [175, 'upgrade node-2 by SIGTERM', () => upgradeMachine(third, 'SIGTERM')],
    [205, 'restore the CPU of node-0', () => first.restoreCpu()],
    [205, 'throttle node-1', () => second.throttleCpu()],
    [210.3, 'SIGKILL of worker-0', () => first.worker.sendSignal('SIGKILL')],
    [228, 'restore the CPU of node-1', () => second.restoreCpu()],
    [235, 'pause of worker-1', () => pauseService(second.worker, 12)],
    [297, 'filler of small events', () => startFiller('audit.emitted', 8, 2500, 28)],
    [297, 'throttle node-1', () => second.throttleCpu()],
    [325, 'restore the CPU of node-1', () => second.restoreCpu()],
  ];
}

function listNetworkAndProcessSteps(machines: Machine[]): Step[] {
  const [first, second, third] = machines;
  const nodes = machines.map(({ node }) => node);
  const workers = machines.map(({ worker }) => worker);
  return [
    [330.3, 'SIGKILL of all workers', () => signalServices(workers, 'SIGKILL')],
    [345, 'SIGTERM of all workers', () => signalServices(workers, 'SIGTERM')],
    [360.7, 'cut from the providers to node-1', () => partitionNetwork([[PROVIDER_ADDRESS, second.address]], 8)],
    [385, 'cut from node-2 to the providers', () => partitionNetwork([[third.address, PROVIDER_ADDRESS]], 8)],
    [405, 'partition between node-1 and node-2', () => partitionNetwork(listTwoWay([second], [third]), 12)],
    [430, 'SIGKILL of two workers', () => signalServices(workers.slice(1), 'SIGKILL')],
    [450.7, 'two-way partition of node-2', () => partitionNetwork(listTwoWay([third], [first, second]), 10)],
    [468, 'one-way partition from node-1', () => partitionNetwork(listOneWay([second], [first, third]), 8)],
    [483, 'one-way partition to node-0', () => partitionNetwork(listOneWay([second, third], [first]), 8)],
    [498, 'three-way partition', () => partitionNetwork(listAllDirections(machines), 6)],
    [515, 'pause of node-1', () => pauseService(second.node, 12)],
    [532, 'rotation', () => rotateLeaders(machines)],
    [545, 'SIGKILL of node-1 and node-2', () => signalServices(nodes.slice(1), 'SIGKILL')],
  ];
}

function listDelaySteps(machines: Machine[]): Step[] {
  const setRoundTrip = (roundTripMs: number, action: () => Promise<void>) =>
    delayPackets(listAllDirections(machines), roundTripMs / 2, action);
  const isolateEachNode = async () => {
    for (const [index, machine] of machines.entries()) {
      await partitionNetwork(listTwoWay([machine], machines.toSpliced(index, 1)), 5);
      await sleep(7000);
    }
  };
  const sampleRoundTrips = async (seconds: number) => {
    for (let elapsedSeconds = 0; elapsedSeconds < seconds; elapsedSeconds += 8) {
      await sleep(8000);
      await machines[0].logRoundTrips();
    }
  };
  return [
    [570, 'round trip of 200 ms', () => setRoundTrip(200, () => sampleRoundTrips(24))],
    [
      595,
      'round trip of 300 ms, then partitions',
      () => setRoundTrip(300, () => sampleRoundTrips(24).then(isolateEachNode)),
    ],
    [657, 'round trip of 400 ms', () => setRoundTrip(400, () => sampleRoundTrips(24))],
  ];
}

function listDiskSteps(machines: Machine[]): Step[] {
  const [first, second, third] = machines;
  let oldImage = '';
  const saveOldImage = async () => {
    oldImage = await third.copyDisk();
  };
  const cyclePowerWithLaggingReplica = () =>
    dropPackets(listTwoWay([first], [second, third]), () => sleep(5000).then(() => cyclePower(machines)));
  return [
    [685, 'pause of node-2, to copy its disk', saveOldImage],
    [691, 'power loss of node-0', () => cyclePower([first])],
    [720.7, 'power loss of all nodes', () => cyclePower(machines)],
    [760, 'wiped disk of node-1', async () => replaceDisk(second, await createImage())],
    [770, 'power loss of node-1 during its catch-up', () => cyclePower([second])],
    [810.7, 'old disk of node-2', () => replaceDisk(third, oldImage)],
    [845, 'readiness', waitUntilReady],
    [850, 'two-way partition of node-0, then power loss of all nodes', cyclePowerWithLaggingReplica],
    [895, 'full disk of node-0', () => first.fillDiskDuring(() => sleep(10_000))],
    [930.7, 'power loss of all nodes', () => cyclePower(machines)],
  ];
}

export function listFaultSteps(machines: Machine[]): Step[] {
  return [
    ...listUpgradeSteps(machines),
    ...listNetworkAndProcessSteps(machines),
    ...listDelaySteps(machines),
    ...listDiskSteps(machines),
  ];
}
