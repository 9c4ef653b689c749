package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.TerminalText;
import dev.surety.worker.host.DeliveryRun;
import dev.surety.worker.host.HostId;
import dev.surety.worker.host.HostRunner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs deliveries on virtual threads, one at a time for each host. Each processor has its own queue
 * and threads. A thread that takes a delivery wakes one more for the rest of the queue, which runs
 * as soon as a carrier is free. So there are about as many threads as cores plus blocked handlers.
 * Threads are reused, because libraries keep their buffers in thread-local variables.
 *
 * <p>Its time advances only in {@link #runTick}, so events read no clock, and a pause of the whole
 * process does not count toward an event's timeout. Nor does the time for which a computing event
 * waits for a core. The executor's monitor guards its fields.
 */
final class DeliveryExecutor {
  static final int TICK_MS = 10;

  /** The threads of timed-out events that may remain. A blocked one costs only its memory. */
  static final int MAX_ABANDONED_COUNT = 10_000;

  private static final int MAX_ABANDONED_BUSY_COUNT = 32;

  /** The time that the thread of a timed-out event has to react to its interrupt. */
  private static final int INTERRUPT_TIMEOUT_MS = 1000;

  /** A processor starts no delivery while this many of its threads keep a carrier. */
  private static final int MAX_BUSY_COUNT = 128;

  private static final int MAX_SPARE_CARRIER_COUNT = 8192;
  private static final int SAMPLE_INTERVAL_MS = 25;

  /** With fewer events for each carrier between two samples, handlers are keeping the carriers. */
  private static final int MIN_EVENTS_PER_SAMPLE = 5;

  private static final int MAX_UNFLUSHED_COUNT = 128;

  /** A thread yields its carrier after this many deliveries. */
  private static final int MAX_CONSECUTIVE_COUNT = 16;

  /** After this time, a delivery commits what it has. */
  private static final int MAX_DELIVERY_MS = 50;

  /** In each second. Every failure is also stored with its stream. */
  private static final int MAX_LOGGED_FAILURE_COUNT = 100;

  private static final int THREAD_KEEP_ALIVE_MS = 10_000;

  /** At this interval, nodes learn of the deliveries that cannot start soon or that run long. */
  private static final int REVIEW_INTERVAL_MS = 200;

  private final HostRunner runner;
  private final Duration eventTimeout;
  private final Consumer<String> onFatalError;
  private final HeapGuard heapGuard;
  private final GcOverheadLimit overheadLimit;
  private final HeapFailures heapFailures = new HeapFailures();
  private final DeliveryMemory memory;
  private final IntToDoubleFunction measureWaitFraction;
  private final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final Map<String, ProcessorPool> pools = new ConcurrentHashMap<>();
  private final Map<HostId, DeliveryTask> tasksByHost = new HashMap<>();
  private final ExclusiveGate exclusiveGate = new ExclusiveGate(this::queueTask);
  private final SuspectGate suspects = new SuspectGate(exclusiveGate::addTask);
  private final CrashLoopGate crashLoopGate = new CrashLoopGate(this::isolateTask);
  private final Set<ProcessorThread> abandonedThreads = ConcurrentHashMap.newKeySet();
  private final List<ResultSink> unflushedSinks = new ArrayList<>();
  private final AtomicInteger loggedFailureCount = new AtomicInteger();
  private int unflushedCount;

  /** No running event started before this time. */
  private long oldestEventStartMs;

  private boolean draining;

  /** The part of its time for which a busy thread waits for a core. */
  private volatile double waitFraction;

  private volatile long nowMs;
  private volatile boolean closed;

  /**
   * @param onFatalError called with the reason when the process can no longer run processors
   */
  DeliveryExecutor(HostRunner runner, Duration eventTimeout, Consumer<String> onFatalError) {
    this(
        runner,
        eventTimeout,
        onFatalError,
        Runtime.getRuntime().maxMemory(),
        new CoreContention()::measureWaitFraction);
  }

  DeliveryExecutor(
      HostRunner runner,
      Duration eventTimeout,
      Consumer<String> onFatalError,
      long maxHeapBytes,
      IntToDoubleFunction measureWaitFraction) {
    this.runner = runner;
    this.measureWaitFraction = measureWaitFraction;
    memory =
        new DeliveryMemory(
            runner.getCache(), maxHeapBytes, runner.createHello("").getProcessorsCount());
    this.eventTimeout = eventTimeout;
    this.onFatalError = onFatalError;
    heapGuard = new HeapGuard(runner.getCache(), onFatalError);
    overheadLimit = new GcOverheadLimit(onFatalError);
    Thread.ofPlatform().name("surety-carrier-monitor").daemon().start(this::monitorCarriers);
  }

  synchronized void submitDeliveries(List<Delivery> deliveries, ResultSink sink) {
    try {
      for (Delivery delivery : deliveries) {
        var task = new DeliveryTask(delivery, sink);
        if (memory.tryReserve(task)) {
          addTask(task);
        } else {
          task.sendDecline();
        }
      }
    } catch (OutOfMemoryError e) {
      // A task that is added in part would block its host for good.
      onFatalError.accept("Out of memory while queueing a delivery");
    }
  }

  /** Call every {@link #TICK_MS}. Returns the executor's time. */
  synchronized long runTick() {
    long tickMs = nowMs + TICK_MS;
    nowMs = tickMs;
    if (tickMs - oldestEventStartMs > eventTimeout.toMillis()) {
      abandonTimedOutEvents();
    }
    if (tickMs % INTERRUPT_TIMEOUT_MS == 0) {
      checkAbandonedThreads();
      loggedFailureCount.set(0);
    }
    suspects.advanceTime(tickMs);
    crashLoopGate.advanceTime(tickMs);
    if (tickMs % REVIEW_INTERVAL_MS == 0) {
      reviewRunningTasks();
      declineWaitingTasks();
    }
    for (ProcessorPool pool : pools.values()) {
      pool.wakeThread();
      while (!pool.idleThreads.isEmpty()
          && tickMs - pool.idleThreads.getLast().eventStartMs > THREAD_KEEP_ALIVE_MS) {
        pool.idleThreads.removeLast().retire();
      }
    }
    flushResults();
    return tickMs;
  }

  /** From now on, deliveries that would have to wait go back to their node. */
  synchronized void startDraining() {
    draining = true;
  }

  /** Ends each thread after its current event. */
  synchronized void close() {
    closed = true;
    pools.values().forEach(pool -> pool.threads.forEach(ProcessorThread::retire));
  }

  /** See {@link GcOverheadLimit#awaitFreeHeap}. */
  void awaitFreeHeap() {
    overheadLimit.awaitFreeHeap();
  }

  Stream<Thread> listThreads() {
    return pools.values().stream().flatMap(pool -> pool.threads.stream()).map(each -> each.thread);
  }

  private void addTask(DeliveryTask task) {
    DeliveryTask predecessor = tasksByHost.putIfAbsent(task.host, task);
    if (predecessor != null) {
      if (predecessor.successors == null) {
        predecessor.successors = new ArrayList<>();
      }
      predecessor.successors.add(task);
    } else {
      crashLoopGate.addTask(task);
    }
  }

  private void isolateTask(DeliveryTask task) {
    if (task.isSuspect()) {
      suspects.addTask(task);
    } else {
      exclusiveGate.addTask(task);
    }
  }

  private void queueTask(DeliveryTask task) {
    ProcessorPool pool = pools.computeIfAbsent(task.delivery.getProcessorId(), ProcessorPool::new);
    (task.isSuspect() ? pool.suspectTasks : pool.tasks).add(task);
    pool.wakeThread();
  }

  private void completeTask(ProcessorThread thread, DeliveryTask task) {
    thread.task = null;
    thread.run = null;
    thread.pool.runningCount--;
    if (task.announced) {
      thread.pool.announcedCount--;
    }
    exclusiveGate.completeTask(task);
    removeTask(task);
  }

  private void reviewRunningTasks() {
    for (ProcessorPool pool : pools.values()) {
      for (ProcessorThread thread : pool.threads) {
        DeliveryTask task = thread.task;
        if (task == null || nowMs - thread.eventStartMs < REVIEW_INTERVAL_MS) {
          continue;
        }
        if (thread.busy) {
          // Rounded down, because a whole interval would stop the timeout's clock.
          thread.coreWaitMs.addAndGet((long) (waitFraction * REVIEW_INTERVAL_MS));
        }
        if (task.isLarge()
            && !task.announced
            && !task.delivery.getTraced()
            && memory.canReturnCredit(pool.announcedCount)) {
          task.sink.queueStarted(task.createStarted()); // Returns its bytes to the node's credit.
          task.announced = true;
          pool.announcedCount++;
        }
        if (task.successors != null) {
          declineLargeSuccessors(task.successors);
        }
      }
    }
  }

  /** They would keep their node's byte credit for as long as their predecessor runs. */
  private void declineLargeSuccessors(List<DeliveryTask> successors) {
    try {
      for (DeliveryTask successor : successors) {
        if (successor.isLarge()) {
          memory.releaseBytes(successor);
          successor.sendDecline();
        }
      }
      successors.removeIf(DeliveryTask::isLarge);
    } catch (OutOfMemoryError e) {
      onFatalError.accept("Out of memory while declining a delivery");
    }
  }

  private void declineWaitingTasks() {
    try {
      crashLoopGate
          .removeHeldTasks(task -> draining || !CrashLoopGate.isStarved(task))
          .forEach(this::declineTask);
      if (!draining && !exclusiveGate.hasExclusiveTask()) {
        return;
      }
      if (draining) {
        suspects.removeWaitingTasks().forEach(this::declineTask);
      }
      exclusiveGate.removeHeldTasks().forEach(this::declineTask);
      for (ProcessorPool pool : pools.values()) {
        for (DeliveryTask task : pool.removeBlockedTasks()) {
          exclusiveGate.completeTask(task);
          declineTask(task);
        }
      }
    } catch (OutOfMemoryError e) {
      onFatalError.accept("Out of memory while declining a delivery");
    }
  }

  private void declineTask(DeliveryTask task) {
    removeTask(task);
    task.sendDecline();
  }

  private void removeTask(DeliveryTask task) {
    memory.releaseBytes(task);
    tasksByHost.remove(task.host);
    if (task.isSuspect()) {
      suspects.completeTask(task);
      crashLoopGate.completeTask(task);
    }
    if (task.successors != null) {
      task.successors.forEach(this::addTask);
    }
  }

  /** Takes no lock, because a lock can pass to a virtual thread that has no carrier. */
  private void monitorCarriers() {
    var carriers = new CarrierPool();
    long meanEventCount = 0;
    while (!closed) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
      try {
        awaitFreeHeap();
        long eventCount = 0;
        int busyCount = 0;
        for (ProcessorPool pool : pools.values()) {
          eventCount += pool.sampleThreads();
          busyCount += pool.busyCount;
        }
        // The mean bridges a collection, during which no event starts.
        meanEventCount = (3 * meanEventCount + eventCount) / 4;
        // While events flow, a thread that seems busy has only been preempted, and more carriers
        // would cause more of that. But each processor with a backlog can keep one to itself.
        boolean isFlowing = meanEventCount >= (long) MIN_EVENTS_PER_SAMPLE * carriers.getSize();
        carriers.requestSpareCarriers(
            Math.min(2 * busyCount, isFlowing ? pools.size() : MAX_SPARE_CARRIER_COUNT));
        waitFraction = measureWaitFraction.applyAsDouble(busyCount);
      } catch (OutOfMemoryError e) {
        heapGuard.requireFreeHeap(); // The thread of the event may be unable to resume.
      } catch (RuntimeException | LinkageError e) {
        onFatalError.accept("Cannot add carrier threads: " + e);
      }
    }
  }

  private void abandonTimedOutEvents() {
    long oldestMs = nowMs;
    for (ProcessorPool pool : pools.values()) {
      for (ProcessorThread thread : pool.threads) {
        DeliveryTask task = thread.task;
        DeliveryRun run = thread.run;
        if (task == null) {
          continue;
        }
        long startMs = thread.eventStartMs + thread.coreWaitMs.get();
        oldestMs = Math.min(oldestMs, startMs);
        try {
          if (run != null && nowMs - startMs > eventTimeout.toMillis()) {
            abandonThread(thread, task, run);
          }
        } catch (OutOfMemoryError e) {
          // The result may be taken but not queued, and the node would wait for it for good.
          onFatalError.accept("Out of memory while reporting a timeout");
        }
      }
    }
    oldestEventStartMs = oldestMs;
  }

  private void abandonThread(ProcessorThread thread, DeliveryTask task, DeliveryRun run) {
    var error = new StringBuilder("The event timed out after " + eventTimeout.toMillis() + " ms");
    for (StackTraceElement frame : thread.thread.getStackTrace()) {
      error.append("\n\tat ").append(frame);
    }
    DeliveryResult result = run.abandon(error.toString());
    if (result == null) {
      return;
    }
    completeTask(thread, task);
    abandonedThreads.add(thread);
    thread.eventStartMs = nowMs;
    thread.retire();
    thread.thread.interrupt();
    logFailure(task.delivery, result);
    task.sink.queueResult(result);
    task.sink.flushResults();
    if (abandonedThreads.size() > MAX_ABANDONED_COUNT) {
      onFatalError.accept(MAX_ABANDONED_COUNT + " threads of timed-out events are still running");
    }
  }

  private void checkAbandonedThreads() {
    int busyCount = 0;
    for (ProcessorThread thread : abandonedThreads) {
      busyCount += thread.busy && nowMs - thread.eventStartMs > INTERRUPT_TIMEOUT_MS ? 1 : 0;
    }
    if (busyCount > MAX_ABANDONED_BUSY_COUNT) {
      onFatalError.accept(busyCount + " threads of timed-out events are still computing");
    }
  }

  /** Completes the thread's task and assigns the next. Without one, the thread becomes idle. */
  private synchronized @Nullable DeliveryTask exchangeTask(ProcessorThread thread) {
    if (thread.retired) {
      return null;
    }
    ProcessorPool pool = thread.pool;
    DeliveryTask completed = thread.task;
    if (completed == null) {
      pool.hasWakingThread = false;
      thread.consecutiveCount = 0;
    } else {
      completeTask(thread, completed);
      unflushedCount++;
      if (!unflushedSinks.contains(completed.sink)) {
        unflushedSinks.add(completed.sink);
      }
    }
    boolean yields =
        pool.hasWakingThread
            && (++thread.consecutiveCount >= MAX_CONSECUTIVE_COUNT || thread.eventStartMs != nowMs);
    thread.eventStartMs = nowMs;
    thread.coreWaitMs.setRelease(0);
    if (!pool.canStartTask() || unflushedCount >= MAX_UNFLUSHED_COUNT) {
      flushResults();
    }
    if (yields || !pool.canStartTask()) {
      pool.idleThreads.addFirst(thread);
      thread.idle = true;
      return null;
    }
    thread.task = (pool.suspectTasks.isEmpty() ? pool.tasks : pool.suspectTasks).remove();
    pool.runningCount++;
    pool.wakeThread();
    return thread.task;
  }

  private void flushResults() {
    unflushedSinks.forEach(ResultSink::flushResults);
    unflushedSinks.clear();
    unflushedCount = 0;
  }

  private void runTask(ProcessorThread thread, DeliveryTask task) {
    Delivery delivery = task.delivery;
    if (task.isExclusive()) {
      // Otherwise the node would repeat completed deliveries as suspects after a crash.
      task.sink.writeResults();
    }
    if (delivery.getTraced()) {
      task.sink.writeStarted(task.createStarted());
    }
    if (!task.sink.isOpen()) {
      return; // The node has reassigned the delivery.
    }
    DeliveryResult missed = heapFailures.takeMissedResult(task);
    if (missed != null) {
      task.sink.queueResult(missed);
      task.sink.writeResults();
      return;
    }
    DeliveryRun run = runner.startDelivery(delivery);
    thread.run = run;
    long startMs = nowMs;
    do {
      thread.startEvent();
    } while (processEvent(run) && nowMs - startMs < MAX_DELIVERY_MS);
    if (run.getFailure() instanceof OutOfMemoryError) {
      heapGuard.requireFreeHeap();
    }
    DeliveryResult result = run.finish();
    if (result == null) {
      return;
    }
    if (run.getFailure() instanceof OutOfMemoryError) {
      heapFailures.recordFailure(task, result);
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

  private void logFailure(Delivery delivery, DeliveryResult result) {
    if (loggedFailureCount.incrementAndGet() > MAX_LOGGED_FAILURE_COUNT) {
      return;
    }
    Log.logWarning(
        "Processor \"%s\" failed on stream \"%s\" at offset %d: %s"
            .formatted(
                delivery.getProcessorId(),
                TerminalText.neutralizeText(delivery.getStream()),
                delivery.getEvents(result.getProcessedCount()).getOffset(),
                result.getError().stripTrailing()));
  }

  /** The queue and the threads of one processor. */
  private final class ProcessorPool {
    final Deque<DeliveryTask> tasks = new ArrayDeque<>();

    /** These run first, because other suspects may be waiting for them. */
    final Deque<DeliveryTask> suspectTasks = new ArrayDeque<>();

    final Set<ProcessorThread> threads = ConcurrentHashMap.newKeySet();
    final Deque<ProcessorThread> idleThreads = new ArrayDeque<>();
    final Thread.Builder threadBuilder;
    final int maxConcurrency;
    int runningCount;

    /** The running deliveries whose bytes the node no longer counts. */
    int announcedCount;

    /** Whether a thread has been woken and has not yet looked at the queue. */
    boolean hasWakingThread;

    volatile int busyCount;

    ProcessorPool(String processorId) {
      maxConcurrency = runner.getProcessor(processorId).maxConcurrency();
      threadBuilder =
          Thread.ofVirtual()
              .name("surety-processor-" + processorId + "-", 1)
              .inheritInheritableThreadLocals(false);
    }

    boolean canStartTask() {
      return !(tasks.isEmpty() && suspectTasks.isEmpty())
          && runningCount < maxConcurrency
          && busyCount < MAX_BUSY_COUNT;
    }

    /** Removes the tasks that have to wait for a running event. */
    List<DeliveryTask> removeBlockedTasks() {
      if (canStartTask()) {
        return List.of();
      }
      List<DeliveryTask> blocked = Stream.concat(suspectTasks.stream(), tasks.stream()).toList();
      suspectTasks.clear();
      tasks.clear();
      return blocked;
    }

    void wakeThread() {
      if (hasWakingThread || closed || !canStartTask()) {
        return;
      }
      ProcessorThread next = idleThreads.pollFirst();
      if (next == null) {
        next = new ProcessorThread(this);
        threads.add(next);
        next.thread.start();
      } else {
        next.idle = false;
        LockSupport.unpark(next.thread);
      }
      hasWakingThread = true;
    }

    /** Updates {@link #busyCount}, and returns the number of events since the last call. */
    long sampleThreads() {
      long eventCount = 0;
      int count = 0;
      for (ProcessorThread thread : threads) {
        eventCount += thread.sampleState();
        count += thread.busy ? 1 : 0;
      }
      busyCount = count;
      return eventCount;
    }
  }

  private final class ProcessorThread implements Runnable {
    final ProcessorPool pool;
    final Thread thread;
    @Nullable DeliveryTask task;
    int consecutiveCount;
    volatile @Nullable DeliveryRun run;

    /** When the thread started its event, became idle or was abandoned. */
    volatile long eventStartMs;

    /** The time for which the current event has waited for a core. */
    final AtomicLong coreWaitMs = new AtomicLong();

    volatile boolean idle;
    volatile boolean retired;

    /** Whether the last two samples found it runnable in the same event. */
    volatile boolean busy;

    private final AtomicInteger unsampledEventCount = new AtomicInteger();
    private boolean wasRunnable;

    ProcessorThread(ProcessorPool pool) {
      this.pool = pool;
      thread = pool.threadBuilder.unstarted(this);
      thread.setContextClassLoader(classLoader);
    }

    void startEvent() {
      eventStartMs = nowMs;
      coreWaitMs.setRelease(0);
      unsampledEventCount.incrementAndGet();
    }

    /** Updates {@link #busy}, and returns the number of events since the last call. */
    int sampleState() {
      int eventCount = unsampledEventCount.getAndSet(0);
      boolean isRunnable = !idle && thread.getState() == Thread.State.RUNNABLE;
      busy = isRunnable && wasRunnable && eventCount == 0;
      wasRunnable = isRunnable;
      return eventCount;
    }

    void retire() {
      retired = true;
      LockSupport.unpark(thread);
    }

    @Override
    public void run() {
      try {
        while (!retired) {
          runNextTask();
          while (idle && !retired) {
            Thread.interrupted();
            LockSupport.park();
          }
        }
      } catch (RuntimeException | Error e) {
        // The node would wait for this delivery for as long as the connection stays open.
        onFatalError.accept("A delivery failed outside its processor: " + e);
      } finally {
        pool.threads.remove(this);
        abandonedThreads.remove(this);
      }
    }

    private void runNextTask() {
      DeliveryTask next = exchangeTask(this);
      if (next != null) {
        runTask(this, next);
      }
    }
  }
}
