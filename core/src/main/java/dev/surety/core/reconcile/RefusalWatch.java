package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.port.RefusalLog;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;

/** Decides when the repeated refusal of one obligation is about its content, and so is final. */
final class RefusalWatch {
  private static final long DEFAULT_TIMEOUT_MS = DAYS.toMillis(1);

  /** Longer than the cache of secrets, through which one node can use two values at once. */
  private static final long CONFIRMATION_NS = SECONDS.toNanos(3);

  /** After a longer gap between a success and a refusal, the configuration may have changed. */
  static final long MAX_GAP_NS = MILLISECONDS.toNanos(500);

  final RefusalLog.Scope scope;
  private final RefusalLog log;
  private final long firstRefusalNs;
  private final long earlierElapsedMs;
  private long confirmationEndNs = Long.MAX_VALUE;

  /** The scope's count of first refusals when the confirmation began. */
  private long confirmedRefusalCount;

  /** Starts with the first refusal that this leader receives. */
  RefusalWatch(RefusalLog log, RefusalLog.Scope scope, long earlierElapsedMs, long nowNs) {
    this.log = log;
    this.scope = scope;
    this.earlierElapsedMs = earlierElapsedMs;
    firstRefusalNs = nowNs;
    log.recordFirstRefusal(scope);
  }

  /**
   * Returns the time since the last reply, if that was a refusal. No watch measures it while the
   * lane is evicted. The monotonic {@code termAgeMs} bounds the error from a step of the wall
   * clock.
   */
  static long getUnwatchedMs(OpenObligation obligation, long nowMs, long termAgeMs) {
    List<Evidence> replies = obligation.getHistory().getEvidenceList();
    return !replies.isEmpty() && replies.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_REFUSED
        ? Math.clamp(nowMs - replies.getLast().getTimeMs(), 0, termAgeMs)
        : 0;
  }

  static long getTimeoutMs(ProviderDefinition provider) {
    return provider.getRefusalTimeoutMs() > 0 ? provider.getRefusalTimeoutMs() : DEFAULT_TIMEOUT_MS;
  }

  long getElapsedMs(long nowNs) {
    return earlierElapsedMs + NANOSECONDS.toMillis(nowNs - firstRefusalNs);
  }

  /** Counts {@code refusal}, and returns whether it is final. */
  boolean recordRefusal(
      Evidence refusal, ProviderDefinition provider, long callStartNs, long nowNs) {
    long elapsedMs = getElapsedMs(nowNs);
    long timeoutMs = getTimeoutMs(provider);
    return refusal.getReplayed()
        ? elapsedMs >= getReplayTimeoutMs(provider, timeoutMs)
        : confirmRefusal(callStartNs, nowNs) || elapsedMs >= timeoutMs;
  }

  /**
   * A replay does not show that its cause persists. So a timeout that lasts until the provider may
   * forget the key also waits for the current reply that follows.
   */
  private static long getReplayTimeoutMs(ProviderDefinition provider, long timeoutMs) {
    long retentionMs = provider.getContract().getKeyRetentionMs();
    return timeoutMs < retentionMs ? timeoutMs : timeoutMs + retentionMs;
  }

  /** Advances the confirmation by other work, and returns whether it is complete. */
  private boolean confirmRefusal(long callStartNs, long nowNs) {
    boolean othersSucceed = hasOtherWorkSucceeded(firstRefusalNs, nowNs);
    boolean followsSuccess = hasOtherWorkSucceeded(callStartNs - MAX_GAP_NS, nowNs);
    if (!followsSuccess && isConfirmationVoid()) {
      confirmationEndNs = Long.MAX_VALUE;
    } else if (followsSuccess && confirmationEndNs == Long.MAX_VALUE) {
      confirmationEndNs = nowNs + CONFIRMATION_NS;
      confirmedRefusalCount = log.getFirstRefusalCount(scope);
    }
    return othersSucceed && callStartNs >= confirmationEndNs;
  }

  /**
   * Whether a call that starts now is next to a success, and the confirmation needs such a call.
   */
  boolean shouldRetryNow(long nowNs) {
    return (confirmationEndNs == Long.MAX_VALUE
            || (nowNs >= confirmationEndNs && isConfirmationVoid()))
        && hasOtherWorkSucceeded(nowNs - MAX_GAP_NS, nowNs);
  }

  void recordRecovery() {
    log.recordRecovery(scope);
  }

  /** Whether further work was refused after the success that began the confirmation. */
  private boolean isConfirmationVoid() {
    return confirmedRefusalCount != log.getFirstRefusalCount(scope);
  }

  private boolean hasOtherWorkSucceeded(long sinceNs, long nowNs) {
    return log.acceptsOtherWork(scope, nowNs - firstRefusalNs, nowNs - sinceNs);
  }
}
