package dev.surety.core.schedule;

import dev.surety.protocol.ScopeFault;
import dev.surety.protocol.ScopeGrant;
import dev.surety.protocol.ScopeReport;
import org.jspecify.annotations.Nullable;

/** What one node knows from the replies in one scope. It reacts at once and tells the issuer. */
final class ScopeHealth {
  /** With 1% of calls failing independently, this many in a row have a probability of 1e-16. */
  private static final int TRIP_FAILURE_COUNT = 8;

  /** So an outer breaker opens only if at least four of its inner scopes fail. */
  private static final int PROPAGATED_FAILURE_COUNT = 2;

  /**
   * Bound the time between the probes that are first sends, which is three times the fault's age.
   */
  private static final long MIN_SEND_PROBE_INTERVAL_NS = 2 * Timing.SECOND_NS;

  private static final long MAX_SEND_PROBE_INTERVAL_NS = 60 * Timing.SECOND_NS;

  private static final long MIN_LOSSY_PROBE_INTERVAL_NS = 10 * Timing.SECOND_NS;
  private static final long MAX_LOSSY_PROBE_INTERVAL_NS = 300 * Timing.SECOND_NS;

  private ScopeFault fault = ScopeFault.SCOPE_FAULT_NONE;
  private long faultStartNs;
  private boolean faultUnreported;
  private boolean throttled;

  /** The last reply was throttled, and has only paused the scope. */
  private boolean pausedAtSameRate;

  private boolean pauseUnreported;
  private long sameRateEndNs = Timing.DISTANT_PAST;
  private int unreportedThrottledCount;
  private long unreportedThrottledStartNs = Timing.DISTANT_PAST;
  private long retryNs = Timing.DISTANT_PAST;
  private long lastFirstSendNs = Timing.DISTANT_PAST;
  private long failureCount;
  private long consecutiveFailureCount;

  /** Unlike the counts above, this includes the failures that only an inner scope records. */
  private long unansweredCount;

  private final DistinctStreams failedStreams = new DistinctStreams();

  /**
   * Only the failure of a call that started later than this counts towards the breaker. Timeouts
   * end last, so after a burst they arrive in a row even if the provider is healthy.
   */
  private long lastSuccessStartNs;

  ScopeHealth(long nowNs) {
    lastSuccessStartNs = nowNs;
  }

  ScopeFault getFault() {
    return fault;
  }

  boolean hasFault() {
    return fault != ScopeFault.SCOPE_FAULT_NONE;
  }

  boolean isThrottled() {
    return throttled;
  }

  /** Returns the end of the longest Retry-After. */
  long getRetryNs() {
    return retryNs;
  }

  boolean isHealthy() {
    return !hasFault() && !wasThrottled() && failureCount == 0;
  }

  boolean wasThrottled() {
    return throttled || pausedAtSameRate;
  }

  boolean hasRepeatedFailures() {
    return failureCount > 1;
  }

  boolean hasUnreportedEvent() {
    return faultUnreported || pauseUnreported || unreportedThrottledStartNs != Timing.DISTANT_PAST;
  }

  /**
   * An open breaker probes with doubts, because a first send that fails is one more. A rare first
   * send keeps doubts that always fail from holding the breaker open.
   *
   * <p>Under a concurrency limit, other lanes follow the first failures. Retries would hold a slot
   * for one call_timeout each, and not show whether the lane or this node is at fault.
   */
  FairQueue.Mode getQueueMode(ScopeLimit limit, long nowNs) {
    if (!hasFault()) {
      boolean defersDoubts =
          limit.hasConcurrency()
              && unansweredCount > 0
              && unansweredCount < CallTracker.MIN_FAILURE_COUNT;
      return defersDoubts ? FairQueue.Mode.DOUBTS_LAST : FairQueue.Mode.NORMAL;
    }
    if (fault != ScopeFault.SCOPE_FAULT_CIRCUIT_OPEN) {
      return FairQueue.Mode.ALTERNATING;
    }
    return nowNs < getNextSendProbeNs(faultStartNs, Math.max(faultStartNs, lastFirstSendNs))
        ? FairQueue.Mode.DOUBTS_FIRST
        : FairQueue.Mode.ALTERNATING;
  }

  /** Each such probe can add a doubt, so their interval grows with the age of the fault. */
  static long getNextSendProbeNs(long startNs, long lastSendNs) {
    return lastSendNs
        + Math.clamp(
            3 * (lastSendNs - startNs), MIN_SEND_PROBE_INTERVAL_NS, MAX_SEND_PROBE_INTERVAL_NS);
  }

  long getFaultStartNs() {
    return faultStartNs;
  }

  void recordCallEnd(boolean failed) {
    unansweredCount = failed ? unansweredCount + 1 : 0;
  }

  void recordFirstSend(long nowNs) {
    lastFirstSendNs = nowNs;
  }

  /**
   * Records any definite reply.
   *
   * @param authorized whether the reply also shows that the route and the credentials work
   */
  void recordReply(long startNs, boolean authorized, long nowNs) {
    lastSuccessStartNs = Math.max(lastSuccessStartNs, startNs);
    failureCount = 0;
    consecutiveFailureCount = 0;
    failedStreams.clear();
    pausedAtSameRate &= !authorized;
    if (startNs >= faultStartNs && (authorized || fault == ScopeFault.SCOPE_FAULT_CIRCUIT_OPEN)) {
      setFault(ScopeFault.SCOPE_FAULT_NONE, nowNs);
    }
  }

  /**
   * Returns whether the failure also counts for the enclosing scope.
   *
   * @param stream of the call, or null if the failures of one stream may open this breaker
   */
  boolean recordFailure(long startNs, int weight, @Nullable String stream, long nowNs) {
    if (startNs >= lastSuccessStartNs) {
      consecutiveFailureCount += weight;
      if (stream != null) {
        failedStreams.addStream(stream);
      }
      if (consecutiveFailureCount >= TRIP_FAILURE_COUNT
          && (stream == null || failedStreams.areSeveral())
          && !hasFault()) {
        setFault(ScopeFault.SCOPE_FAULT_CIRCUIT_OPEN, nowNs);
      }
    }
    return ++failureCount <= PROPAGATED_FAILURE_COUNT;
  }

  void recordThrottled(long startNs, long retryAtNs) {
    throttled = true;
    unreportedThrottledCount++;
    unreportedThrottledStartNs = Math.max(unreportedThrottledStartNs, startNs);
    retryNs = Math.max(retryNs, retryAtNs);
  }

  void pauseAtSameRate(long retryAtNs) {
    pausedAtSameRate = true;
    pauseUnreported = true;
    sameRateEndNs = Math.max(sameRateEndNs, retryAtNs);
    retryNs = Math.max(retryNs, retryAtNs);
  }

  /** Suspends a scope whose probes each end as outcome_unknown, for three times the fault's age. */
  void delayLossyProbe(long nowNs) {
    long delayNs =
        Math.clamp(
            3 * (nowNs - faultStartNs), MIN_LOSSY_PROBE_INTERVAL_NS, MAX_LOSSY_PROBE_INTERVAL_NS);
    retryNs = Math.max(retryNs, nowNs + delayNs);
  }

  void savePause(Pause pause) {
    pause.retryNs = retryNs;
    pause.throttled = throttled;
    pause.pausedAtSameRate = pausedAtSameRate;
  }

  void restorePause(Pause pause) {
    retryNs = pause.retryNs;
    throttled = pause.throttled;
    pausedAtSameRate = pause.pausedAtSameRate;
    sameRateEndNs = pausedAtSameRate ? retryNs : Timing.DISTANT_PAST;
  }

  void endRetryAfter() {
    retryNs = Timing.DISTANT_PAST;
  }

  void setFault(ScopeFault newFault, long nowNs) {
    if (fault != newFault) {
      fault = newFault;
      faultStartNs = nowNs;
      faultUnreported = true;
    }
  }

  /** A new issuer does not know the fault. */
  void repeatFaultReport() {
    faultUnreported |= hasFault();
  }

  void addToReport(ScopeReport.Builder report, long nowNs) {
    if (faultUnreported) {
      report.setFault(fault);
    }
    if (unreportedThrottledStartNs != Timing.DISTANT_PAST) {
      report.setThrottledCount(unreportedThrottledCount);
      report.setThrottledStartAgeUs((nowNs - unreportedThrottledStartNs) / Timing.MICROSECOND_NS);
    }
    report.setRetryAfterUs(Math.max(0, retryNs - nowNs) / Timing.MICROSECOND_NS);
    report.setKeepsRate(nowNs < sameRateEndNs && !throttled);
    faultUnreported = false;
    pauseUnreported = false;
    unreportedThrottledCount = 0;
    unreportedThrottledStartNs = Timing.DISTANT_PAST;
  }

  /** Adopts the issuer's view, unless this node has seen something newer. */
  void applyGrant(ScopeGrant grant, long nowNs) {
    if (!faultUnreported && fault != grant.getFault()) {
      fault = grant.getFault();
      faultStartNs = nowNs;
      consecutiveFailureCount = 0;
      failedStreams.clear();
    }
    throttled = grant.getThrottled() || unreportedThrottledStartNs != Timing.DISTANT_PAST;
  }
}
