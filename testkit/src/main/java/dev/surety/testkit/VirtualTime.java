package dev.surety.testkit;

import dev.surety.core.port.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A clock that moves only on request, and the tasks that wait for it. */
final class VirtualTime implements Clock {
  /**
   * Steps in which the clock does not move. More than this means an endless loop: the longest chain
   * of emitted events needs fewer.
   */
  private static final int MAX_STEP_COUNT = 400_000;

  private record Task(long dueNs, long sequence, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNs).thenComparingLong(Task::sequence));
  private final long startMs;
  private long nowNs;
  private long nextSequence;

  VirtualTime(Instant start) {
    startMs = start.toEpochMilli();
  }

  @Override
  public long getWallMs() {
    return startMs + TimeUnit.NANOSECONDS.toMillis(nowNs);
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  void schedule(Duration delay, Runnable action) {
    tasks.add(new Task(nowNs + delay.toNanos(), nextSequence++, action));
  }

  /**
   * Runs everything that is due within {@code duration}, in order.
   *
   * @param runPending does the partition's work, and returns when it has more
   */
  void advance(Duration duration, LongSupplier runPending) {
    long endNs = Math.addExact(nowNs, duration.toNanos());
    int stepCount = 0;
    while (true) {
      while (!tasks.isEmpty() && tasks.element().dueNs() <= nowNs) {
        tasks.remove().action().run();
      }
      long nextNs = runPending.getAsLong();
      nextNs = tasks.isEmpty() ? nextNs : Math.min(nextNs, tasks.element().dueNs());
      if (nextNs > endNs) {
        nowNs = endNs;
        return;
      }
      stepCount = nextNs > nowNs ? 0 : stepCount + 1;
      if (stepCount > MAX_STEP_COUNT) {
        throw new AssertionError(
            "The processors are still busy after "
                + MAX_STEP_COUNT
                + " steps at one instant. Does one react endlessly to its own output?");
      }
      nowNs = Math.max(nowNs, nextNs);
    }
  }
}
