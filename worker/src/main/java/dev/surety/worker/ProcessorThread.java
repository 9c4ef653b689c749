package dev.surety.worker;

import dev.surety.worker.host.DeliveryRun;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One virtual thread of a {@link ProcessorPool}. The executor's monitor guards the plain fields.
 */
final class ProcessorThread {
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

  ProcessorThread(ProcessorPool pool, Thread.Builder builder, Consumer<ProcessorThread> body) {
    this.pool = pool;
    thread = builder.unstarted(() -> body.accept(this));
  }

  void resetClock(long nowMs) {
    eventStartMs = nowMs;
    coreWaitMs.setRelease(0);
  }

  void startEvent(long nowMs) {
    resetClock(nowMs);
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

  /** Only the thread itself may call this. */
  void parkWhileIdle() {
    while (idle && !retired) {
      Thread.interrupted();
      LockSupport.park();
    }
  }

  void unpark() {
    LockSupport.unpark(thread);
  }

  void retire() {
    retired = true;
    unpark();
  }
}
