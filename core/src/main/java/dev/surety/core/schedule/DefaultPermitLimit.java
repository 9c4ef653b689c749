package dev.surety.core.schedule;

/**
 * One node's permit count for a provider without a concurrency limit.
 *
 * <p>A permit is held through the attempt's commit, the wait for a connection, and the call. While
 * the first two take longer than calls, the limit grows by the median of that ratio. See
 * journal/scale.md.
 */
final class DefaultPermitLimit {
  static final int MIN_PERMIT_COUNT = 1024;

  /** A crash or a sudden outage can leave the attempt of every permit in doubt. */
  static final int MAX_PERMIT_COUNT = 4096;

  /** One stalled commit delays every permit, and so raises the limit by this fraction. */
  private static final double STEP_PER_CALL = 0.125;

  /** Applies once more calls than there are permits were delayed, which no single stall causes. */
  private static final double FAST_STEP_PER_CALL = 1;

  /** More permits would lengthen the wait for a connection, until calls miss their send lease. */
  private static final long MAX_WAIT_NS = 300 * Timing.MILLISECOND_NS;

  private double permitCount = MIN_PERMIT_COUNT;

  /** Falls twice as fast as it rises, so that it is near zero while the limit is in balance. */
  private int delayedCallCount;

  /**
   * @param waitNs from the commit until the call had a connection
   */
  void recordCall(long commitNs, long waitNs, long callNs) {
    boolean grows =
        waitNs < MAX_WAIT_NS && commitNs + waitNs > callNs * (permitCount / MIN_PERMIT_COUNT);
    delayedCallCount = Math.clamp(delayedCallCount + (grows ? 1 : -2), 0, MAX_PERMIT_COUNT);
    double growthStep = delayedCallCount > permitCount ? FAST_STEP_PER_CALL : STEP_PER_CALL;
    double step = grows ? growthStep : -STEP_PER_CALL;
    permitCount = Math.clamp(permitCount + step, MIN_PERMIT_COUNT, MAX_PERMIT_COUNT);
  }

  int getPermitCount() {
    return (int) permitCount;
  }
}
