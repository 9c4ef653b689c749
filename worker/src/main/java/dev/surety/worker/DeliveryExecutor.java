package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.worker.DeliveryQueue.Task;
import dev.surety.worker.host.DeliveryRun;
import dev.surety.worker.host.HostRunner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs deliveries on platform threads. One thread serves the queue, and their number doubles, up to
 * the core count, on each tick that finds a backlog. A thread that is blocked in a processor does
 * not count, so that a slow stream does not delay the others.
 *
 * <p>Its time advances only in {@link #runTick}, so events read no clock, and a pause of the whole
 * process does not count toward an event's timeout. The executor's monitor guards its fields.
 */
final class DeliveryExecutor {
  static final int TICK_MS = 10;
  static final int MAX_ABANDONED_COUNT = 32;

  private static final int MAX_THREAD_COUNT = 512;
  private static final int MAX_UNFLUSHED_COUNT = 128;

  /** After this time in one event, a thread no longer counts as one that serves the queue. */
  private static final int STALL_MS = 3 * TICK_MS;

  /** After this time, a delivery commits what it has. */
  private static final int MAX_DELIVERY_MS = 50;

  /** After this time, a slow traced delivery no longer holds up the other traced ones. */
  private static final int MAX_TRACING_MS = 1000;

  private static final int THREAD_KEEP_ALIVE_MS = 60_000;

  private final HostRunner runner;
  private final Duration eventTimeout;
  private final Consumer<String> onFatalError;
  private final HeapGuard heapGuard;
  private final int parallelism = Runtime.getRuntime().availableProcessors();
  private final DeliveryQueue queue = new DeliveryQueue();
  private final Set<ProcessorThread> activeThreads = new HashSet<>();
  private final Deque<ProcessorThread> idleThreads = new ArrayDeque<>();
  private final List<Thread> abandonedThreads = new ArrayList<>();
  private final List<ResultSink> unflushedSinks = new ArrayList<>();
  private int unflushedCount;
  private int stalledCount;
  private int createdThreadCount;
  private volatile long nowMs;
  private volatile boolean closed;

  /**
   * @param onFatalError called with the reason when the process can no longer run processors
   */
  DeliveryExecutor(HostRunner runner, Duration eventTimeout, Consumer<String> onFatalError) {
    this.runner = runner;
    this.eventTimeout = eventTimeout;
    this.onFatalError = onFatalError;
    heapGuard = new HeapGuard(runner.getCache(), onFatalError);
  }

  synchronized void submitDeliveries(List<Delivery> deliveries, ResultSink sink) {
    try {
      for (Delivery delivery : deliveries) {
        queue.addTask(new Task(delivery, sink, nowMs));
      }
    } catch (OutOfMemoryError e) {
      // A task that is added in part would block its host for good.
      onFatalError.accept("Out of memory while queueing a delivery");
    }
    activateThreads(1);
  }

  /** Call every {@link #TICK_MS}. Returns the executor's time. */
  synchronized long runTick() {
    long tickMs = nowMs + TICK_MS;
    nowMs = tickMs;
    stalledCount = 0;
    for (ProcessorThread thread : List.copyOf(activeThreads)) {
      inspectThread(thread);
    }
    Task oldest = queue.peekTask();
    if (oldest != null) {
      boolean backlogged = tickMs - oldest.queuedMs > TICK_MS;
      activateThreads(backlogged ? getServingCount() + Math.max(1, activeThreads.size()) : 1);
    }
    flushResults();
    while (!idleThreads.isEmpty() && nowMs - idleThreads.getLast().idleMs > THREAD_KEEP_ALIVE_MS) {
      idleThreads.removeLast().retire();
    }
    return tickMs;
  }

  /** Ends each thread after its current event. */
  synchronized void close() {
    closed = true;
    idleThreads.forEach(ProcessorThread::retire);
    activeThreads.forEach(ProcessorThread::retire);
  }

  private int getServingCount() {
    return Math.max(0, activeThreads.size() - stalledCount);
  }

  private void activateThreads(int servingCount) {
    while (getServingCount() < Math.min(servingCount, parallelism)
        && activeThreads.size() < MAX_THREAD_COUNT
        && !closed) {
      ProcessorThread thread = idleThreads.pollFirst();
      if (thread == null) {
        thread = new ProcessorThread(++createdThreadCount);
        thread.start();
      } else {
        thread.idle = false;
        LockSupport.unpark(thread);
      }
      activeThreads.add(thread);
    }
  }

  private void inspectThread(ProcessorThread thread) {
    Task task = thread.task;
    if (task == null) {
      return;
    }
    DeliveryRun run = thread.run;
    long eventMs = nowMs - thread.eventStartMs;
    try {
      if (run != null && eventMs > eventTimeout.toMillis() && abandonThread(thread, task, run)) {
        return;
      }
    } catch (OutOfMemoryError e) {
      // The result may be taken but not queued, and the node would wait for it for good.
      onFatalError.accept("Out of memory while reporting a timeout");
    }
    Thread.State state = thread.getState();
    thread.stalled =
        eventMs >= STALL_MS || state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
    stalledCount += thread.stalled ? 1 : 0;
    if (eventMs > MAX_TRACING_MS) {
      queue.releaseTracing(task);
    }
  }

  private boolean abandonThread(ProcessorThread thread, Task task, DeliveryRun run) {
    var error = new StringBuilder("The event timed out after " + eventTimeout.toMillis() + " ms");
    for (StackTraceElement frame : thread.getStackTrace()) {
      error.append("\n\tat ").append(frame);
    }
    DeliveryResult result = run.abandon(error.toString());
    if (result == null) {
      return false;
    }
    activeThreads.remove(thread);
    queue.completeTask(task);
    thread.retire();
    thread.interrupt();
    logFailure(task.delivery, result);
    task.sink.queueResult(result);
    task.sink.flushResults();
    abandonedThreads.removeIf(abandoned -> !abandoned.isAlive());
    if (abandonedThreads.size() == MAX_ABANDONED_COUNT) {
      onFatalError.accept(MAX_ABANDONED_COUNT + " threads of timed-out events are still running");
    }
    abandonedThreads.add(thread);
    return true;
  }

  /** Completes the thread's task and assigns the next. Without one, the thread becomes idle. */
  private synchronized @Nullable Task exchangeTask(ProcessorThread thread) {
    if (thread.retired) {
      return null;
    }
    Task completed = thread.task;
    if (completed != null) {
      queue.completeTask(completed);
      unflushedCount++;
      if (!unflushedSinks.contains(completed.sink)) {
        unflushedSinks.add(completed.sink);
      }
    }
    stalledCount -= thread.stalled ? 1 : 0;
    thread.stalled = false;
    Task next = getServingCount() > parallelism ? null : queue.pollTask();
    thread.task = next;
    thread.run = null;
    thread.eventStartMs = nowMs;
    if (next == null || unflushedCount >= MAX_UNFLUSHED_COUNT) {
      flushResults();
    }
    if (next == null) {
      activeThreads.remove(thread);
      idleThreads.addFirst(thread);
      thread.idleMs = nowMs;
      thread.idle = true;
    }
    return next;
  }

  private void flushResults() {
    unflushedSinks.forEach(ResultSink::flushResults);
    unflushedSinks.clear();
    unflushedCount = 0;
  }

  private void runTask(ProcessorThread thread, Task task) {
    Delivery delivery = task.delivery;
    if (delivery.getTraced()) {
      task.sink.writeStarted(
          DeliveryStarted.newBuilder()
              .setPartition(delivery.getPartition())
              .setEpoch(delivery.getEpoch())
              .build());
    }
    if (!task.sink.isOpen()) {
      return; // The node has reassigned the delivery.
    }
    DeliveryRun run = runner.startDelivery(delivery);
    thread.run = run;
    long startMs = nowMs;
    do {
      thread.eventStartMs = nowMs;
    } while (processEvent(run) && nowMs - startMs < MAX_DELIVERY_MS);
    if (run.getFailure() instanceof OutOfMemoryError) {
      heapGuard.requireFreeHeap();
    }
    DeliveryResult result = run.finish();
    if (result == null) {
      return;
    }
    task.sink.queueResult(result);
    if (delivery.getTraced()) {
      task.sink.writeResults(); // Before the next traced delivery can end the process.
    }
    if (!result.getError().isEmpty()) {
      logFailure(delivery, result);
    }
  }

  private static boolean processEvent(DeliveryRun run) {
    boolean hasNextEvent = run.processNextEvent();
    Thread.interrupted(); // A processor's interrupt status must not reach the next event.
    return hasNextEvent;
  }

  private static void logFailure(Delivery delivery, DeliveryResult result) {
    Log.logWarning(
        "Processor \"%s\" failed on stream \"%s\" at offset %d: %s"
            .formatted(
                delivery.getProcessorId(),
                delivery.getStream(),
                delivery.getEvents(result.getProcessedCount()).getOffset(),
                result.getError().stripTrailing()));
  }

  private final class ProcessorThread extends Thread {
    @Nullable Task task;
    boolean stalled;
    long idleMs;
    volatile @Nullable DeliveryRun run;
    volatile long eventStartMs;
    volatile boolean idle;
    volatile boolean retired;

    ProcessorThread(int number) {
      super("surety-processor-" + number);
      setDaemon(true);
    }

    void retire() {
      retired = true;
      LockSupport.unpark(this);
    }

    @Override
    public void run() {
      try {
        while (!retired) {
          Task next = exchangeTask(this);
          if (next != null) {
            runTask(this, next);
          }
          while (idle && !retired) {
            Thread.interrupted();
            LockSupport.park();
          }
        }
      } catch (RuntimeException | Error e) {
        // The node would wait for this delivery for as long as the connection stays open.
        onFatalError.accept("A delivery failed outside its processor: " + e);
      }
    }
  }
}
