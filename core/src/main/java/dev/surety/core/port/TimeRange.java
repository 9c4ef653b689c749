package dev.surety.core.port;

/**
 * The bounds of the current time, in epoch milliseconds. They are equal while clocks agree.
 *
 * @param earliestMs has certainly been reached, and so decides whether anything is due
 * @param latestMs has certainly not been passed, and so dates records, from which durations count
 */
public record TimeRange(long earliestMs, long latestMs) {
  public static TimeRange of(long timeMs) {
    return new TimeRange(timeMs, timeMs);
  }

  public long getUncertaintyMs() {
    return latestMs - earliestMs;
  }

  /** Returns the time in this range that is nearest to {@code timeMs}. */
  public long clampTime(long timeMs) {
    return Math.clamp(timeMs, earliestMs, latestMs);
  }

  public long getMinDistanceMs(long timeMs) {
    return Math.abs(timeMs - clampTime(timeMs));
  }

  public long getMaxDistanceMs(long timeMs) {
    return Math.max(timeMs - earliestMs, latestMs - timeMs);
  }
}
