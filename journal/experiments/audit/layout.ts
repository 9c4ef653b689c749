/** Addresses, ports and cores. The addresses exist only inside the driver's namespaces. */
export const SCENARIO = process.env.SCENARIO as 'faults' | 'membership' | 'clocks';

/** node-4 joins at an address that no client has. node-5 and node-6 reuse those of removed nodes. */
const SUBNETS = SCENARIO === 'membership' ? [0, 1, 2, 3, 4, 0, 1] : [0, 1, 2];
export const NODES = SUBNETS.map((subnet, index) => ({ id: `node-${index}`, address: `10.77.${subnet}.2` }));
export const INITIAL_NODES = NODES.slice(0, 4);
/** No scenario removes this node. */
export const SEED_NODE = NODES[2];
export const CLIENT_ADDRESS = '10.77.8.2';
export const PROVIDER_ADDRESS = '10.77.9.2';
export const API_PORT = 12500;
export const PEER_PORT = 12520;
export const NODE_URLS = INITIAL_NODES.map(formatNodeUrl);
export const PROVIDER_URL = `http://${PROVIDER_ADDRESS}:12600`;
export const BURST_PROVIDER_URL = `http://${PROVIDER_ADDRESS}:12601`;
export const CREDENTIAL_OPTIONS = '--token-file token --ca-file tls/ca.pem';
export const CLIENT_OPTIONS = `--nodes ${NODE_URLS} ${CREDENTIAL_OPTIONS}`;

const FIRST_CORE = Number(process.env.FIRST_CORE);
/** Only `faults` throttles a node, which needs cores of its own. Otherwise nodes and workers share four. */
const SHARED_CORES = SCENARIO === 'faults' ? undefined : listCores(0, 4);
export const WORKER_CORES = SHARED_CORES ?? listCores(6, 2);
export const AUDIT_CORES = listCores(SHARED_CORES?.length ?? 8, 2);

function listCores(offset: number, coreCount: number): number[] {
  return Array.from({ length: coreCount }, (_, index) => FIRST_CORE + offset + index);
}

export function getNodeCores(index: number): number[] {
  return SHARED_CORES ?? listCores(2 * index, 2);
}

export function formatNodeUrl({ address }: { address: string }): string {
  return `https://${address}:${API_PORT}`;
}
