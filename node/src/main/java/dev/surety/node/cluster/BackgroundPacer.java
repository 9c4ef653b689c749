package dev.surety.node.cluster;

import java.time.Duration;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Postpones the steps of one background task while the node's partitions are busy. Under a
 * permanent load, the task runs at a third of its rate.
 */
final class BackgroundPacer {
  static final long SAMPLE_INTERVAL_NS = Duration.ofMillis(200).toNanos();
  static final long MAX_DELAY_NS = Duration.ofSeconds(10).toNanos();

  /** Each step that runs allows a later delay of this many times the step's allotted time. */
  private static final int DELAY_FACTOR = 2;

  /** The partitions are busy if together they use this share of one thread. */
  private static final double BUSY_THREAD_SHARE = 0.3;

  private final LongSupplier getBusyNs;
  private final LongPredicate pauseFor;
  private long remainingDelayNs = MAX_DELAY_NS;

  /**
   * @param getBusyNs the total time for which the node's partitions have run
   * @param pauseFor sleeps for the given nanoseconds, and returns false if the task is to end
   */
  BackgroundPacer(LongSupplier getBusyNs, LongPredicate pauseFor) {
    this.getBusyNs = getBusyNs;
    this.pauseFor = pauseFor;
  }

  /**
   * Sleeps for {@code allottedNs}, and then until the partitions are no longer busy. Returns false
   * if the task is to end.
   */
  boolean awaitNextStep(long allottedNs) {
    remainingDelayNs = Math.min(MAX_DELAY_NS, remainingDelayNs + DELAY_FACTOR * allottedNs);
    long sampleNs = Math.min(allottedNs, SAMPLE_INTERVAL_NS);
    if (!pauseFor.test(allottedNs - sampleNs)) {
      return false;
    }
    while (true) {
      long startBusyNs = getBusyNs.getAsLong();
      if (!pauseFor.test(sampleNs)) {
        return false;
      }
      boolean isBusy = getBusyNs.getAsLong() - startBusyNs > BUSY_THREAD_SHARE * sampleNs;
      if (!isBusy || remainingDelayNs < SAMPLE_INTERVAL_NS) {
        return true;
      }
      sampleNs = SAMPLE_INTERVAL_NS;
      remainingDelayNs -= sampleNs;
    }
  }
}
