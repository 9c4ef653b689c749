package dev.surety.simulation.cluster;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time, and the only source of randomness. */
public final class Timeline {
  public static final long NS_PER_MS = 1_000_000;
  private static final long START_WALL_MS = 1_800_000_000_000L;

  private record Task(long timeNs, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  public final SplittableRandom random;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNs;
  private long stepCount;
  private long nextSequence;

  public Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getNowNs() {
    return nowNs;
  }

  /** Returns the true wall time, which the providers have. */
  public long getWallMs() {
    return START_WALL_MS + nowNs / NS_PER_MS;
  }

  public long getStepCount() {
    return stepCount;
  }

  public void schedule(long delayNs, Runnable action) {
    tasks.add(new Task(nowNs + delayNs, nextSequence++, action));
  }

  /** Runs {@code action} at random intervals for as long as {@code condition} holds. */
  public void repeatWhile(BooleanSupplier condition, long maxIntervalMs, Runnable action) {
    schedule(
        drawNs(maxIntervalMs),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeatWhile(condition, maxIntervalMs, action);
          }
        });
  }

  public void runFor(long durationMs) {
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
  public long drawNs(long maxMs) {
    return 1 + random.nextLong(maxMs * NS_PER_MS);
  }

  /** Returns a message delay: usually about a millisecond, sometimes far more. */
  public long drawLatencyNs() {
    return drawNs(drawChance(0.03) ? 150 : 2);
  }

  public boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
