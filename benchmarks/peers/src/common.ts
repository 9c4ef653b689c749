import http from 'node:http';
import type { Socket } from 'node:net';

export const HOST = '127.0.0.1';
export const PROVIDER_PORT = 20000;

/** The event that every system receives. */
export interface BenchmarkEvent {
  eventId: number;
  key: number;
}

/** What NAME-peer.ts exports. */
export interface Peer {
  ingressPorts: number[];
  extraHeaders?: string;
  getEventPath(key: number): string;
  wrapEvent?(eventId: number, event: string): string;
  startDeployment(): Promise<void>;
  startWorkers(): void;
  getClusterStatus?(): string;
}

export function getRequiredSetting(name: string): string {
  const value = process.env[name];
  if (value === undefined) throw new Error(`environment variable ${name} is required`);
  return value;
}

/** Returns monotonic time in milliseconds, comparable across threads. */
export const getTime = () => Number(process.hrtime.bigint()) / 1e6;
export const getSetting = (name: string, defaultValue?: number): number => Number(process.env[name] ?? defaultValue);

const providerAgent = new http.Agent({ keepAlive: true, maxSockets: 256, maxFreeSockets: 256 });

/** POSTs one effect to the mock provider; rejects on any status other than 200. */
export function postEffect(eventId: number, key: number, counter: number): Promise<void> {
  const body = JSON.stringify({ eventId, key, counter });
  const headers = { 'idempotency-key': `effect-${eventId}`, 'content-length': body.length };
  return new Promise((resolve, reject) => {
    const options = {
      host: HOST,
      port: PROVIDER_PORT,
      method: 'POST',
      path: '/effects',
      agent: providerAgent,
      headers,
    };
    http
      .request(options, (response) => {
        response.resume();
        if (response.statusCode === 200) resolve();
        else reject(new Error(`provider returned status ${response.statusCode}`));
      })
      .on('error', reject)
      .end(body);
  });
}

/** Serves HTTP ingress on port; responds 202 after appendEvent(event) resolves, 503 if it rejects. */
export function serveIngress(port: number, appendEvent: (event: BenchmarkEvent) => Promise<unknown>): void {
  http
    .createServer({ keepAliveTimeout: 600_000 }, (request, response) => {
      let body = '';
      request
        .on('data', (chunk) => {
          body += chunk;
        })
        .on('end', async () => {
          let status = 202;
          try {
            await appendEvent(JSON.parse(body));
          } catch (error) {
            status = 503;
            console.error(String(error));
          }
          response.writeHead(status, { 'content-length': 0 }).end();
        });
    })
    .listen(port, HOST);
}

/** Calls onMessage(head, body) per HTTP/1.1 message on socket. Messages must use Content-Length. */
export function readHttpMessages(socket: Socket, onMessage: (head: string, body: string) => void): void {
  let buffer = '';
  socket.on('data', (chunk: Buffer) => {
    buffer += chunk.toString('latin1');
    for (;;) {
      const headEnd = buffer.indexOf('\r\n\r\n');
      if (headEnd < 0) return;
      const head = buffer.slice(0, headEnd);
      const messageEnd = headEnd + 4 + Number(/content-length: *(\d+)/i.exec(head)?.[1] ?? 0);
      if (buffer.length < messageEnd) return;
      const body = buffer.slice(headEnd + 4, messageEnd);
      buffer = buffer.slice(messageEnd);
      onMessage(head, body);
    }
  });
}
