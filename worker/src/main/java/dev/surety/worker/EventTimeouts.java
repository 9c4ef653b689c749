package dev.surety.worker;

import dev.surety.protocol.DeliveryResult;
import dev.surety.worker.host.DeliveryRun;
import dev.surety.worker.host.HostId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Fails the events that run too long, and abandons their threads. The executor's monitor guards
 * everything but {@link #removeThread}.
 */
final class EventTimeouts {
  /** The threads of timed-out events that may remain. A blocked one costs only its memory. */
  static final int MAX_ABANDONED_COUNT = 10_000;

  private static final int MAX_ABANDONED_BUSY_COUNT = 32;

  /** The time that the thread of a timed-out event has to react to its interrupt. */
  private static final int INTERRUPT_TIMEOUT_MS = 1000;

  private final long timeoutMs;
  private final BiConsumer<ProcessorThread, DeliveryResult> onTimeout;
  private final Consumer<String> onFatalError;
  private final Map<ProcessorThread, HostId> abandonedThreads = new ConcurrentHashMap<>();

  /** No running event started before this time. */
  private long oldestEventStartMs;

  /**
   * @param onTimeout completes the thread's task with the result
   */
  EventTimeouts(
      Duration timeout,
      BiConsumer<ProcessorThread, DeliveryResult> onTimeout,
      Consumer<String> onFatalError) {
    timeoutMs = timeout.toMillis();
    this.onTimeout = onTimeout;
    this.onFatalError = onFatalError;
  }

  void runTick(Collection<ProcessorPool> pools, long nowMs) {
    if (nowMs - oldestEventStartMs > timeoutMs) {
      try {
        abandonTimedOutEvents(pools, nowMs);
      } catch (OutOfMemoryError e) {
        // The result may be taken but not queued, and the node would wait for it indefinitely.
        onFatalError.accept("Out of memory while reporting a timeout");
      }
    }
    if (nowMs % INTERRUPT_TIMEOUT_MS == 0) {
      checkAbandonedThreads(nowMs);
    }
  }

  /** Call when any thread ends. */
  void removeThread(ProcessorThread thread) {
    abandonedThreads.remove(thread);
  }

  private void abandonTimedOutEvents(Collection<ProcessorPool> pools, long nowMs) {
    Set<HostId> leakingHosts = null;
    long oldestMs = nowMs;
    for (ProcessorPool pool : pools) {
      for (ProcessorThread thread : pool.threads) {
        DeliveryTask task = thread.task;
        DeliveryRun run = thread.run;
        if (task == null) {
          continue;
        }
        long startMs = thread.eventStartMs + thread.coreWaitMs.get();
        oldestMs = Math.min(oldestMs, startMs);
        if (run != null && nowMs - startMs > timeoutMs) {
          if (leakingHosts == null) {
            leakingHosts = new HashSet<>(abandonedThreads.values());
          }
          abandonThread(thread, task.host, run, leakingHosts.contains(task.host), nowMs);
        }
      }
    }
    oldestEventStartMs = oldestMs;
  }

  /**
   * @param isLeaking whether an earlier call of {@code host} has timed out and is still running
   */
  private void abandonThread(
      ProcessorThread thread, HostId host, DeliveryRun run, boolean isLeaking, long nowMs) {
    var error = new StringBuilder("The event timed out after " + timeoutMs + " ms");
    for (StackTraceElement frame : thread.thread.getStackTrace()) {
      error.append("\n\tat ").append(frame);
    }
    DeliveryResult result = run.abandon(error.toString());
    if (result == null) {
      return;
    }
    abandonedThreads.put(thread, host);
    thread.eventStartMs = nowMs;
    thread.retire();
    thread.thread.interrupt();
    onTimeout.accept(thread, result.toBuilder().setEndangersWorker(isLeaking).build());
    if (abandonedThreads.size() > MAX_ABANDONED_COUNT) {
      onFatalError.accept(MAX_ABANDONED_COUNT + " threads of timed-out events are still running");
    }
  }

  private void checkAbandonedThreads(long nowMs) {
    int busyCount = 0;
    for (ProcessorThread thread : abandonedThreads.keySet()) {
      busyCount += thread.busy && nowMs - thread.eventStartMs > INTERRUPT_TIMEOUT_MS ? 1 : 0;
    }
    if (busyCount > MAX_ABANDONED_BUSY_COUNT) {
      onFatalError.accept(busyCount + " threads of timed-out events are still computing");
    }
  }
}
