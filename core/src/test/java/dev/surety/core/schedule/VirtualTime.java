package dev.surety.core.schedule;

import dev.surety.core.port.Clock;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A clock that jumps from each scheduled task to the next. */
final class VirtualTime implements Clock {
  private record Task(long timeNs, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
  private long nowNs;
  private long nextSequence;

  @Override
  public long getWallMs() {
    return 1_800_000_000_000L + nowNs / 1_000_000;
  }

  /** The origin is arbitrary, as that of System.nanoTime is. */
  @Override
  public long getMonotonicNs() {
    return nowNs - 7_000_000_000L;
  }

  double getSeconds() {
    return nowNs / 1e9;
  }

  void schedule(double delaySeconds, Runnable action) {
    tasks.add(new Task(nowNs + (long) Math.ceil(delaySeconds * 1e9), nextSequence++, action));
  }

  void runFor(double seconds) {
    long endNs = nowNs + (long) (seconds * 1e9);
    while (!tasks.isEmpty() && tasks.peek().timeNs() <= endNs) {
      Task task = tasks.remove();
      nowNs = task.timeNs();
      task.action().run();
    }
    nowNs = endNs;
  }
}
