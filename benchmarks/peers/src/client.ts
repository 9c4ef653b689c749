import net from 'node:net';
import { getTime, HOST, type Peer, readHttpMessages } from './common.ts';

const EVENT_SIZE = 256;
const RETRY_DELAY_MS = 20;

interface Request {
  eventId: number;
  key: number;
  attempt: number;
}
interface Connection extends net.Socket {
  request?: Request | null;
}
interface Endpoint {
  port: number;
  sockets: Set<Connection>;
  idleSockets: Connection[];
  queue: Request[];
  queueIndex: number;
}

/** HTTP/1.1 keep-alive client. Retries a failed request on the next port with the same idempotency key. */
export class EventClient {
  retryCount = 0;
  #closed = false;

  readonly peer: Peer;
  readonly maxConnectionsPerPort: number;
  readonly onAck: (eventId: number, time: number) => void;
  readonly endpoints: Endpoint[];

  constructor(peer: Peer, maxConnectionsPerPort: number, onAck: (eventId: number, time: number) => void) {
    this.peer = peer;
    this.maxConnectionsPerPort = maxConnectionsPerPort;
    this.onAck = onAck;
    this.endpoints = peer.ingressPorts.map((port) => ({
      port,
      sockets: new Set(),
      idleSockets: [],
      queue: [],
      queueIndex: 0,
    }));
  }

  sendEvent(eventId: number, key: number, attempt = 0): void {
    const endpoint = this.endpoints[(eventId + attempt) % this.endpoints.length];
    endpoint.queue.push({ eventId, key, attempt });
    this.#dispatchRequests(endpoint);
  }

  close() {
    this.#closed = true;
    for (const endpoint of this.endpoints) for (const socket of endpoint.sockets) socket.destroy();
  }

  #dispatchRequests(endpoint: Endpoint): void {
    while (!this.#closed && endpoint.queueIndex < endpoint.queue.length) {
      let socket = endpoint.idleSockets.pop();
      if (socket?.destroyed) continue;
      if (!socket && endpoint.sockets.size >= this.maxConnectionsPerPort) return;
      socket ??= this.#openConnection(endpoint);
      socket.request = endpoint.queue[endpoint.queueIndex++];
      if (endpoint.queueIndex === endpoint.queue.length) endpoint.queueIndex = endpoint.queue.length = 0;
      const { eventId, key } = socket.request;
      const event = `${`{"eventId":${eventId},"key":${key},"payload":"`.padEnd(EVENT_SIZE - 2, 'x')}"}`;
      const body = this.peer.wrapEvent?.(eventId, event) ?? event;
      socket.write(
        `POST ${this.peer.getEventPath(key)} HTTP/1.1\r\nhost: ${HOST}\r\ncontent-type: application/json\r\n` +
          `${this.peer.extraHeaders ?? ''}idempotency-key: event-${eventId}\r\ncontent-length: ${body.length}\r\n\r\n${body}`,
      );
    }
  }

  #retryRequest({ eventId, key, attempt }: Request): void {
    if (this.#closed) return;
    this.retryCount++;
    setTimeout(() => this.sendEvent(eventId, key, attempt + 1), attempt === 0 ? 0 : RETRY_DELAY_MS);
  }

  #openConnection(endpoint: Endpoint): Connection {
    const socket: Connection = net.connect({ host: HOST, port: endpoint.port, noDelay: true });
    endpoint.sockets.add(socket);
    readHttpMessages(socket, (head) => {
      const { request } = socket;
      if (!request) throw new Error(`response without a request: ${head}`);
      socket.request = null;
      if (head.startsWith('HTTP/1.1 2')) this.onAck(request.eventId, getTime());
      else this.#retryRequest(request);
      endpoint.idleSockets.push(socket);
      this.#dispatchRequests(endpoint);
    });
    socket
      .on('error', () => socket.destroy())
      .on('close', () => {
        endpoint.sockets.delete(socket);
        if (socket.request) this.#retryRequest(socket.request);
        this.#dispatchRequests(endpoint);
      });
    return socket;
  }
}
