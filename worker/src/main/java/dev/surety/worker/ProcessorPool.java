package dev.surety.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The queue and the virtual threads of one processor. A thread that takes a delivery wakes one more
 * for the rest of the queue, which runs as soon as a carrier is free. So there are about as many
 * threads as cores plus blocked handlers. Threads are reused, because libraries keep their buffers
 * in thread-local variables.
 *
 * <p>The executor's monitor guards everything but {@link #threads} and {@link #sampleThreads}.
 */
final class ProcessorPool {
  /** No delivery starts while this many threads keep a carrier. */
  private static final int MAX_BUSY_COUNT = 128;

  /** A thread yields its carrier after this many deliveries. */
  private static final int MAX_CONSECUTIVE_COUNT = 16;

  private static final int THREAD_KEEP_ALIVE_MS = 10_000;

  final Set<ProcessorThread> threads = ConcurrentHashMap.newKeySet();

  /** The running deliveries whose bytes the node no longer counts. */
  int announcedCount;

  volatile int busyCount;

  private final Deque<DeliveryTask> tasks = new ArrayDeque<>();
  private final Deque<DeliveryTask> backgroundTasks = new ArrayDeque<>();
  private final Deque<ProcessorThread> idleThreads = new ArrayDeque<>();
  private final Thread.Builder threadBuilder;
  private final int maxConcurrency;
  private final OutputMemory.Share outputs;
  private final ClassLoader classLoader;
  private final Consumer<ProcessorThread> threadBody;
  private final Queue<Runnable> wakeUps;
  private int runningCount;

  /** Whether a thread has been woken and has not yet looked at the queue. */
  private boolean hasWakingThread;

  private boolean closed;

  ProcessorPool(
      String processorId,
      int maxConcurrency,
      OutputMemory.Share outputs,
      ClassLoader classLoader,
      Consumer<ProcessorThread> threadBody,
      Queue<Runnable> wakeUps) {
    this.wakeUps = wakeUps;
    this.maxConcurrency = maxConcurrency;
    this.outputs = outputs;
    this.classLoader = classLoader;
    this.threadBody = threadBody;
    threadBuilder =
        Thread.ofVirtual()
            .name("surety-processor-" + processorId + "-", 1)
            .inheritInheritableThreadLocals(false);
  }

  void addTask(DeliveryTask task) {
    if (task.isIsolated()) {
      tasks.addFirst(task); // Other isolated tasks may be waiting for it.
    } else {
      (task.delivery.getBackground() ? backgroundTasks : tasks).addLast(task);
    }
    wakeThread();
  }

  boolean canStartTask() {
    return !(tasks.isEmpty() && backgroundTasks.isEmpty())
        && runningCount < maxConcurrency
        && busyCount < MAX_BUSY_COUNT
        && outputs.canStartTask();
  }

  boolean hasTimedOutTask(long nowMs) {
    return tasks.stream().anyMatch(task -> task.hasTimedOut(nowMs))
        || backgroundTasks.stream().anyMatch(task -> task.hasTimedOut(nowMs));
  }

  List<DeliveryTask> removeTasks(Predicate<DeliveryTask> filter) {
    List<DeliveryTask> removed = new ArrayList<>();
    for (Deque<DeliveryTask> queue : List.of(tasks, backgroundTasks)) {
      queue.stream().filter(filter).forEach(removed::add);
      queue.removeIf(filter);
    }
    return removed;
  }

  /** Call when {@code thread} polls the queue after it was woken. */
  void finishWaking(ProcessorThread thread) {
    hasWakingThread = false;
    thread.consecutiveCount = 0;
  }

  void completeTask(ProcessorThread thread, DeliveryTask task) {
    thread.task = null;
    thread.run = null;
    Objects.requireNonNull(task.outputs).close();
    runningCount--;
    announcedCount -= task.announced ? 1 : 0;
  }

  /** Sets the next task of {@code thread}, or makes it idle. */
  void assignTask(ProcessorThread thread, long nowMs) {
    boolean yields =
        hasWakingThread
            && (++thread.consecutiveCount >= MAX_CONSECUTIVE_COUNT || thread.eventStartMs != nowMs);
    thread.resetClock(nowMs);
    if (yields || !canStartTask()) {
      idleThreads.addFirst(thread);
      thread.idle = true;
      return;
    }
    DeliveryTask task = (tasks.isEmpty() ? backgroundTasks : tasks).remove();
    task.recordQueueTime(nowMs);
    task.outputs = outputs.new Reservation();
    thread.task = task;
    runningCount++;
    wakeThread();
  }

  void runTick(long nowMs) {
    wakeThread();
    while (!idleThreads.isEmpty()
        && nowMs - idleThreads.getLast().eventStartMs > THREAD_KEEP_ALIVE_MS) {
      idleThreads.removeLast().retire();
    }
  }

  /** Ends each thread after its current event. */
  void close() {
    closed = true;
    threads.forEach(ProcessorThread::retire);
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

  private void wakeThread() {
    if (hasWakingThread || closed || !canStartTask()) {
      return;
    }
    ProcessorThread next = idleThreads.pollFirst();
    if (next == null) {
      next = new ProcessorThread(this, threadBuilder, threadBody);
      next.thread.setContextClassLoader(classLoader);
      threads.add(next);
      next.thread.start();
    } else {
      next.idle = false;
      wakeUps.add(next::unpark);
    }
    hasWakingThread = true;
  }
}
