package dev.surety.core.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Detects an account or a target that accepts calls and answers none. The circuit breaker learns of
 * that only after the call timeout, and each call that starts until then ends in doubt.
 */
final class StallDetector {
  private static final int MIN_CALL_COUNT = 8;
  private static final int MIN_TARGET_COUNT = 4;

  /** The calls in flight that started after the last reply. */
  private static final class UnansweredCalls {
    int count;
    long firstStartNs;
    long lastStartNs;

    void addCall(long startNs) {
      lastStartNs = startNs;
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

  private final DistinctStreams monitoredStreams = new DistinctStreams();
  private final LatencyEstimate latency = new LatencyEstimate();
  private long lastStartNs;

  /** Returns whether new calls should wait for a reply, or for the unanswered ones to time out. */
  boolean isStalled(long nowNs) {
    return monitoredTargets.size() >= MIN_TARGET_COUNT
        && monitoredStreams.areSeveral()
        && isOverdue(monitoredCalls, nowNs);
  }

  /** Like {@link #isStalled}, for the calls to {@code target} alone. */
  boolean isTargetStalled(String target, long nowNs) {
    UnansweredCalls calls = callsByTarget.get(target);
    return calls != null && isOverdue(calls, nowNs);
  }

  /** While {@link #isStalled}: returns when one call may test whether the others are only lost. */
  long getProbeNs() {
    return ScopeHealth.getNextSendProbeNs(monitoredCalls.firstStartNs, lastStartNs);
  }

  /** Like {@link #getProbeNs}, while {@link #isTargetStalled}. */
  long getTargetProbeNs(String target) {
    UnansweredCalls calls = Objects.requireNonNull(callsByTarget.get(target));
    return ScopeHealth.getNextSendProbeNs(calls.firstStartNs, calls.lastStartNs);
  }

  /**
   * Returns whether {@code target} has enough unanswered calls to stall.
   *
   * @param monitored whether the call also counts for {@link #isStalled}
   */
  boolean recordStart(String stream, String target, boolean monitored, long nowNs) {
    lastStartNs = nowNs;
    if (monitored) {
      if (monitoredCalls.count == 0) {
        monitoredTargets.clear();
        monitoredStreams.clear();
      }
      monitoredCalls.addCall(nowNs);
      monitoredStreams.addStream(stream);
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
    latency.recordReply(latencyNs);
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
    return calls.count >= MIN_CALL_COUNT && nowNs - calls.firstStartNs > latency.getMaxSilenceNs();
  }
}
