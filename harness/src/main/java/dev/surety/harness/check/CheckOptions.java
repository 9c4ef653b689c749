package dev.surety.harness.check;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a run is entitled to.
 *
 * @param settleTimeout how long after the check starts a stream may still have an unprocessed event
 *     or an open obligation
 * @param backlogProviders providers at which the run leaves obligations open on purpose
 * @param expiryScope the obligations of which at most 5% may expire
 * @param clockTolerance the largest difference between the clocks of clients and nodes
 * @param skippedRanges by stream, a bulk-loaded history that is not read
 * @param streamPrefix the providers' log entries for streams without this prefix belong to other
 *     runs
 * @param shortTtl if positive, a TTL that the workload gives to a random part of its obligations.
 *     {@link ExpiryCheck} then also compares them with the others
 */
public record CheckOptions(
    Duration settleTimeout,
    Set<String> backlogProviders,
    ExpiryScope expiryScope,
    Duration clockTolerance,
    Map<String, OffsetRange> skippedRanges,
    String streamPrefix,
    Duration shortTtl) {

  /** The offsets from {@code start} up to but excluding {@code end}. */
  public record OffsetRange(long start, long end) {}

  /** Selects the obligations that no outage and no deliberately short TTL affects. */
  public interface ExpiryScope {
    boolean contains(String stream, String provider, long recordedAtMs);
  }

  /** For a run on one machine with no provider outage. */
  public static final CheckOptions DEFAULT =
      new CheckOptions(
          Duration.ofMinutes(2),
          Set.of(),
          (_, _, _) -> true,
          Duration.ofMillis(2),
          Map.of(),
          "",
          Duration.ZERO);

  public CheckOptions withSettleTimeout(Duration timeout) {
    return new CheckOptions(
        timeout,
        backlogProviders,
        expiryScope,
        clockTolerance,
        skippedRanges,
        streamPrefix,
        shortTtl);
  }

  public CheckOptions withBacklogProviders(Set<String> providers) {
    return new CheckOptions(
        settleTimeout,
        providers,
        expiryScope,
        clockTolerance,
        skippedRanges,
        streamPrefix,
        shortTtl);
  }

  public CheckOptions withExpiryScope(ExpiryScope scope) {
    return new CheckOptions(
        settleTimeout,
        backlogProviders,
        scope,
        clockTolerance,
        skippedRanges,
        streamPrefix,
        shortTtl);
  }

  /** Raises the clock tolerance to {@code minTolerance}. */
  public CheckOptions withClockTolerance(Duration minTolerance) {
    Duration tolerance = Collections.max(List.of(clockTolerance, minTolerance));
    return new CheckOptions(
        settleTimeout,
        backlogProviders,
        expiryScope,
        tolerance,
        skippedRanges,
        streamPrefix,
        shortTtl);
  }

  /**
   * Skips a range that holds only effect.requested events without effects, which the send log
   * omits. The relay processor must still have counted each of them.
   */
  public CheckOptions withSkippedRange(String stream, long start, long end) {
    Map<String, OffsetRange> ranges = new HashMap<>(skippedRanges);
    ranges.put(stream, new OffsetRange(start, end));
    return new CheckOptions(
        settleTimeout,
        backlogProviders,
        expiryScope,
        clockTolerance,
        ranges,
        streamPrefix,
        shortTtl);
  }

  public CheckOptions withStreamPrefix(String prefix) {
    return new CheckOptions(
        settleTimeout,
        backlogProviders,
        expiryScope,
        clockTolerance,
        skippedRanges,
        prefix,
        shortTtl);
  }

  public CheckOptions withShortTtl(Duration ttl) {
    return new CheckOptions(
        settleTimeout,
        backlogProviders,
        expiryScope,
        clockTolerance,
        skippedRanges,
        streamPrefix,
        ttl);
  }
}
