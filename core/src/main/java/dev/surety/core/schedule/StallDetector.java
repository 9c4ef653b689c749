package dev.surety.core.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Detects an account or a target that accepts calls and answers none. The circuit breaker learns of
 * that only after the call timeout, and each call that starts until then ends in doubt.
 */
final class StallDetector {
  private static final int MIN_CALL_COUNT = 8;
  private static final int MIN_TARGET_COUNT = 4;
  private static final long MIN_SILENCE_NS = 250 * Timing.MILLISECOND_NS;
  private static final long INITIAL_SILENCE_NS = Timing.SECOND_NS;

  /** The calls in flight that started after the last reply. */
  private static final class UnansweredCalls {
    int count;
    long firstStartNs;

    void addCall(long startNs) {
      if (count++ == 0) {
        firstStartNs = startNs;
      }
    }

    void removeCall(long startNs) {
      if (count > 0 && startNs >= firstStartNs) {
        count--;
      }
    }
  }

  private final Map<String, UnansweredCalls> callsByTarget = new HashMap<>();
  private final UnansweredCalls monitoredCalls = new UnansweredCalls();

  /** Up to MIN_TARGET_COUNT distinct targets of {@code monitoredCalls}. */
  private final List<String> monitoredTargets = new ArrayList<>();

  /** The latency estimate of TCP's retransmission timer (RFC 6298). Negative before any reply. */
  private long smoothedLatencyNs = -1;

  private long latencyVariationNs;

  /** Returns whether new calls should wait for a reply, or for the unanswered ones to time out. */
  boolean isStalled(long nowNs) {
    return monitoredTargets.size() >= MIN_TARGET_COUNT && isOverdue(monitoredCalls, nowNs);
  }

  /** Like {@link #isStalled}, for the calls to {@code target} alone. */
  boolean isTargetStalled(String target, long nowNs) {
    UnansweredCalls calls = callsByTarget.get(target);
    return calls != null && isOverdue(calls, nowNs);
  }

  /**
   * Returns whether {@code target} has enough unanswered calls to stall.
   *
   * @param monitored whether the call also counts for {@link #isStalled}
   */
  boolean recordStart(String target, boolean monitored, long nowNs) {
    if (monitored) {
      if (monitoredCalls.count == 0) {
        monitoredTargets.clear();
      }
      monitoredCalls.addCall(nowNs);
      if (monitoredTargets.size() < MIN_TARGET_COUNT && !monitoredTargets.contains(target)) {
        monitoredTargets.add(target);
      }
    }
    UnansweredCalls calls = callsByTarget.computeIfAbsent(target, key -> new UnansweredCalls());
    calls.addCall(nowNs);
    return calls.count >= MIN_CALL_COUNT;
  }

  void recordReply(String target, long latencyNs) {
    monitoredCalls.count = 0;
    callsByTarget.remove(target);
    if (smoothedLatencyNs < 0) {
      smoothedLatencyNs = latencyNs;
      latencyVariationNs = latencyNs / 2;
    } else {
      latencyVariationNs += (Math.abs(latencyNs - smoothedLatencyNs) - latencyVariationNs) / 4;
      smoothedLatencyNs += (latencyNs - smoothedLatencyNs) / 8;
    }
  }

  /** Ends a call that was passed to {@link #recordStart} at {@code startNs}. */
  void recordFailure(String target, boolean monitored, long startNs) {
    if (monitored) {
      monitoredCalls.removeCall(startNs);
    }
    UnansweredCalls calls = callsByTarget.get(target);
    if (calls != null) {
      calls.removeCall(startNs);
      if (calls.count == 0) {
        callsByTarget.remove(target);
      }
    }
  }

  private boolean isOverdue(UnansweredCalls calls, long nowNs) {
    long silenceNs =
        smoothedLatencyNs < 0
            ? INITIAL_SILENCE_NS
            : Math.max(MIN_SILENCE_NS, smoothedLatencyNs + 4 * latencyVariationNs);
    return calls.count >= MIN_CALL_COUNT && nowNs - calls.firstStartNs > silenceNs;
  }
}
