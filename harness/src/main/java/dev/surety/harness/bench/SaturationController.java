package dev.surety.harness.bench;

import java.util.ArrayDeque;
import java.util.Collections;

/**
 * Chooses the events of each second so that the cluster keeps a backlog of about half a second of
 * load. Below the cluster's capacity, the rate grows by half each second.
 */
final class SaturationController {
  private static final double OUTSTANDING_SECONDS = 1.5;
  private static final long MIN_RATE = 500;

  /** The highest rate of this many seconds counts, so that a short stall does not lower it. */
  private static final int RATE_WINDOW_SECONDS = 5;

  private final ArrayDeque<Long> recentRates = new ArrayDeque<>();
  private long previousCompletedCount;

  /** Call this once a second, with the totals since the first call. */
  int chooseEventCount(long sentCount, long completedCount) {
    recentRates.add(Math.max(MIN_RATE, completedCount - previousCompletedCount));
    previousCompletedCount = completedCount;
    if (recentRates.size() > RATE_WINDOW_SECONDS) {
      recentRates.remove();
    }
    double maxOutstandingCount = OUTSTANDING_SECONDS * Collections.max(recentRates);
    return (int) Math.max(0, maxOutstandingCount - (sentCount - completedCount));
  }

  /** Keeps the recent rates, for load whose totals start from zero again. */
  void resetCounts() {
    previousCompletedCount = 0;
  }
}
