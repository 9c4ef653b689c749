import fs from 'node:fs';
import { getRequiredSetting, getSetting, HOST, PROVIDER_PORT } from './common.ts';
import { DATA_DIRECTORY, startProcess, waitUntil } from './processes.ts';

const SURETY_HOME = getRequiredSetting('SURETY_HOME');
const TOKEN = 'a-token-for-the-comparison-on-loopback';
const TOKEN_FILE = `${DATA_DIRECTORY}/token`;
const CONFIGURATION_FILE = `${DATA_DIRECTORY}/providers.yaml`;
const CONFIGURATION = `
providers:
  effects:
    connector: http
    success: {statuses: [200]}
    url: http://${HOST}:${PROVIDER_PORT}/effects
    call_timeout: 2s
    contract:
      key_retention: 24h
`;

export const ingressPorts = [20210, 20211, 20212];
export const extraHeaders = `authorization: Bearer ${TOKEN}\r\n`;
export const getEventPath = (key: number): string => `/v1/streams/${key}/events`;

/** The peers' event, as the payload of one effect. The relay processor adds the counter. */
export const wrapEvent = (eventId: number, event: string): string =>
  `{"id":"${eventId}","type":"effect.requested","data":{"effects":[{"provider":"effects","target":"t","payload":${event}}]}}`;

export function startWorkers(): void {
  const urls = ingressPorts.map((port) => `http://${HOST}:${port}`).join();
  for (let index = 0; index < getSetting('WORKER_COUNT', 2); index++) {
    startProcess('worker', `worker${index}`, [
      `${SURETY_HOME}/bin/surety`,
      'worker',
      `--nodes=${urls}`,
      `--token-file=${TOKEN_FILE}`,
      `--processors=${SURETY_HOME}/examples/surety-examples.jar`,
    ]);
  }
}

export async function startDeployment(): Promise<void> {
  fs.writeFileSync(TOKEN_FILE, TOKEN, { mode: 0o600 });
  fs.writeFileSync(CONFIGURATION_FILE, CONFIGURATION);
  const peers = ingressPorts.map((port, index) => `node${index}=${HOST}:${port + 10}`).join();
  for (const [index, port] of ingressPorts.entries()) {
    startProcess('server', `node${index}`, [
      `${SURETY_HOME}/bin/surety`,
      'node',
      `--id=node${index}`,
      `--data=${DATA_DIRECTORY}/node${index}`,
      `--listen=${HOST}:${port}`,
      `--peers=${peers}`,
      `--token-file=${TOKEN_FILE}`,
      `--config=${CONFIGURATION_FILE}`,
    ]);
  }
  for (const port of ingressPorts) {
    const isReady = () =>
      fetch(`http://${HOST}:${port}/health/ready`).then(
        (response) => response.ok,
        () => false,
      );
    if (!(await waitUntil(isReady, 30_000))) throw new Error(`the node on port ${port} is not ready after 30 s`);
  }
  startWorkers();
}
