/** The operator's membership commands, and the placement that each must reach. */
import { createClient, waitUntilReady } from './cluster-api.ts';
import { logMessage, runCommand, waitUntil } from './commands.ts';
import { CREDENTIAL_OPTIONS, formatNodeUrl, SEED_NODE } from './layout.ts';
import type { Machine } from './machine.ts';

const CHANGE_TIMEOUT_MS = 150_000;
const POLL_INTERVAL_MS = 250;
const REPLICA_COUNT = 3;

type Cluster = {
  nodes: { id: string; state: string }[];
  partitions: { moving_to: string[]; replicas: { node: string }[] }[];
};

export async function changeMember(command: 'drain' | 'activate' | 'remove', { id }: Machine): Promise<void> {
  await runCommand(
    `current/bin/surety cluster ${command} ${id} --nodes ${formatNodeUrl(SEED_NODE)} ${CREDENTIAL_OPTIONS}`,
  );
  await waitForState(id, { drain: 'draining', activate: 'active', remove: undefined }[command]);
}

async function waitForCluster(description: string, condition: (cluster: Cluster) => boolean): Promise<void> {
  const client = createClient([formatNodeUrl(SEED_NODE)]);
  const isReached = async () => condition(await client.getDocument<Cluster>('/v1/cluster'));
  await waitUntil(description, CHANGE_TIMEOUT_MS, isReached, POLL_INTERVAL_MS);
  logMessage(`  reached: ${description}`);
}

/** An `expectedState` of undefined means that `nodeId` is no member. */
export function waitForState(nodeId: string, expectedState: string | undefined): Promise<void> {
  return waitForCluster(
    `${nodeId} is ${expectedState ?? 'removed'}`,
    ({ nodes }) => nodes.find(({ id }) => id === nodeId)?.state === expectedState,
  );
}

export function waitForMove(): Promise<void> {
  return waitForCluster('a replica is moving', ({ partitions }) =>
    partitions.some(({ moving_to }) => moving_to.length > 0),
  );
}

/** Waits until `members` are ready and hold equal shares of all replicas, and no replica is moving. */
export async function waitForPlacement(members: Machine[]): Promise<void> {
  await waitForCluster(`equal replica counts on ${members.map(({ id }) => id)}`, ({ partitions }) => {
    const replicas = partitions.flatMap((partition) => partition.replicas);
    const expectedCount = (partitions.length * REPLICA_COUNT) / members.length;
    return (
      partitions.every(({ moving_to }) => moving_to.length === 0) &&
      members.every(({ id }) => replicas.filter(({ node }) => node === id).length === expectedCount)
    );
  });
  await waitUntilReady(members.map(formatNodeUrl));
}
