/** Six providers of the `http` connector's protocol. Each gives what its contract states and nothing more. */
import { createServer, type IncomingMessage, type Server } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import type { ProviderBody, ProviderDecision, ProviderEntry } from './history.ts';
import { PROBE_PATH, ReadProbe } from './read-probe.ts';

export const RATE_LIMIT_PER_SECOND = 200;
export const KEY_ONLY_PROVIDER = 'reviews';
/** Has no keys, so a wrong resend is a duplicate effect. */
export const BURST_PROVIDER = 'webhooks';
const CALL_TIMEOUT_MS = 2000;
const REQUEST_LIFETIME_MS = 5000;
/** No run may pause a node for this long. The default of 10 minutes would outlast a run. */
const MAX_SENDER_PAUSE = '45s';
/** Ends a bare rejection that no later success confirms. The default of 24 hours would outlast a run. */
const REFUSAL_TIMEOUT = '60s';
/** A provider refuses every send at these times after its first one, as it would while a signing secret is wrong. */
const REFUSAL_PERIOD = { startMs: 15_000, durationMs: 6000, intervalMs: 300_000 };
const AMBIGUOUS_SHARE = 0.01;

type Contract = {
  hasKeys?: boolean;
  hasAbort?: boolean;
  hasLifetime?: boolean;
  enforcesDeadline?: boolean;
  isAsynchronous?: boolean;
  /** No rate limit and no added latency. Its URL is under `burstBaseUrl`, so that it delays no other provider. */
  isUnlimited?: boolean;
  lookupLagMs?: number;
};

const CONTRACTS: Record<string, Contract> = {
  payments: { hasKeys: true, hasAbort: true, lookupLagMs: 0 },
  sandboxes: { hasKeys: true, hasLifetime: true, isAsynchronous: true, lookupLagMs: 100 },
  [KEY_ONLY_PROVIDER]: { hasKeys: true },
  chat: { hasLifetime: true, enforcesDeadline: true, lookupLagMs: 500 },
  mail: { hasLifetime: true, lookupLagMs: 500 },
  [BURST_PROVIDER]: { hasLifetime: true, isUnlimited: true, lookupLagMs: 500 },
};

export function hasRateLimit(provider: string): boolean {
  return !CONTRACTS[provider]?.isUnlimited;
}

/** Returns the nodes' `--config` file. JSON is a subset of YAML. */
export function formatConfiguration(baseUrl: string, burstBaseUrl = baseUrl): string {
  const providers = Object.entries(CONTRACTS).map(([name, contract]) => [
    name,
    {
      connector: 'http',
      success: 'protocol',
      url: `${contract.isUnlimited ? burstBaseUrl : baseUrl}/${name}`,
      rate_limit: contract.isUnlimited ? undefined : `${RATE_LIMIT_PER_SECOND}/s`,
      call_timeout: `${CALL_TIMEOUT_MS}ms`,
      max_sender_pause: MAX_SENDER_PAUSE,
      refusal_timeout: REFUSAL_TIMEOUT,
      contract: {
        key_retention: contract.hasKeys && '24h',
        abort: contract.hasAbort,
        request_lifetime: contract.hasLifetime && `${REQUEST_LIFETIME_MS}ms`,
        enforces_deadline: contract.enforcesDeadline,
        lookup_lag: contract.lookupLagMs === undefined ? undefined : `${contract.lookupLagMs}ms`,
        lookup_retention: contract.lookupLagMs === undefined ? undefined : '30d',
      },
    },
  ]);
  return JSON.stringify({ providers: Object.fromEntries(providers) }, null, 2);
}

type KeyState = { state: 'pending' | 'applied' | 'declined' | 'aborted'; result?: { receipt: number } };
type Timing = { earliestTimeMs: number; plannedDelayMs: number };
type Reply = { status: number; body: object };
const SEND_STATUSES = { pending: 202, applied: 200, declined: 402, aborted: 410 };

class Provider {
  readonly #name: string;
  readonly #contract: Contract;
  readonly #log: (entry: ProviderEntry) => void;
  readonly #states = new Map<string, KeyState>();
  readonly #lookupStates = new Map<string, { state: KeyState; visibleAtMs: number }[]>();
  #nextReceipt = 0;
  #firstSendAtMs: number | undefined;
  #tokenCount = RATE_LIMIT_PER_SECOND;
  #refilledAtMs = performance.now();

  constructor(name: string, contract: Contract, log: (entry: ProviderEntry) => void) {
    this.#name = name;
    this.#contract = contract;
    this.#log = log;
  }

  /** Returns null for a request that gets no reply. */
  async handleRequest(
    request: IncomingMessage,
    pathKey: string | undefined,
    earliestTimeMs: number,
  ): Promise<Reply | null> {
    const bodyText = await text(request);
    const key = pathKey ?? JSON.parse(String(request.headers['idempotency-key']));
    const method = pathKey === undefined ? 'send' : request.method === 'GET' ? 'lookup' : 'abort';
    const sender = request.socket.remoteAddress;
    this.#log({ kind: 'request', provider: this.#name, method, key, sender, timeMs: Date.now(), earliestTimeMs });
    const isLimited = !this.#contract.isUnlimited;
    if (isLimited && !this.#takeToken()) return { status: 429, body: {} };
    let plannedDelayMs = 0;
    const delay = (delayMs: number) => {
      plannedDelayMs += delayMs;
      return sleep(delayMs);
    };
    const execute = () => {
      if (method === 'lookup') return this.#lookUp(key);
      if (method === 'abort') return this.#abort(key);
      const notAfterMs = Number(request.headers['surety-not-after']);
      return this.#send(key, JSON.parse(bodyText), notAfterMs, { earliestTimeMs, plannedDelayMs });
    };
    if (isLimited) await delay(Math.random() * 20);
    if (Math.random() >= AMBIGUOUS_SHARE) return execute();
    const fault = ['drop', 'lose_reply', 'fail_after_effect', 'apply_late'][Math.floor(Math.random() * 4)];
    // A provider without a request lifetime may apply a request long after the next attempt.
    const maxDelayMs = this.#contract.hasLifetime ? REQUEST_LIFETIME_MS - 500 : 15_000;
    if (fault === 'apply_late') await delay(CALL_TIMEOUT_MS + Math.random() * (maxDelayMs - CALL_TIMEOUT_MS));
    if (fault !== 'drop') execute();
    return fault === 'fail_after_effect' ? { status: 500, body: {} } : null;
  }

  #takeToken(): boolean {
    const nowMs = performance.now();
    const refill = ((nowMs - this.#refilledAtMs) * RATE_LIMIT_PER_SECOND) / 1000;
    this.#tokenCount = Math.min(RATE_LIMIT_PER_SECOND, this.#tokenCount + refill);
    this.#refilledAtMs = nowMs;
    if (this.#tokenCount < 1) return false;
    this.#tokenCount--;
    return true;
  }

  #isRefusing(): boolean {
    this.#firstSendAtMs ??= performance.now();
    const elapsedMs = performance.now() - this.#firstSendAtMs - REFUSAL_PERIOD.startMs;
    return elapsedMs >= 0 && elapsedMs % REFUSAL_PERIOD.intervalMs < REFUSAL_PERIOD.durationMs;
  }

  #send(key: string, body: ProviderBody, notAfterMs: number, timing: Timing): Reply {
    if (this.#isRefusing()) {
      this.#logDecision('refused', key, body);
      return { status: 400, body: { message: 'the signature is wrong' } };
    }
    let state = this.#contract.hasKeys ? this.#states.get(key) : undefined;
    if (state) return { status: SEND_STATUSES[state.state], body: state };
    if (this.#contract.enforcesDeadline && Date.now() > notAfterMs) return { status: 408, body: {} };
    const refusal = body.payload.payload.refusal;
    if (refusal === 'invalid' || refusal === 'bare_rejection') {
      this.#logDecision('invalid', key, body);
      const state = refusal === 'invalid' ? refusal : undefined;
      return { status: 422, body: { state, message: 'the payload asks for a rejection' } };
    }
    const decide = () => {
      const decision = refusal ?? 'applied';
      if (this.#contract.hasLifetime) this.#logIfLate(key, timing);
      return this.#setState(key, { state: decision, result: { receipt: this.#logDecision(decision, key, body) } });
    };
    if (this.#contract.isAsynchronous) {
      state = this.#setState(key, { state: 'pending' });
      setTimeout(decide, Math.random() * 200);
    } else {
      state = decide();
    }
    return { status: SEND_STATUSES[state.state], body: state };
  }

  #lookUp(key: string): Reply {
    if (this.#contract.lookupLagMs === undefined) return { status: 404, body: {} };
    const visible = this.#lookupStates.get(key)?.findLast(({ visibleAtMs }) => visibleAtMs <= performance.now());
    return { status: 200, body: { state: 'absent', ...visible?.state, now_ms: Date.now() } };
  }

  #abort(key: string): Reply {
    if (!this.#contract.hasAbort) return { status: 404, body: {} };
    return { status: 200, body: this.#states.get(key) ?? this.#setState(key, { state: 'aborted' }) };
  }

  #setState(key: string, state: KeyState): KeyState {
    this.#states.set(key, state);
    // Not a timer, which a stall would delay beyond the lag.
    const visibleAtMs = performance.now() + (this.#contract.lookupLagMs ?? 0) * 0.8;
    this.#lookupStates.set(key, [...(this.#lookupStates.get(key) ?? []), { state, visibleAtMs }]);
    return state;
  }

  /** Every planned delay is within the contract, so only a stall can exceed the request lifetime. */
  #logIfLate(key: string, timing: Timing): void {
    const elapsedMs = Date.now() - timing.earliestTimeMs;
    if (elapsedMs <= REQUEST_LIFETIME_MS) return;
    const stallMs = Math.round(elapsedMs - timing.plannedDelayMs);
    this.#log({ kind: 'stall', provider: this.#name, key, elapsedMs, stallMs, timeMs: Date.now() });
  }

  #logDecision(kind: ProviderDecision['kind'], key: string, body: ProviderBody): number {
    const receipt = this.#nextReceipt++;
    this.#log({ kind, provider: this.#name, key, body, receipt, timeMs: Date.now() });
    return receipt;
  }
}

export function createProviderServer(log: (entry: ProviderEntry) => void): Server {
  const providers = new Map(
    Object.entries(CONTRACTS).map(([name, contract]) => [name, new Provider(name, contract, log)]),
  );
  const probe = new ReadProbe();
  const server = createServer(async (request, response) => {
    const [, name, pathKey] = String(request.url).split('/').map(decodeURIComponent);
    if (`/${name}` === PROBE_PATH) probe.recordProbe(Number(pathKey));
    const provider = providers.get(name);
    try {
      const reply = provider
        ? await provider.handleRequest(request, pathKey, probe.readThroughMs)
        : { status: 404, body: {} };
      if (reply)
        response.writeHead(reply.status, { 'content-type': 'application/json' }).end(JSON.stringify(reply.body));
    } catch (error) {
      console.error(`${request.method} ${request.url} failed: ${error}`);
      response.destroy();
    }
  });
  return server.on('listening', () => probe.startProbes(server.address() as AddressInfo));
}
