/** Sends each request once, to a random node, and knows nothing of leaders. */
import http from 'node:http';
import https from 'node:https';
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { createSecureContext } from 'node:tls';
import type { StreamRecord } from './history.ts';

const REQUEST_TIMEOUT_MS = 10_000;
/** More connections would saturate this process with TLS handshakes after an outage. */
const MAX_REQUESTS_PER_NODE = 96;

/** `status` is 0 if there was no complete reply. */
export type Reply = { status: number; body: string };
export type Page = { records: StreamRecord[]; next_offset: number; end_offset: number };
export type State = { state: Partial<Record<string, number>> };
type NodeState = { url: string; requestCount: number };

export class Client {
  readonly #nodes: NodeState[];
  readonly #waiters: ((node: NodeState) => void)[] = [];
  readonly #token: string;
  readonly #transport: typeof http | typeof https;
  readonly #agent: http.Agent;

  constructor(nodeUrls: string[], token: string, certificateAuthority?: string) {
    this.#nodes = nodeUrls.map((url) => ({ url, requestCount: 0 }));
    this.#token = token;
    this.#transport = nodeUrls[0].startsWith('https:') ? https : http;
    const secureContext = createSecureContext({ ca: certificateAuthority });
    this.#agent = new this.#transport.Agent({ keepAlive: true, secureContext });
  }

  /** Resolves with the response's head. The exchange is cut after `REQUEST_TIMEOUT_MS`. */
  async openRequest(
    path: string,
    headers: http.OutgoingHttpHeaders,
    body?: string,
    method = body === undefined ? 'GET' : 'POST',
  ): Promise<http.IncomingMessage> {
    const node = await this.#acquireNode();
    const options = {
      method,
      headers: { authorization: `Bearer ${this.#token}`, ...headers },
      agent: this.#agent,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    };
    return new Promise((resolve, reject) => {
      this.#transport
        .request(node.url + path, options, resolve)
        .on('error', reject)
        .on('close', () => this.#releaseNode(node))
        .end(body);
    });
  }

  async #acquireNode(): Promise<NodeState> {
    const availableNodes = this.#nodes.filter((node) => node.requestCount < MAX_REQUESTS_PER_NODE);
    if (availableNodes.length === 0) return new Promise((resolve) => this.#waiters.push(resolve));
    const node = availableNodes[Math.floor(Math.random() * availableNodes.length)];
    node.requestCount++;
    return node;
  }

  #releaseNode(node: NodeState): void {
    const waiter = this.#waiters.shift();
    if (waiter) waiter(node);
    else node.requestCount--;
  }

  async sendRequest(
    path: string,
    body?: object,
    { token = this.#token, method }: { token?: string; method?: string } = {},
  ): Promise<Reply> {
    try {
      const headers = { authorization: `Bearer ${token}`, ...(body && { 'content-type': 'application/json' }) };
      const response = await this.openRequest(path, headers, body && JSON.stringify(body), method);
      return { status: response.statusCode ?? 0, body: await text(response) };
    } catch (error) {
      return { status: 0, body: String(error) };
    }
  }

  /** Repeats a GET of `path`, or a POST of `body`, until it gets status 200, for at most `timeoutMs`. */
  async getDocument<Document>(path: string, body?: object, timeoutMs = 120_000): Promise<Document> {
    const deadlineMs = performance.now() + timeoutMs;
    for (;;) {
      const reply = await this.sendRequest(path, body);
      if (reply.status === 200) return JSON.parse(reply.body);
      if (performance.now() > deadlineMs) throw new Error(`${path}: status ${reply.status}: ${reply.body}`);
      await sleep(500);
    }
  }
}

export function getStatePath(stream: string, processorId: string): string {
  return `${getStreamPath(stream)}/processors/${processorId}/state`;
}

export function getStreamPath(stream: string): string {
  return `/v1/streams/${encodeURIComponent(stream)}`;
}
