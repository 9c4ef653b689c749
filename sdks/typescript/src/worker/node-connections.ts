import http, { type IncomingMessage } from 'node:http';
import https from 'node:https';
import type { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import type { surety } from '../../generated/protocol.js';
import { type Endpoints, isNodeUrl, normalizeUrl, reloadToken } from '../endpoints.ts';
import { writeLog } from './log.ts';
import { NodeSession } from './node-session.ts';
import type { Scheduler } from './scheduler.ts';

const DIAL_TIMEOUT_MS = 3000;
const REDIAL_DELAY_MS = 50;
const UPGRADE_DELAY_MS = 200;
const UNAUTHORIZED_DELAY_MS = 1000;

export interface ConnectionListener {
  handleAccepted(): void;
  /** @param error undefined after a drain */
  handleFinished(error: string | undefined): void;
}

/** Keeps one connection to each node. */
export class NodeConnections {
  readonly #endpoints: Endpoints;
  readonly #hello: surety.WorkerHello;
  readonly #scheduler: Scheduler;
  readonly #listener: ConnectionListener;
  /** By node id. */
  readonly #sessions = new Map<string, NodeSession>();
  readonly #dialedUrls = new Set<string>();
  readonly #unauthorizedUrls = new Set<string>();
  /** By URL, its last logged problem. */
  readonly #problems = new Map<string, string>();
  #targetUrls: Set<string>;
  #wasAccepted = false;
  #isDraining = false;

  constructor(endpoints: Endpoints, hello: surety.WorkerHello, scheduler: Scheduler, listener: ConnectionListener) {
    this.#endpoints = endpoints;
    this.#hello = hello;
    this.#scheduler = scheduler;
    this.#listener = listener;
    this.#targetUrls = new Set(endpoints.urls);
    this.#startDialers();
  }

  get isReady(): boolean {
    return !this.#isDraining && [...this.#sessions.values()].some((session) => session.isAccepted);
  }

  startDraining(): void {
    this.#isDraining = true;
    for (const session of this.#sessions.values()) session.sendMessage({ draining: true });
    this.#finishDraining();
  }

  /** Ends the connections without a drain, and dials no others. */
  closeSessions(): void {
    this.#isDraining = true;
    for (const session of this.#sessions.values()) session.close();
  }

  #finishDraining(): void {
    if (this.#isDraining && this.#sessions.size === 0) this.#listener.handleFinished(undefined);
  }

  #startDialers(): void {
    for (const url of this.#targetUrls) if (!this.#dialedUrls.has(url)) void this.#runDialer(url);
  }

  async #runDialer(url: string): Promise<void> {
    this.#dialedUrls.add(url);
    while (this.#targetUrls.has(url) && !this.#isDraining) await sleep(await this.#connectOnce(url));
    this.#dialedUrls.delete(url);
    this.#problems.delete(url);
  }

  /** Returns when the connection has failed or ended, with the delay before the next one. */
  async #connectOnce(url: string): Promise<number> {
    reloadToken(this.#endpoints);
    const reply = await requestUpgrade(url, this.#endpoints);
    if (reply instanceof Error) {
      this.#logProblem(url, reply.message || String((reply as NodeJS.ErrnoException).code));
      return REDIAL_DELAY_MS;
    }
    const { statusCode, headers, socket } = reply;
    const nodeId = String(headers['surety-node-id']);
    const hasFeatures = Number(headers['surety-feature-version']) >= this.#hello.featureVersion;
    const existing = this.#sessions.get(nodeId);
    if (statusCode === 401 || statusCode === 403) this.#unauthorizedUrls.add(url);
    else this.#unauthorizedUrls.delete(url);
    if (statusCode === 101 && hasFeatures && !existing && !this.#isDraining) {
      await this.#runSession(url, nodeId, socket);
      return REDIAL_DELAY_MS;
    }
    socket.destroy();
    if (statusCode !== 101) return this.#handleStatus(url, statusCode);
    if (!hasFeatures) {
      this.#logProblem(url, `its cluster has not reached feature version ${this.#hello.featureVersion}`);
      return UPGRADE_DELAY_MS;
    }
    await existing?.closed;
    return REDIAL_DELAY_MS;
  }

  #handleStatus(url: string, status: number | undefined): number {
    this.#logProblem(url, `it answers with status ${status}`);
    if (!this.#unauthorizedUrls.has(url)) return REDIAL_DELAY_MS;
    if (!this.#wasAccepted && this.#endpoints.urls.every((given) => this.#unauthorizedUrls.has(given))) {
      this.#listener.handleFinished(`Every node refuses the token with status ${status}. It needs the scope worker`);
    }
    return UNAUTHORIZED_DELAY_MS;
  }

  async #runSession(url: string, nodeId: string, socket: Socket): Promise<void> {
    const session = new NodeSession(socket, !url.startsWith('https:'), (message, encodedDeliveries) => {
      for (const [index, delivery] of message.deliveries.entries()) {
        this.#scheduler.addDelivery(session, delivery as surety.Delivery, encodedDeliveries[index] as Uint8Array);
      }
      this.#scheduler.startTasks();
      this.#handleNotices(session, url, nodeId, message);
    });
    this.#sessions.set(nodeId, session);
    session.sendMessage({ hello: this.#hello });
    const reason = await session.closed;
    this.#sessions.delete(nodeId);
    this.#scheduler.declineExpiredTasks();
    this.#scheduler.startTasks();
    if (!this.#isDraining) this.#logProblem(url, reason);
    this.#finishDraining();
  }

  #handleNotices(session: NodeSession, url: string, nodeId: string, message: surety.NodeMessage): void {
    if (message.refusal) this.#listener.handleFinished(`${nodeId} refuses this worker: ${message.refusal}`);
    if (message.standbyReason) writeLog('WARN', `On standby at ${nodeId}: ${message.standbyReason}`);
    if (message.standbyReason === '') writeLog('INFO', `No longer on standby at ${nodeId}`);
    if (message.accepted) {
      session.isAccepted = this.#wasAccepted = true;
      this.#problems.delete(url);
      writeLog('INFO', `Connected to ${nodeId} at ${url}`);
      this.#listener.handleAccepted();
    }
    const nodeUrls = Object.values(message.nodeUrls);
    if (nodeUrls.length > 0) {
      const usableUrls = nodeUrls.filter((it) => isNodeUrl(it) && (it.startsWith('https:') || url.startsWith('http:')));
      this.#targetUrls = new Set([...this.#endpoints.urls, ...usableUrls.map(normalizeUrl)]);
      this.#startDialers();
    }
  }

  #logProblem(url: string, problem: string): void {
    if (this.#problems.get(url) !== problem) writeLog('WARN', `No connection to ${url}: ${problem}`);
    this.#problems.set(url, problem);
  }
}

/** The caller owns the socket of the response, whatever its status is. */
function requestUpgrade(url: string, { token, caCertificates }: Endpoints): Promise<IncomingMessage | Error> {
  return new Promise((resolve) => {
    const request = (url.startsWith('https:') ? https : http).get(`${url}/v1/worker`, {
      agent: false,
      ca: caCertificates,
      headers: { authorization: `Bearer ${token}`, connection: 'Upgrade', upgrade: 'surety-worker' },
    });
    const timer = setTimeout(() => request.destroy(new Error(`no response in ${DIAL_TIMEOUT_MS} ms`)), DIAL_TIMEOUT_MS);
    const finish = (reply: IncomingMessage | Error) => {
      clearTimeout(timer);
      resolve(reply);
    };
    request.on('error', finish);
    request.on('response', finish);
    request.on('upgrade', (response, socket, head) => {
      socket.unshift(head);
      finish(response);
    });
  });
}
