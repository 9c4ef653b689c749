package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.worker.host.HostRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs deliveries: {@link TaskAdmission} passes them to their {@link ProcessorPool}, whose threads
 * call {@link TaskRunner}. This object's monitor guards the first two.
 *
 * <p>Its time advances only in {@link #runTick}, so events read no clock, and a pause of the whole
 * process does not count toward an event's timeout. Nor does the time for which a computing event
 * waits for a core.
 */
final class DeliveryExecutor {
  static final int TICK_MS = 10;

  private static final int MAX_UNFLUSHED_COUNT = 128;

  /** At this interval, nodes learn of the deliveries that cannot start soon or that run long. */
  private static final int REVIEW_INTERVAL_MS = 200;

  final OutputMemory outputMemory;

  private final HostRunner runner;
  private final Consumer<String> onFatalError;
  private final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final Map<String, ProcessorPool> pools = new ConcurrentHashMap<>();
  private final GcOverheadLimit overheadLimit;
  private final DeliveryMemory memory;
  private final TaskAdmission admission;
  private final TaskRunner taskRunner;
  private final EventTimeouts timeouts;
  private final CarrierMonitor carrierMonitor;
  private final List<ResultSink> unflushedSinks = new ArrayList<>();

  /**
   * Filled under the monitor, and run after its release. A woken thread often takes the core of its
   * waker, and every other thread would then block on the monitor.
   */
  private final Queue<Runnable> wakeUps = new ConcurrentLinkedQueue<>();

  private int unflushedCount;
  private boolean draining;
  private boolean closed;
  private volatile long nowMs;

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
    this.onFatalError = onFatalError;
    memory =
        new DeliveryMemory(
            runner.getCache(), maxHeapBytes, runner.createHello("").getProcessorsCount());
    outputMemory = new OutputMemory(maxHeapBytes);
    var heapGuard = new HeapGuard(runner.getCache(), onFatalError);
    overheadLimit = new GcOverheadLimit(onFatalError);
    admission = new TaskAdmission(memory, this::queueTask);
    taskRunner = new TaskRunner(runner, heapGuard, () -> nowMs);
    timeouts = new EventTimeouts(eventTimeout, this::completeTimedOutTask, onFatalError);
    carrierMonitor =
        new CarrierMonitor(
            pools.values(), overheadLimit, heapGuard, measureWaitFraction, onFatalError);
    carrierMonitor.start();
  }

  void submitDeliveries(List<Delivery> deliveries, ResultSink sink) {
    try {
      var tasks = new DeliveryTask[deliveries.size()];
      for (int index = 0; index < tasks.length; index++) {
        tasks[index] = new DeliveryTask(deliveries.get(index), sink, nowMs);
      }
      synchronized (this) {
        for (DeliveryTask task : tasks) {
          admission.submitTask(task, nowMs);
        }
      }
      runWakeUps();
    } catch (OutOfMemoryError e) {
      // A task that is added in part would block its host indefinitely.
      onFatalError.accept("Out of memory while queueing a delivery");
    }
  }

  /** Call every {@link #TICK_MS}. Returns the executor's time. */
  long runTick() {
    try {
      return advanceTime();
    } finally {
      runWakeUps();
    }
  }

  private synchronized long advanceTime() {
    long tickMs = nowMs + TICK_MS;
    nowMs = tickMs;
    timeouts.runTick(pools.values(), tickMs);
    taskRunner.runTick(tickMs);
    if (tickMs % REVIEW_INTERVAL_MS == 0) {
      pools.values().forEach(this::reviewRunningTasks);
      declineWaitingTasks();
    }
    for (ProcessorPool pool : pools.values()) {
      pool.runTick(tickMs);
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
    carrierMonitor.close();
    pools.values().forEach(ProcessorPool::close);
  }

  /** See {@link GcOverheadLimit#awaitFreeHeap}. */
  void awaitFreeHeap() {
    overheadLimit.awaitFreeHeap();
  }

  Stream<Thread> listThreads() {
    return pools.values().stream().flatMap(pool -> pool.threads.stream()).map(each -> each.thread);
  }

  private void queueTask(DeliveryTask task) {
    if (!closed) {
      pools.computeIfAbsent(task.host.processorId(), this::createPool).addTask(task);
    }
  }

  private ProcessorPool createPool(String processorId) {
    return new ProcessorPool(
        processorId,
        runner.getProcessor(processorId).maxConcurrency(),
        outputMemory.new Share(),
        classLoader,
        this::runThread,
        wakeUps);
  }

  private void declineWaitingTasks() {
    // An exhausted heap is a reason to exit only once a task is being changed.
    if (!admission.mayDeclineTask(pools.values(), draining, nowMs)) {
      return;
    }
    try {
      admission.declineWaitingTasks(pools.values(), draining, nowMs);
    } catch (OutOfMemoryError e) {
      onFatalError.accept("Out of memory while declining a delivery");
    }
  }

  private void reviewRunningTasks(ProcessorPool pool) {
    for (ProcessorThread thread : pool.threads) {
      DeliveryTask task = thread.task;
      if (task == null || nowMs - thread.eventStartMs < REVIEW_INTERVAL_MS) {
        continue;
      }
      if (thread.busy) {
        // Rounded down, because a whole interval would stop the timeout's clock.
        thread.coreWaitMs.addAndGet((long) (carrierMonitor.getWaitFraction() * REVIEW_INTERVAL_MS));
      }
      if (task.isLarge()
          && !task.announced
          && !task.isIsolated()
          && memory.canReturnCredit(pool.announcedCount)) {
        task.sink.queueStarted(task.createStarted()); // Returns its bytes to the node's credit.
        task.announced = true;
        pool.announcedCount++;
      }
    }
  }

  private void runThread(ProcessorThread thread) {
    try {
      while (!thread.retired) {
        runNextTask(thread);
        thread.parkWhileIdle();
      }
    } catch (RuntimeException | Error e) {
      // The node would wait for this delivery for as long as the connection stays open.
      onFatalError.accept("A delivery failed outside its processor: " + e);
    } finally {
      thread.pool.threads.remove(thread);
      timeouts.removeThread(thread);
    }
  }

  /** A method of its own, so that an idle thread's stack does not retain the task. */
  private void runNextTask(ProcessorThread thread) {
    DeliveryTask task = exchangeTask(thread);
    runWakeUps();
    if (task != null) {
      taskRunner.runTask(thread, task);
    }
  }

  /** Completes the thread's task and assigns the next. Without one, the thread becomes idle. */
  private synchronized @Nullable DeliveryTask exchangeTask(ProcessorThread thread) {
    if (thread.retired) {
      return null;
    }
    if (thread.task == null) {
      thread.pool.finishWaking(thread);
    } else {
      completeTask(thread, thread.task);
    }
    if (!thread.pool.canStartTask() || unflushedCount >= MAX_UNFLUSHED_COUNT) {
      flushResults();
    }
    thread.pool.assignTask(thread, nowMs);
    return thread.task;
  }

  private void completeTimedOutTask(ProcessorThread thread, DeliveryResult result) {
    DeliveryTask task = Objects.requireNonNull(thread.task, "task");
    taskRunner.reportResult(task, result);
    completeTask(thread, task);
  }

  private void completeTask(ProcessorThread thread, DeliveryTask task) {
    thread.pool.completeTask(thread, task);
    admission.completeTask(task);
    unflushedCount++;
    if (!unflushedSinks.contains(task.sink)) {
      unflushedSinks.add(task.sink);
    }
  }

  private void flushResults() {
    for (ResultSink sink : unflushedSinks) {
      wakeUps.add(sink::flushResults);
    }
    unflushedSinks.clear();
    unflushedCount = 0;
  }

  private void runWakeUps() {
    for (Runnable wakeUp; (wakeUp = wakeUps.poll()) != null; ) {
      wakeUp.run();
    }
  }
}
