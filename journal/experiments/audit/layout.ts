/** Addresses, ports and cores. The addresses exist only inside the driver's namespaces. */
export const NODES = [0, 1, 2].map((index) => ({ id: `node-${index}`, address: `10.77.${index}.2` }));
export const CLIENT_ADDRESS = '10.77.8.2';
export const PROVIDER_ADDRESS = '10.77.9.2';
export const API_PORT = 12500;
export const PEER_PORT = 12520;
export const NODE_URLS = NODES.map(({ address }) => `https://${address}:${API_PORT}`);
export const PROVIDER_URL = `http://${PROVIDER_ADDRESS}:12600`;
export const BURST_PROVIDER_URL = `http://${PROVIDER_ADDRESS}:12601`;
export const CREDENTIAL_OPTIONS = '--token-file token --ca-file tls/ca.pem';
export const CLIENT_OPTIONS = `--nodes ${NODE_URLS} ${CREDENTIAL_OPTIONS}`;

const FIRST_CORE = Number(process.env.FIRST_CORE);
export const WORKER_CORES = [FIRST_CORE + 6, FIRST_CORE + 7];
export const AUDIT_CORES = [FIRST_CORE + 8, FIRST_CORE + 9];

export function getNodeCores(index: number): number[] {
  return [FIRST_CORE + 2 * index, FIRST_CORE + 2 * index + 1];
}
