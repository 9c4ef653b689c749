package dev.surety.harness.bench;

import java.util.ArrayDeque;

/**
 * Chooses the events of each second so that two seconds of load are outstanding, at the highest
 * rate so far. The limit never falls: the backlog collects on the slowest node, and a limit that
 * followed the current rate would oscillate. See journal/scale.md.
 */
final class SaturationController {
  private static final int OUTSTANDING_SECONDS = 2;
  private static final int RATE_WINDOW_SECONDS = 10;
  private static final long INITIAL_RATE = 500;

  private final ArrayDeque<Long> recentRates = new ArrayDeque<>();
  private long highestRate = INITIAL_RATE;
  private long previousCompletedCount;

  /** Call this once a second, with the totals since the first call. */
  int chooseEventCount(long sentCount, long completedCount) {
    recentRates.add(completedCount - previousCompletedCount);
    previousCompletedCount = completedCount;
    if (recentRates.size() > RATE_WINDOW_SECONDS) {
      recentRates.remove();
    }
    long meanRate = recentRates.stream().mapToLong(Long::longValue).sum() / RATE_WINDOW_SECONDS;
    highestRate = Math.max(highestRate, meanRate);
    return (int) Math.max(0, OUTSTANDING_SECONDS * highestRate - (sentCount - completedCount));
  }

  /** Keeps the highest rate, for load whose totals start from zero again. */
  void resetCounts() {
    previousCompletedCount = 0;
  }
}
