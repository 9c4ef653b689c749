package dev.surety.core.schedule;

/**
 * Lowers a scope's rate after throttled calls, and raises it again: slowly at first, then faster.
 */
final class AdaptiveRate {
  private static final double DECREASE_FACTOR = 0.8;

  /** Applies if the lowered rate is throttled within {@code REPEAT_NS}: it was far too high. */
  private static final double REPEATED_DECREASE_FACTOR = 0.6;

  private static final long REPEAT_NS = Timing.SECOND_NS;

  /** The rate grows by exp(LINEAR_GROWTH * t + QUADRATIC_GROWTH * t * t) in t seconds. */
  private static final double LINEAR_GROWTH = 0.015;

  private static final double QUADRATIC_GROWTH = 0.0005;
  private static final double MIN_RATE_PER_SECOND = 1.0 / 60;

  /** The first estimate for a scope without a configured rate is at least this. */
  private static final double MIN_ESTIMATE_PER_SECOND = 2;

  /** Lets the provider's bucket refill a little, and every node drop its earlier tokens. */
  private static final long MIN_PAUSE_NS = 100 * Timing.MILLISECOND_NS;

  private static final long RECOVERY_NS = 120 * Timing.SECOND_NS;

  private double loweredRatePerSecond;
  private long resumeNs = Timing.DISTANT_PAST;

  /** Returns the time before which no call may start. */
  long getResumeNs() {
    return resumeNs;
  }

  /** Returns the time from which the configured rate applies again at the latest. */
  long getRecoveredNs() {
    return resumeNs + RECOVERY_NS;
  }

  double getRatePerSecond(double configuredPerSecond, long nowNs) {
    if (nowNs >= getRecoveredNs() || loweredRatePerSecond == 0) {
      return configuredPerSecond;
    }
    double seconds = (double) Math.max(0, nowNs - resumeNs) / Timing.SECOND_NS;
    double growth = StrictMath.exp((LINEAR_GROWTH + QUADRATIC_GROWTH * seconds) * seconds);
    return Math.min(configuredPerSecond, loweredRatePerSecond * growth);
  }

  /**
   * Lowers the rate, unless the call that started at {@code startNs} predates the last decrease.
   */
  void recordThrottled(
      long startNs, double configuredPerSecond, double measuredPerSecond, long nowNs) {
    if (startNs < resumeNs) {
      return;
    }
    double ratePerSecond = getRatePerSecond(configuredPerSecond, nowNs);
    if (Double.isInfinite(ratePerSecond)) {
      ratePerSecond = Math.max(MIN_ESTIMATE_PER_SECOND, measuredPerSecond);
    }
    double factor = startNs - resumeNs < REPEAT_NS ? REPEATED_DECREASE_FACTOR : DECREASE_FACTOR;
    loweredRatePerSecond = Math.max(MIN_RATE_PER_SECOND, ratePerSecond * factor);
    pauseUntil(nowNs + MIN_PAUSE_NS);
  }

  void pauseUntil(long endNs) {
    resumeNs = Math.max(resumeNs, endNs);
  }
}
