/** Measures how far a server lags behind the requests that wait for it in the kernel. */
import { type AddressInfo, connect } from 'node:net';

export const PROBE_PATH = '/read-probe';
const PROBE_INTERVAL_MS = 5;

/**
 * Sends timestamped requests to its own server, each on a new connection. They wait in the same queues as any other
 * request, so the server reads a probe no earlier than the requests that were written before it.
 */
export class ReadProbe {
  /** The server has started to read every request that was written before this time. */
  readThroughMs = Date.now();

  startProbes(address: AddressInfo): void {
    const sentAtMs = Date.now();
    const socket = connect(address.port, address.address, () => {
      socket.write(`GET ${PROBE_PATH}/${sentAtMs} HTTP/1.1\r\nhost: probe\r\nconnection: close\r\n\r\n`);
    });
    socket
      .on('error', (error) => console.error(`the read probe failed: ${error}`))
      .on('close', () => setTimeout(() => this.startProbes(address), PROBE_INTERVAL_MS).unref())
      .resume()
      .unref();
  }

  /** Waits for the other sockets that became readable together with the probe. */
  recordProbe(sentAtMs: number): void {
    setImmediate(() => {
      this.readThroughMs = sentAtMs;
    });
  }
}
