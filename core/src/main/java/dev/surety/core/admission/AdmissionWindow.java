package dev.surety.core.admission;

import java.util.concurrent.TimeUnit;

/**
 * How much of its appends a partition may have in the log's queue and in flight. Each round of the
 * log then has room for the commits and outcomes of earlier events. If those still fall behind, the
 * window shrinks as their lag grows. See journal/overload.md.
 */
final class AdmissionWindow {
  /** Two events of the maximum size, or about 240 small appends. */
  static final int MAX_COST_BYTES = 2 << 20;

  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(2);

  /** The greatest lateness leaves a sixteenth. With an exponent of 2, the window oscillates. */
  private static final double SHRINK_EXPONENT = 4.0 / 3;

  private final ProcessingLag lag;
  private long costBytes = MAX_COST_BYTES;
  private long intervalStartNs;

  AdmissionWindow(ProcessingLag lag, long nowNs) {
    this.lag = lag;
    intervalStartNs = nowNs;
  }

  long getCostBytes() {
    return costBytes;
  }

  /** Called for each append that arrives. */
  void updateSize(long nowNs) {
    long elapsedNs = nowNs - intervalStartNs;
    if (elapsedNs >= INTERVAL_NS) {
      intervalStartNs = nowNs;
      double targetBytes = MAX_COST_BYTES / computeDivisor(lag.finishInterval());
      costBytes =
          elapsedNs > MAX_IDLE_NS
              ? MAX_COST_BYTES
              : (long) Math.ceil(Math.sqrt(costBytes * targetBytes)); // Half of the way.
    }
  }

  /** From a lateness of 2, the window counts the obligations of appends instead of the appends. */
  private static double computeDivisor(ProcessingLag.Measurement lag) {
    return StrictMath.pow(lag.lateness(), SHRINK_EXPONENT)
        * StrictMath.pow(lag.fanOut(), Math.min(1, lag.lateness() - 1));
  }
}
