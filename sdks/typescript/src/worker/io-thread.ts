/** The entry point of the I/O thread. The build bundles it into a string, which survives a user's bundler. */

import { createServer } from 'node:http';
import { Session } from 'node:inspector';
import { type MessagePort, parentPort, workerData } from 'node:worker_threads';
import { surety } from '../../generated/protocol.js';
import {
  createBatch,
  type IoThreadData,
  type IoThreadInput,
  type MainThreadInput,
  PROGRESS_INTERVAL_MS,
  SharedMemory,
  splitBatch,
} from './channel.ts';
import { writeFinalLog, writeLog } from './log.ts';
import { NodeConnections } from './node-connections.ts';
import { type Executor, Scheduler } from './scheduler.ts';

const TICK_MS = 100;
const DRAIN_GRACE_MS = 2000;
const FINAL_WRITE_TIMEOUT_MS = 1000;
/** The main thread returns results after each batch, so the nodes commit some while it runs the next. */
const MAX_BATCH_COUNT = 64;

const port = parentPort as MessagePort;
const data = workerData as IoThreadData;
const memory = new SharedMemory(data.memory);

function postMessage(message: MainThreadInput): void {
  port.postMessage(message, message.type === 'deliveries' ? [message.batch.buffer] : []);
}

/** Passes deliveries to the main thread in batches. */
class MainThreadExecutor implements Executor {
  #taskIds: number[] = [];
  #deliveries: Uint8Array[] = [];
  #arrivalTimesMs: number[] = [];

  offerDelivery(bytes: Uint8Array, arrivalMs: number): number {
    const taskId = memory.createOffer();
    if (taskId === 0) return 0;
    if (this.#taskIds.length === 0) queueMicrotask(() => this.#flushBatch());
    this.#taskIds.push(taskId);
    this.#deliveries.push(bytes);
    this.#arrivalTimesMs.push(arrivalMs);
    if (this.#taskIds.length === MAX_BATCH_COUNT) this.#flushBatch();
    return taskId;
  }

  revokeOffer(taskId: number): boolean {
    return memory.claimOffer(taskId);
  }

  #flushBatch(): void {
    if (this.#taskIds.length === 0) return;
    const batch = createBatch(this.#taskIds.splice(0), this.#deliveries.splice(0));
    postMessage({ type: 'deliveries', batch, arrivalTimesMs: this.#arrivalTimesMs.splice(0) });
  }
}

const hello = surety.WorkerHello.decode(data.hello);
const scheduler = new Scheduler(hello, new MainThreadExecutor());
const connections = new NodeConnections(data.endpoints, hello, scheduler, {
  handleAccepted: () => postMessage({ type: 'ready' }),
  handleFinished: (error) => postMessage({ type: 'finished', error }),
});
writeLog('INFO', `Started ${hello.workerId} with ${hello.processors.map((processor) => processor.id).join(', ')}`);

port.on('message', (message: IoThreadInput) => {
  if (message.type === 'results') {
    for (const [index, result] of splitBatch(message.batch).entries()) {
      scheduler.finishTask(message.batch.taskIds[index] as number, result);
    }
  } else {
    writeLog('INFO', 'Draining');
    scheduler.startDraining();
    connections.startDraining();
    setTimeout(() => postMessage({ type: 'finished', error: undefined }), data.eventTimeoutMs + DRAIN_GRACE_MS);
  }
  scheduler.startTasks();
});

let isLive = true;

/** Nothing else can stop a loop on the main thread. If its event is unknown, the nodes find it by isolation. */
function exitAfterStall(): void {
  const error = `a handler has blocked the event loop for longer than the event timeout of ${data.eventTimeoutMs} ms`;
  const exit = () => {
    if (!isLive) return;
    isLive = false;
    writeFinalLog(`Exiting, because ${error}`);
    process.kill(process.pid, 'SIGKILL');
    // Process 1 of a container ignores its own SIGKILL. The inspector interrupts JavaScript, but no native call.
    connections.closeSessions();
    const session = new Session();
    session.connectToMainThread();
    session.post('Runtime.evaluate', { expression: 'process.reallyExit(1)' });
  };
  scheduler.failTask(memory.getCallerId(), error, exit);
  setTimeout(exit, FINAL_WRITE_TIMEOUT_MS);
}

let lastProgress = 0;
// Unlike a clock, these ticks stop while the process is paused.
let stalledMs = 0;
const ticker = setInterval(() => {
  scheduler.declineExpiredTasks();
  scheduler.startTasks();
  const progress = memory.getProgress();
  stalledMs = progress === lastProgress ? stalledMs + TICK_MS : 0;
  lastProgress = progress;
  if (data.exitsOnStall && stalledMs > data.eventTimeoutMs + 2 * PROGRESS_INTERVAL_MS) {
    clearInterval(ticker);
    exitAfterStall();
  }
}, TICK_MS);

if (data.healthAddress) {
  createServer((request, response) => {
    const path = request.url?.split('?')[0];
    const liveStatus = isLive ? 200 : 503;
    const readyStatus = connections.isReady ? 200 : 503;
    response.writeHead(path === '/health/live' ? liveStatus : path === '/health/ready' ? readyStatus : 404).end();
  }).listen(data.healthAddress);
}
