package dev.surety.core.admission;

import java.util.concurrent.TimeUnit;

/**
 * How much of its appends a partition may have in the log's queue and in flight. Each round of the
 * log then has room for the commits and outcomes of earlier events. If those still fall behind, the
 * window shrinks as their lag grows. Otherwise it grows with the commit time, which would limit the
 * rate. See journal/overload.md and journal/stable-under-load.md.
 */
final class AdmissionWindow {
  /** The base size: two events of the maximum size, or about 240 small appends. */
  static final int MAX_COST_BYTES = 2 << 20;

  /** Up to this commit time the window has its base size. */
  private static final long BASE_COMMIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The appends of this many windows and their later commands still fit into one round. */
  private static final int MAX_GROWTH_FACTOR = 4;

  /** Late effects show that the commit time is not the limit. This outlasts an oscillation. */
  private static final long GROWTH_PAUSE_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(2);

  /** The greatest lateness leaves a sixteenth. With an exponent of 2, the window oscillates. */
  private static final double SHRINK_EXPONENT = 4.0 / 3;

  /** Above this fan-out, a window that reopens at once builds seconds of lag before any shows. */
  private static final double MAX_REOPENING_FAN_OUT = 2;

  /** It then reopens to the size that the outcomes sustained, and by this factor an interval. */
  private static final double REOPENING_FACTOR = 1.1;

  private final ProcessingLag lag;
  private long costBytes = MAX_COST_BYTES;
  private long intervalStartNs;
  private long growthResumeNs = Long.MIN_VALUE;
  private double sustainedBytes;

  // These describe the appends that were committed in the current interval.
  private long appendCount;
  private double occupiedByteNs;

  AdmissionWindow(ProcessingLag lag, long nowNs) {
    this.lag = lag;
    intervalStartNs = nowNs;
  }

  long getCostBytes() {
    return costBytes;
  }

  boolean hadLateEffects(long nowNs) {
    return nowNs < growthResumeNs;
  }

  /** Counts an append that has occupied {@code appendCostBytes} for {@code durationNs}. */
  void recordAppend(long appendCostBytes, long durationNs) {
    lag.recordAppend(durationNs);
    appendCount++;
    occupiedByteNs += (double) appendCostBytes * durationNs;
  }

  /** Called for each append that arrives, with the recent commit time of an entry. */
  void updateSize(long nowNs, long commitNs) {
    long elapsedNs = nowNs - intervalStartNs;
    if (elapsedNs < INTERVAL_NS) {
      return;
    }
    intervalStartNs = nowNs;
    ProcessingLag.Measurement measurement = lag.finishInterval();
    if (measurement.lateness() > 1 && appendCount > 0) {
      growthResumeNs = nowNs + GROWTH_PAUSE_NS;
      // While effects are late, outcomes come as fast as they can.
      double appendsPerNs = measurement.outcomeCount() / measurement.fanOut() / elapsedNs;
      sustainedBytes = appendsPerNs * occupiedByteNs / appendCount;
    } else {
      sustainedBytes = Math.min(MAX_COST_BYTES, REOPENING_FACTOR * sustainedBytes);
    }
    appendCount = 0;
    occupiedByteNs = 0;
    double targetBytes = MAX_COST_BYTES / computeDivisor(measurement);
    if (!hadLateEffects(nowNs)) {
      // On saturated cores the commit time follows the window, so linear growth would feed itself.
      targetBytes *=
          Math.clamp(Math.sqrt((double) commitNs / BASE_COMMIT_NS), 1, MAX_GROWTH_FACTOR);
    } else if (measurement.fanOut() > MAX_REOPENING_FAN_OUT) {
      targetBytes = Math.min(targetBytes, Math.max(1, sustainedBytes));
    }
    costBytes =
        elapsedNs > MAX_IDLE_NS
            ? MAX_COST_BYTES
            : (long) Math.ceil(Math.sqrt(costBytes * targetBytes)); // Half of the way.
  }

  /** From a lateness of 2, the window counts the obligations of appends instead of the appends. */
  private static double computeDivisor(ProcessingLag.Measurement lag) {
    return StrictMath.pow(lag.lateness(), SHRINK_EXPONENT)
        * StrictMath.pow(lag.fanOut(), Math.min(1, lag.lateness() - 1));
  }
}
