package dev.surety.harness.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits that turn an interrupt into a {@link ClusterException}. */
public final class Waits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Waits() {}

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("Interrupted while waiting", e);
    }
  }

  /** Polls the condition. Returns false if it is still false after the timeout. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleep(POLL_INTERVAL);
    }
    return true;
  }
}
