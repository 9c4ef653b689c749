package dev.surety.core.state;

import dev.surety.protocol.ClusterConfigurationOrBuilder;
import dev.surety.protocol.RetentionRule;

/** Selects a stream's retention rule, and computes when its history is due for a trim. */
public final class RetentionPolicy {
  /** The due time of what is never deleted. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long MIN_INTERVAL_MS = 1_000;
  private static final long MAX_INTERVAL_MS = 3_600_000;

  private RetentionPolicy() {}

  /** Returns the rule with the longest prefix of {@code stream}, or one that deletes nothing. */
  public static RetentionRule selectRule(
      ClusterConfigurationOrBuilder configuration, String stream) {
    // The rules are sorted by prefix, so the last match is the longest.
    for (int index = configuration.getRetentionRulesCount() - 1; index >= 0; index--) {
      RetentionRule rule = configuration.getRetentionRules(index);
      if (stream.startsWith(rule.getPrefix())) {
        return rule;
      }
    }
    return RetentionRule.getDefaultInstance();
  }

  /**
   * Returns the id generation of a new event, which exceeds that of every event whose id was
   * deleted. It changes only once in a deduplication period, so that an append which is repeated
   * after a recovery has lost it mostly keeps its keys.
   */
  public static long computeIdGeneration(StreamWriter stream) {
    long expiredMs = stream.getTrimState().getExpiredIdTimeMs();
    if (expiredMs == 0) {
      return 0;
    }
    long periodMs =
        selectRule(stream.state.getConfiguration(), stream.keys.getStream()).getDeduplicationMs();
    return Math.max(expiredMs + 1, periodMs == 0 ? 0 : stream.nowMs / periodMs * periodMs);
  }

  /** Returns the shortest retention of any rule, or {@link #NEVER}. */
  public static long getMinRetentionMs(ClusterConfigurationOrBuilder configuration) {
    long minMs = NEVER;
    for (int index = 0; index < configuration.getRetentionRulesCount(); index++) {
      minMs =
          Math.min(minMs, getExpiryMs(0, configuration.getRetentionRules(index).getRetentionMs()));
    }
    return minMs;
  }

  /** Returns the time from which something dated {@code timeMs} may be deleted. 0 has no end. */
  public static long getExpiryMs(long timeMs, long periodMs) {
    return periodMs == 0 ? NEVER : timeMs + periodMs;
  }

  /** Follows the expiry by one interval, so that a trim deletes more than one record. */
  public static long getDueMs(long timeMs, long periodMs) {
    return periodMs == 0 ? NEVER : timeMs + periodMs + getIntervalMs(periodMs);
  }

  /** Returns the time between two trims of a stream that is in use, or blocked. */
  public static long getIntervalMs(long periodMs) {
    return Math.clamp(periodMs / 10, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
  }
}
