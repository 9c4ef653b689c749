package dev.surety.simulation.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time, and the only source of randomness. */
final class Timeline {
  static final long NS_PER_MS = 1_000_000;
  private static final long START_WALL_MS = 1_800_000_000_000L;

  private record Task(long timeNs, long sequence, Runnable action) {}

  final SplittableRandom random;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
  private long nowNs;
  private long stepCount;
  private long nextSequence;

  Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowNs() {
    return nowNs;
  }

  /** Returns the true wall time, which the providers have. */
  long getWallMs() {
    return START_WALL_MS + nowNs / NS_PER_MS;
  }

  long getStepCount() {
    return stepCount;
  }

  void schedule(long delayNs, Runnable action) {
    tasks.add(new Task(nowNs + delayNs, nextSequence++, action));
  }

  /** Runs {@code action} at random intervals for as long as {@code condition} holds. */
  void repeatWhile(BooleanSupplier condition, long maxIntervalMs, Runnable action) {
    schedule(
        drawNs(maxIntervalMs),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeatWhile(condition, maxIntervalMs, action);
          }
        });
  }

  void runFor(long durationMs) {
    long endNs = nowNs + durationMs * NS_PER_MS;
    while (!tasks.isEmpty() && tasks.peek().timeNs() <= endNs) {
      Task task = tasks.remove();
      nowNs = task.timeNs();
      stepCount++;
      task.action().run();
    }
    nowNs = endNs;
  }

  /** Returns a uniform duration of up to {@code maxMs}. */
  long drawNs(long maxMs) {
    return 1 + random.nextLong(maxMs * NS_PER_MS);
  }

  /** Returns a message delay: usually about a millisecond, sometimes far more. */
  long drawLatencyNs() {
    return drawNs(drawChance(0.03) ? 150 : 2);
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
