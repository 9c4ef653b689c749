package dev.surety.core.schedule;

/** Estimates the events of the last second from the counts of two consecutive seconds. */
public final class RateMeter {
  static final long HISTORY_NS = 2 * Timing.SECOND_NS;

  private long second;
  private int currentCount;
  private int previousCount;

  public void recordEvent(long nowNs) {
    advanceTo(nowNs);
    currentCount++;
  }

  public double getEventsPerSecond(long nowNs) {
    advanceTo(nowNs);
    double elapsedFraction = (double) Math.floorMod(nowNs, Timing.SECOND_NS) / Timing.SECOND_NS;
    return currentCount + previousCount * (1 - elapsedFraction);
  }

  private void advanceTo(long nowNs) {
    long nowSecond = Math.floorDiv(nowNs, Timing.SECOND_NS);
    if (nowSecond != second) {
      previousCount = nowSecond == second + 1 ? currentCount : 0;
      currentCount = 0;
      second = nowSecond;
    }
  }
}
