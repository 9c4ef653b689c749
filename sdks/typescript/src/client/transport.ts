import http, { type IncomingMessage } from 'node:http';
import https from 'node:https';
import { setTimeout as sleep } from 'node:timers/promises';
import { computeCrc32c } from '../crc32c.ts';
import { type Endpoints, reloadToken } from '../endpoints.ts';
import { parseJson } from '../json.ts';
import { createStatusError, RetryState, SuretyError } from './errors.ts';

/** A node that has failed is tried last for this long, plus three times as long as its failure took. */
const AVOIDANCE_MS = 2000;

export interface Request {
  method: 'GET' | 'POST';
  /** Percent-encoded. */
  path: string;
  query?: Record<string, string | number | undefined>;
  headers?: Record<string, string>;
  body?: string;
  /** How long a node may be silent on purpose, beyond the request timeout. */
  extraTimeoutMs?: number;
  signal?: AbortSignal | undefined;
}

interface Node {
  url: URL;
  avoidUntilMs: number;
}

/** Sends requests to the given nodes in turn. Any node serves any stream. */
export class Transport {
  readonly retryTimeoutMs: number;
  readonly #requestTimeoutMs: number;
  readonly #endpoints: Endpoints;
  readonly #nodes: Node[];
  readonly #httpAgent: http.Agent;
  readonly #httpsAgent: https.Agent;
  #nextIndex: number;
  #isClosed = false;

  constructor(endpoints: Endpoints, requestTimeoutMs: number, retryTimeoutMs: number) {
    this.retryTimeoutMs = retryTimeoutMs;
    this.#requestTimeoutMs = requestTimeoutMs;
    this.#endpoints = endpoints;
    this.#nodes = endpoints.urls.map((url) => ({ url: new URL(url), avoidUntilMs: 0 }));
    this.#nextIndex = Math.floor(Math.random() * this.#nodes.length);
    const options = { keepAlive: true };
    this.#httpAgent = new http.Agent(options);
    this.#httpsAgent = new https.Agent({ ...options, ca: endpoints.caCertificates });
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /** Fails the requests that are in flight. */
  close(): void {
    this.#isClosed = true;
    this.#httpAgent.destroy();
    this.#httpsAgent.destroy();
  }

  /** Repeats `request` until the retry timeout. */
  requestJson<T>(request: Request): Promise<T> {
    return this.#retryAttempts(request, () => this.attemptJson<T>(request));
  }

  /** Repeats `request` until it has a successful response, whose body the caller reads. */
  openResponse(request: Request): Promise<IncomingMessage> {
    return this.#retryAttempts(request, () => this.#attemptRequest(request, async (response) => response));
  }

  /** Sends `request` once. Throws only a `SuretyError`, or the reason of its signal. */
  attemptJson<T>(request: Request): Promise<T> {
    return this.#attemptRequest(request, async (response) => parseJson(await readText(response)) as T);
  }

  async #retryAttempts<T>(request: Request, attempt: () => Promise<T>): Promise<T> {
    const retries = new RetryState(this.retryTimeoutMs);
    for (;;) {
      try {
        return await attempt();
      } catch (error) {
        if (!(error instanceof SuretyError)) throw error;
        const delayMs = retries.recordFailure(error);
        if (delayMs === undefined) throw retries.createFinalError(error);
        await sleep(delayMs, undefined, { signal: request.signal });
      }
    }
  }

  async #attemptRequest<T>(request: Request, readBody: (response: IncomingMessage) => Promise<T>): Promise<T> {
    if (this.#isClosed) throw new SuretyError('the client is closed', { status: 0, mayHaveTakenEffect: false });
    const node = this.#selectNode();
    const { token } = this.#endpoints;
    const startMs = performance.now();
    let failure: SuretyError;
    try {
      const response = await this.#sendRequest(node.url, request, token);
      if (response.statusCode === 200) return await readBody(response);
      failure = await readFailure(node.url, response);
    } catch (cause) {
      request.signal?.throwIfAborted();
      failure = createConnectionError(node.url, cause as NodeJS.ErrnoException);
    }
    if (failure.status === 401 || failure.status === 403) {
      reloadToken(this.#endpoints);
      if (this.#endpoints.token !== token) return this.#attemptRequest(request, readBody);
    }
    const nowMs = performance.now();
    if (failure.isRetryable) node.avoidUntilMs = nowMs + AVOIDANCE_MS + 3 * (nowMs - startMs);
    throw failure;
  }

  #selectNode(): Node {
    const nowMs = performance.now();
    const healthyNodes = this.#nodes.filter((node) => node.avoidUntilMs <= nowMs);
    const nodes = healthyNodes.length > 0 ? healthyNodes : this.#nodes;
    return nodes[this.#nextIndex++ % nodes.length] as Node;
  }

  #sendRequest(url: URL, request: Request, token: string): Promise<IncomingMessage> {
    const target = request.path + formatQuery(request.query ?? {});
    const body = request.body === undefined ? undefined : Buffer.from(request.body);
    const usesTls = url.protocol === 'https:';
    const headers: Record<string, string> = { ...request.headers, authorization: `Bearer ${token}` };
    if (body) headers['content-type'] = 'application/json';
    if (body && !usesTls) {
      const checksum = computeCrc32c(body, computeCrc32c(Buffer.from(decodeURIComponent(target))));
      headers['surety-checksum'] = checksum.toString(16).padStart(8, '0');
    }
    const timeout = this.#requestTimeoutMs + (request.extraTimeoutMs ?? 0);
    return new Promise((resolve, reject) => {
      const outgoing = (usesTls ? https : http).request(url, {
        method: request.method,
        // Unlike a URL, this keeps the stream names "." and "..".
        path: url.pathname.replace(/\/$/, '') + target,
        agent: usesTls ? this.#httpsAgent : this.#httpAgent,
        headers,
        timeout,
        signal: request.signal,
      });
      outgoing.on('timeout', () => outgoing.destroy(new Error(`no byte has arrived for ${timeout} ms`)));
      outgoing.on('response', resolve).on('error', reject).end(body);
    });
  }
}

function formatQuery(query: NonNullable<Request['query']>): string {
  const pairs = Object.entries(query).flatMap(([name, value]) =>
    value === undefined ? [] : `${name}=${encodeURIComponent(value)}`,
  );
  return pairs.length === 0 ? '' : `?${pairs.join('&')}`;
}

async function readText(response: IncomingMessage): Promise<string> {
  const chunks: Buffer[] = [];
  for await (const chunk of response) chunks.push(chunk);
  return Buffer.concat(chunks).toString();
}

async function readFailure(url: URL, response: IncomingMessage): Promise<SuretyError> {
  const status = response.statusCode as number;
  const text = await readText(response);
  const isFromNode = response.headers['content-type']?.startsWith('application/problem+json') ?? false;
  const detail = (isFromNode && JSON.parse(text).detail) || `${url.origin}: HTTP status ${status}`;
  return createStatusError(status, detail, Number(response.headers['retry-after']), isFromNode);
}

function createConnectionError(url: URL, cause: NodeJS.ErrnoException): SuretyError {
  const isUnsent = cause.code === 'ECONNREFUSED' || cause.code === 'ENOTFOUND';
  return new SuretyError(`${url.origin}: ${cause.message || cause.code}`, {
    status: 0,
    mayHaveTakenEffect: !isUnsent,
    isRetryable: true,
    cause,
  });
}
