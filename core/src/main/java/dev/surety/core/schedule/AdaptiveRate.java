package dev.surety.core.schedule;

/**
 * Follows a scope's real limit. The provider's allowance is empty at each throttled call, so the
 * calls that it accepted between two of them measure the limit. The rate restarts at that estimate
 * and grows until the next throttled call. See journal/stream-shares.md.
 */
final class AdaptiveRate {
  /** The rate grows by exp(GROWTH * x^3) after x steps: 4% after one, and fivefold after 3.4. */
  private static final double GROWTH = 0.04;

  /** A step takes a second, and this many accepted calls. */
  private static final double CALLS_PER_STEP = 15;

  /** The bounds of an estimate, as shares of the rate that was throttled. */
  private static final double FIRST_SHARE = 0.9;

  private static final double MAX_SHARE = 0.95;
  private static final double MIN_SHARE = 0.7;

  /** While no call is accepted, the rate starts between these, and doubles with each that is. */
  private static final double MAX_PROBES_PER_SECOND = 10;

  private static final double MIN_PROBES_PER_SECOND = 1;
  private static final double MIN_RATE_PER_SECOND = 1.0 / 60;

  /** The first estimate for a scope without a configured rate is at least this. */
  private static final double MIN_ESTIMATE_PER_SECOND = 2;

  /** Lets the replies of the calls in flight arrive, and every node drop its earlier tokens. */
  private static final long MIN_PAUSE_NS = 100 * Timing.MILLISECOND_NS;

  private static final long RECOVERY_NS = 120 * Timing.SECOND_NS;

  /** The time up to a throttled call. The calls that were in flight then still change its count. */
  private static final class Cycle {
    long endNs = Timing.DISTANT_PAST;

    /** 0 if no throttled call preceded it. */
    double seconds;

    long acceptedCount;
    double startPerSecond;
    double endPerSecond;
    double probesPerSecond = Double.POSITIVE_INFINITY;

    /** Such a cycle says nothing about the limit. */
    boolean isOutage() {
      return seconds > 0 && acceptedCount <= 0;
    }

    double estimateLimit() {
      if (seconds == 0) {
        return FIRST_SHARE * endPerSecond;
      }
      return isOutage()
          ? startPerSecond
          : Math.clamp(acceptedCount / seconds, MIN_SHARE * endPerSecond, MAX_SHARE * endPerSecond);
    }

    double getNextProbesPerSecond() {
      return isOutage()
          ? Math.clamp(probesPerSecond / 2, MIN_PROBES_PER_SECOND, MAX_PROBES_PER_SECOND)
          : Double.POSITIVE_INFINITY;
    }
  }

  private Cycle last = new Cycle();
  private long resumeNs = Timing.DISTANT_PAST;

  /** Since {@code resumeNs}. A call counts from its start until it is reported as throttled. */
  private long acceptedCount;

  /** Returns the time before which no call may start. */
  long getResumeNs() {
    return resumeNs;
  }

  /** Returns the time from which the configured rate applies again at the latest. */
  long getRecoveredNs() {
    return resumeNs + RECOVERY_NS;
  }

  double getRatePerSecond(double configuredPerSecond, long nowNs) {
    if (nowNs >= getRecoveredNs() || last.endPerSecond == 0) {
      return configuredPerSecond;
    }
    double steps =
        Math.min(toSeconds(Math.max(0, nowNs - resumeNs)), acceptedCount / CALLS_PER_STEP);
    double ratePerSecond =
        Math.min(
            last.estimateLimit() * StrictMath.exp(GROWTH * steps * steps * steps),
            last.getNextProbesPerSecond() * StrictMath.pow(2, (double) acceptedCount));
    return Math.min(configuredPerSecond, Math.max(MIN_RATE_PER_SECOND, ratePerSecond));
  }

  void recordStart(long startNs) {
    if (startNs < resumeNs) {
      last.acceptedCount++;
    } else {
      acceptedCount++;
    }
  }

  /**
   * Ends the cycle, unless the newest of {@code count} throttled calls, which started at {@code
   * startNs}, belongs to the last one.
   */
  void recordThrottled(
      long startNs, int count, double configuredPerSecond, double measuredPerSecond, long nowNs) {
    // A pause at the same rate ends no cycle, and each throttled call can extend it.
    if (startNs < resumeNs && last.endPerSecond > 0) {
      last.acceptedCount -= count;
      return;
    }
    var cycle = new Cycle();
    cycle.endNs = nowNs;
    cycle.seconds =
        nowNs < getRecoveredNs() && last.endPerSecond > 0 ? toSeconds(nowNs - last.endNs) : 0;
    cycle.acceptedCount = acceptedCount - count;
    cycle.startPerSecond = last.estimateLimit();
    cycle.endPerSecond = getRatePerSecond(configuredPerSecond, nowNs);
    if (Double.isInfinite(configuredPerSecond)) { // Nothing else bounds the growth.
      double usedPerSecond = Math.max(MIN_ESTIMATE_PER_SECOND, measuredPerSecond);
      cycle.endPerSecond =
          Math.min(cycle.endPerSecond, Math.max(2 * cycle.startPerSecond, usedPerSecond));
    }
    cycle.probesPerSecond = last.getNextProbesPerSecond();
    last = cycle;
    acceptedCount = 0;
    pauseUntil(nowNs + MIN_PAUSE_NS);
  }

  void pauseUntil(long endNs) {
    resumeNs = Math.max(resumeNs, endNs);
  }

  private static double toSeconds(long durationNs) {
    return (double) durationNs / Timing.SECOND_NS;
  }
}
