package dev.surety.core.obligation;

import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderCounts;
import java.util.List;

/** The histogram of the time from an event, or from a not-before time, to the fulfilled outcome. */
public final class EffectLatency {
  /**
   * The buckets' inclusive upper bounds. Stored counts depend on them, so they can never change.
   */
  public static final List<Long> BOUNDS_MS =
      List.of(
          10L,
          25L,
          50L,
          100L,
          250L,
          500L,
          1_000L,
          2_500L,
          10_000L,
          60_000L,
          600_000L,
          3_600_000L,
          Long.MAX_VALUE);

  private EffectLatency() {}

  static void recordLatency(StreamWriter stream, OpenObligation obligation) {
    long dueAtMs = Math.max(obligation.getSourceTimeMs(), obligation.getNotBeforeMs());
    long latencyMs = Math.max(0, stream.nowMs - dueAtMs);
    int bucket = 0;
    while (latencyMs > BOUNDS_MS.get(bucket)) {
      bucket++;
    }
    ProviderCounts.Builder counts = stream.state.editCounts(obligation.getProvider());
    while (counts.getLatencyBucketsCount() <= bucket) {
      counts.addLatencyBuckets(0);
    }
    counts
        .setLatencyBuckets(bucket, counts.getLatencyBuckets(bucket) + 1)
        .setLatencySumMs(counts.getLatencySumMs() + latencyMs);
  }
}
