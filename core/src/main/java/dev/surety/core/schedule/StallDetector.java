package dev.surety.core.schedule;

import java.util.ArrayList;
import java.util.List;

/**
 * Detects a provider that accepts calls and answers none. The circuit breaker learns of that only
 * after the call timeout, and each call that starts until then ends in doubt.
 */
final class StallDetector {
  private static final int MIN_CALL_COUNT = 8;
  private static final int MIN_TARGET_COUNT = 4;
  private static final long MIN_SILENCE_NS = 250 * Timing.MILLISECOND_NS;

  /** Of the calls that started after the last reply: up to MIN_TARGET_COUNT distinct targets. */
  private final List<String> targets = new ArrayList<>();

  private int unansweredCount;
  private long firstStartNs;

  /** The latency estimate of TCP's retransmission timer (RFC 6298). Negative before any reply. */
  private long smoothedLatencyNs = -1;

  private long latencyVariationNs;

  /** Returns whether new calls should wait for a reply, or for the unanswered ones to time out. */
  boolean isStalled(long nowNs) {
    return unansweredCount >= MIN_CALL_COUNT
        && targets.size() >= MIN_TARGET_COUNT
        && smoothedLatencyNs >= 0
        && nowNs - firstStartNs
            > Math.max(MIN_SILENCE_NS, smoothedLatencyNs + 4 * latencyVariationNs);
  }

  void recordStart(String target, long nowNs) {
    if (unansweredCount++ == 0) {
      firstStartNs = nowNs;
      targets.clear();
    }
    if (targets.size() < MIN_TARGET_COUNT && !targets.contains(target)) {
      targets.add(target);
    }
  }

  void recordReply(long latencyNs) {
    unansweredCount = 0;
    if (smoothedLatencyNs < 0) {
      smoothedLatencyNs = latencyNs;
      latencyVariationNs = latencyNs / 2;
    } else {
      latencyVariationNs += (Math.abs(latencyNs - smoothedLatencyNs) - latencyVariationNs) / 4;
      smoothedLatencyNs += (latencyNs - smoothedLatencyNs) / 8;
    }
  }

  /** Ends a call that was passed to {@link #recordStart} at {@code startNs}. */
  void recordFailure(long startNs) {
    if (unansweredCount > 0 && startNs >= firstStartNs) {
      unansweredCount--;
    }
  }
}
