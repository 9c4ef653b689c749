import { surety } from '../../generated/protocol.js';
import { formatHostId } from '../host/host-state.ts';
import { getMonotonicMs } from './channel.ts';

const { ISOLATION_UNSPECIFIED, ISOLATION_EXCLUSIVE } = surety.Isolation;

/** The connection that a delivery came from. Each callback runs once, also if the write fails. */
export interface ResultSink {
  readonly isOpen: boolean;
  sendStarted(started: surety.DeliveryStarted.$Properties, onWritten: () => void): void;
  sendResult(result: Uint8Array, onWritten?: () => void): void;
}

/** The main thread. */
export interface Executor {
  /** Returns the id of the offer, or 0 if it cannot take another. */
  offerDelivery(bytes: Uint8Array, arrivalMs: number): number;
  /** Returns false if the delivery has started. */
  revokeOffer(taskId: number): boolean;
}

/** The deliveries of one processor. */
interface Pool {
  freeCount: number;
  foreground: Set<Task>;
  background: Set<Task>;
}

interface Task {
  sink: ResultSink;
  bytes: Uint8Array | undefined;
  partition: number;
  epoch: surety.Delivery['epoch'];
  hostId: string;
  isolation: surety.Isolation;
  pool: Pool;
  /** Where it waits once its host is free. */
  queue: Set<Task>;
  arrivalMs: number;
  startDeadlineMs: number;
  phase: 'waiting_for_host' | 'queued' | 'admitted';
  /** Of its offer. 0 before that. */
  id: number;
}

/** Decides when each delivery starts, by the sections Queueing, Isolation and Draining of the worker protocol. */
export class Scheduler {
  readonly #executor: Executor;
  readonly #pools = new Map<string, Pool>();
  readonly #tasks = new Set<Task>();
  readonly #offeredTasks = new Map<number, Task>();
  /** By host id, its tasks. All but the first wait for the host. */
  readonly #hostTasks = new Map<string, Task[]>();
  readonly #isolatedQueue = new Set<Task>();
  /** From its `started` until its result is written. */
  #isolatedTask: Task | undefined;
  #admittedCount = 0;
  #isDraining = false;

  constructor(hello: surety.WorkerHello, executor: Executor) {
    this.#executor = executor;
    for (const { id = '' } of hello.processors) {
      const freeCount = Object.hasOwn(hello.maxConcurrency, id) ? (hello.maxConcurrency[id] as number) : Infinity;
      this.#pools.set(id, { freeCount, foreground: new Set(), background: new Set() });
    }
  }

  /** `startTasks` has to follow this and each other change. */
  addDelivery(sink: ResultSink, delivery: surety.Delivery, bytes: Uint8Array): void {
    const pool = this.#pools.get(delivery.processorId);
    if (!pool) throw new Error(`processor_id: this worker has no processor "${delivery.processorId}"`);
    const { partition, epoch, isolation, startTimeoutMs } = delivery;
    const arrivalMs = getMonotonicMs();
    const sharedQueue = delivery.background ? pool.background : pool.foreground;
    const task: Task = {
      sink,
      bytes,
      partition,
      epoch,
      hostId: formatHostId(delivery),
      isolation,
      pool,
      queue: isolation === ISOLATION_UNSPECIFIED ? sharedQueue : this.#isolatedQueue,
      arrivalMs,
      startDeadlineMs: startTimeoutMs > 0 ? arrivalMs + startTimeoutMs : Infinity,
      phase: 'waiting_for_host',
      id: 0,
    };
    this.#tasks.add(task);
    const hostTasks = this.#hostTasks.get(task.hostId);
    if (hostTasks) {
      hostTasks.push(task);
    } else {
      this.#hostTasks.set(task.hostId, [task]);
      enqueueTask(task);
    }
  }

  /** Sends the result of an offered delivery. */
  finishTask(taskId: number, result: Uint8Array, onWritten?: () => void): void {
    const task = this.#offeredTasks.get(taskId);
    if (task) this.#answerTask(task, result, onWritten);
    else onWritten?.();
  }

  /** Fails the first event of a delivery that the main thread cannot answer. */
  failTask(taskId: number, error: string, onWritten: () => void): void {
    const { partition = 0, epoch = 0 } = this.#offeredTasks.get(taskId) ?? {};
    const result = surety.DeliveryResult.encode({ partition, epoch, error, endangersWorker: true }).finish();
    this.finishTask(taskId, result, onWritten);
  }

  /** Removes the deliveries that have not started, and have lost their connection or passed their start timeout. */
  declineExpiredTasks(): void {
    const nowMs = getMonotonicMs();
    for (const task of this.#tasks) {
      if (task.startDeadlineMs > nowMs && task.sink.isOpen) continue;
      if (task.phase !== 'admitted' || (task.id !== 0 && this.#executor.revokeOffer(task.id))) this.#declineTask(task);
    }
  }

  startDraining(): void {
    this.#isDraining = true;
  }

  /** Starts what can start, and declines what may not wait. */
  startTasks(): void {
    // A decline can free a host for a task in a queue that was already visited.
    for (let taskCount = -1; taskCount !== this.#tasks.size;) {
      taskCount = this.#tasks.size;
      this.#startIsolatedTask();
      if (this.#isDraining) for (const task of this.#isolatedQueue) this.#declineTask(task);
      const [nextIsolated] = this.#isolatedQueue;
      const isExclusive = [this.#isolatedTask, nextIsolated].some((task) => task?.isolation === ISOLATION_EXCLUSIVE);
      for (const pool of this.#pools.values()) {
        this.#startQueuedTasks(pool.foreground, isExclusive);
        this.#startQueuedTasks(pool.background, isExclusive);
      }
    }
  }

  #startQueuedTasks(queue: Set<Task>, isExclusive: boolean): void {
    for (const task of queue) {
      if (!isExclusive && task.sink.isOpen && task.pool.freeCount > 0) {
        this.#admitTask(task);
        this.#offerTask(task);
      } else if (isExclusive || this.#isDraining || !task.sink.isOpen) {
        this.#declineTask(task);
      } else {
        return;
      }
    }
  }

  #startIsolatedTask(): void {
    const [task] = this.#isolatedQueue;
    if (!task || this.#isolatedTask || task.pool.freeCount === 0) return;
    if (task.isolation === ISOLATION_EXCLUSIVE && this.#admittedCount > 0) return;
    this.#isolatedTask = task;
    this.#admitTask(task);
    task.sink.sendStarted({ partition: task.partition, epoch: task.epoch }, () => {
      if (task.sink.isOpen) this.#offerTask(task);
      else this.#declineTask(task);
      this.startTasks();
    });
  }

  #admitTask(task: Task): void {
    task.queue.delete(task);
    task.phase = 'admitted';
    task.pool.freeCount--;
    this.#admittedCount++;
  }

  #offerTask(task: Task): void {
    task.id = this.#executor.offerDelivery(task.bytes as Uint8Array, task.arrivalMs);
    task.bytes = undefined;
    if (task.id === 0) this.#declineTask(task);
    else this.#offeredTasks.set(task.id, task);
  }

  #declineTask(task: Task): void {
    const { partition, epoch } = task;
    const queueTimeMs = Math.round(getMonotonicMs() - task.arrivalMs);
    this.#answerTask(task, surety.DeliveryResult.encode({ partition, epoch, declined: true, queueTimeMs }).finish());
  }

  #answerTask(task: Task, result: Uint8Array, onWritten?: () => void): void {
    this.#removeTask(task);
    if (task !== this.#isolatedTask) {
      task.sink.sendResult(result, onWritten);
      return;
    }
    task.sink.sendResult(result, () => {
      onWritten?.();
      this.#isolatedTask = undefined;
      this.startTasks();
    });
  }

  #removeTask(task: Task): void {
    this.#tasks.delete(task);
    if (task.phase === 'queued') task.queue.delete(task);
    if (task.phase === 'admitted') {
      this.#offeredTasks.delete(task.id);
      task.pool.freeCount++;
      this.#admittedCount--;
    }
    const hostTasks = this.#hostTasks.get(task.hostId) as Task[];
    if (hostTasks.length === 1) {
      this.#hostTasks.delete(task.hostId);
      return;
    }
    hostTasks.splice(hostTasks.indexOf(task), 1);
    if (task.phase !== 'waiting_for_host') enqueueTask(hostTasks[0] as Task);
  }
}

function enqueueTask(task: Task): void {
  task.phase = 'queued';
  task.queue.add(task);
}
