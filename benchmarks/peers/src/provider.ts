// Mock provider. Runs in a worker thread and records arrivals in shared memory.
import net from 'node:net';
import { isMainThread, Worker, workerData } from 'node:worker_threads';
import { getTime, HOST, PROVIDER_PORT, readHttpMessages } from './common.ts';

export const MAX_EVENT_COUNT = 5_000_000;
const createSharedIntegers = (length: number) => new Int32Array(new SharedArrayBuffer(length * 4));

export function startProvider() {
  const state = {
    effectTimes: new Float64Array(new SharedArrayBuffer(MAX_EVENT_COUNT * 8)),
    effectCounters: createSharedIntegers(MAX_EVENT_COUNT),
    arrivalOrder: createSharedIntegers(MAX_EVENT_COUNT),
    effectCount: createSharedIntegers(1),
    requestCount: createSharedIntegers(1),
    duplicateCount: createSharedIntegers(1),
    rateLimit: createSharedIntegers(1), // Requests per second; 0 disables the limit.
  };
  new Worker(new URL(import.meta.url), { workerData: state });
  return state;
}

/** Surety's relay processor nests the same two fields under other names. */
function parseEffect(body: string): { eventId: number; counter: number } {
  const effect = JSON.parse(body);
  return effect.payload ? { eventId: Number(effect.payload.event_id), counter: effect.payload.event_count } : effect;
}

function serveProvider(state: ReturnType<typeof startProvider>): void {
  let tokenCount = 0;
  let refillTime = 0;
  // Token bucket whose capacity is one second of rateLimit.
  function acquireToken(time: number): boolean {
    const rateLimit = Atomics.load(state.rateLimit, 0);
    if (rateLimit === 0) return true;
    tokenCount = Math.min(rateLimit, tokenCount + ((time - refillTime) * rateLimit) / 1000);
    refillTime = time;
    if (tokenCount < 1) return false;
    tokenCount -= 1;
    return true;
  }
  net
    .createServer({ noDelay: true }, (socket) => {
      socket.on('error', () => socket.destroy());
      readHttpMessages(socket, (_head, body) => {
        const time = getTime();
        Atomics.add(state.requestCount, 0, 1);
        if (!acquireToken(time)) {
          socket.write('HTTP/1.1 429 Too Many Requests\r\ncontent-length: 0\r\n\r\n');
          return;
        }
        const { eventId, counter } = parseEffect(body);
        if (state.effectTimes[eventId] > 0) {
          Atomics.add(state.duplicateCount, 0, 1);
        } else {
          state.effectTimes[eventId] = time;
          state.effectCounters[eventId] = counter;
          state.arrivalOrder[state.effectCount[0]] = eventId;
          Atomics.add(state.effectCount, 0, 1);
        }
        socket.write('HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n');
      });
    })
    .listen({ port: PROVIDER_PORT, host: HOST, backlog: 4096 });
}

if (!isMainThread) serveProvider(workerData);
