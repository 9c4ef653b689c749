package dev.surety.harness.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What a run is entitled to.
 *
 * @param settleTimeout how long after the check starts a stream may still have an unprocessed event
 *     or an open obligation
 * @param backlogProviders providers at which the run leaves obligations open on purpose
 * @param maxExpiredShare the largest share of obligations that may expire
 * @param clockTolerance the largest difference between the clocks of clients and nodes
 * @param skippedRanges by stream, a bulk-loaded history that is not read
 * @param streamPrefix the providers' log entries for streams without this prefix belong to other
 *     runs
 */
public record CheckOptions(
    Duration settleTimeout,
    Set<String> backlogProviders,
    double maxExpiredShare,
    Duration clockTolerance,
    Map<String, OffsetRange> skippedRanges,
    String streamPrefix) {

  /** The offsets from {@code start} up to but excluding {@code end}. */
  public record OffsetRange(long start, long end) {}

  /** For a run on one machine with no provider outage. */
  public static final CheckOptions DEFAULT =
      new CheckOptions(Duration.ofMinutes(2), Set.of(), 0.05, Duration.ofMillis(2), Map.of(), "");

  public CheckOptions withSettleTimeout(Duration timeout) {
    return new CheckOptions(
        timeout, backlogProviders, maxExpiredShare, clockTolerance, skippedRanges, streamPrefix);
  }

  public CheckOptions withBacklogProviders(Set<String> providers) {
    return new CheckOptions(
        settleTimeout, providers, maxExpiredShare, clockTolerance, skippedRanges, streamPrefix);
  }

  /** Lifts the limit on expiries, which holds only outside an outage. */
  public CheckOptions withOutage() {
    return new CheckOptions(
        settleTimeout, backlogProviders, 1, clockTolerance, skippedRanges, streamPrefix);
  }

  public CheckOptions withClockTolerance(Duration tolerance) {
    return new CheckOptions(
        settleTimeout, backlogProviders, maxExpiredShare, tolerance, skippedRanges, streamPrefix);
  }

  /**
   * Skips a range that holds only effect.requested events without effects, which the send log
   * omits. The relay processor must still have counted each of them.
   */
  public CheckOptions withSkippedRange(String stream, long start, long end) {
    Map<String, OffsetRange> ranges = new HashMap<>(skippedRanges);
    ranges.put(stream, new OffsetRange(start, end));
    return new CheckOptions(
        settleTimeout, backlogProviders, maxExpiredShare, clockTolerance, ranges, streamPrefix);
  }

  public CheckOptions withStreamPrefix(String prefix) {
    return new CheckOptions(
        settleTimeout, backlogProviders, maxExpiredShare, clockTolerance, skippedRanges, prefix);
  }
}
