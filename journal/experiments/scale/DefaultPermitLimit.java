// The first version of DefaultPermitLimit. One stalled commit took it to its maximum. See ../../scale.md.
package dev.surety.core.schedule;

/**
 * One node's permit count for a provider without a concurrency limit.
 *
 * <p>A permit is held through the attempt's commit and then through the call. While commits take
 * longer than calls, the limit grows by that ratio, which keeps the mean number of calls in flight
 * below {@link #MIN_PERMIT_COUNT}. See journal/scale.md.
 */
final class DefaultPermitLimit {
  static final int MIN_PERMIT_COUNT = 1024;

  /** Bounds the attempts that a crash or a sudden outage leaves in doubt. */
  static final int MAX_PERMIT_COUNT = 4096;

  /** The calls of one log entry share a commit time, so the averages have to span several. */
  private static final int SMOOTHING_CALL_COUNT = 1024;

  private double meanCommitNs;
  private double meanCallNs;

  /**
   * @param callNs includes the wait for a connection
   */
  void recordCall(long commitNs, long callNs) {
    meanCommitNs += (commitNs - meanCommitNs) / SMOOTHING_CALL_COUNT;
    meanCallNs += (callNs - meanCallNs) / SMOOTHING_CALL_COUNT;
  }

  int getPermitCount() {
    double ratio = meanCommitNs / Math.max(1, meanCallNs);
    return Math.clamp((long) (MIN_PERMIT_COUNT * ratio), MIN_PERMIT_COUNT, MAX_PERMIT_COUNT);
  }
}
