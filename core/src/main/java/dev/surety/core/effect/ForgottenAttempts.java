package dev.surety.core.effect;

import dev.surety.core.effect.EvidenceRules.Transition;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;

/**
 * The doubt that a restore or a forced recovery adds, as pure functions. The provider's retention
 * is measured from the earliest time at which a forgotten attempt can have been made.
 */
public final class ForgottenAttempts {
  /** How far the clocks of the forgotten history may have been ahead of those of the recovery. */
  private static final long MAX_CLOCK_ERROR_MS = 600_000;

  private ForgottenAttempts() {}

  /** Whether a history that ended before {@code recoveredAtMs} can have reached {@code timeMs}. */
  public static boolean mayHaveReached(long timeMs, long recoveredAtMs) {
    return timeMs <= recoveredAtMs + MAX_CLOCK_ERROR_MS;
  }

  /** Returns the earliest time at which a forgotten history can have processed {@code source}. */
  public static long getEarliestTimeMs(StreamRecord source) {
    if (source.hasForgottenTime()) {
      return source.getForgottenTime().getEarliestMs();
    }
    return source.hasOriginTimeMs() ? source.getOriginTimeMs() : source.getTimeMs();
  }

  /**
   * Returns the bound for a timer that is set for {@code source}. Its own delay does not count,
   * because a due time such as "next midnight" can have been much nearer at the first processing.
   */
  public static ForgottenTime boundTimer(StreamRecord source, long delayMs) {
    return ForgottenTime.newBuilder()
        .setEarliestMs(getEarliestTimeMs(source) + source.getForgottenTime().getDelayMs())
        .setDelayMs(Math.max(0, delayMs))
        .build();
  }

  /** Returns {@code obligation} with an open attempt, unless none can have been forgotten. */
  public static OpenObligation addDoubt(
      OpenObligation obligation, ProviderDefinition provider, long recoveredAtMs) {
    long recordedAtMs = obligation.getRecordedAtMs();
    boolean predatesRecovery = !obligation.getRecordedAgain() && recordedAtMs < recoveredAtMs;
    if (predatesRecovery && !mayHaveReached(obligation.getNotBeforeMs(), recoveredAtMs)) {
      return obligation;
    }
    long earliestMs =
        predatesRecovery
            ? Math.clamp(obligation.getNotBeforeMs(), recordedAtMs, recoveredAtMs)
            : obligation.getSourceTimeMs();
    OpenObligation.Builder result =
        Attempts.assumeForgottenAttempt(obligation, provider, recoveredAtMs).toBuilder();
    if (!obligation.hasKeyWindowOpenedAtMs()) {
      result.setKeyWindowOpenedAtMs(earliestMs);
    }
    result
        .getHistoryBuilder()
        .getAttemptsBuilder(result.getHistory().getAttemptsCount() - 1)
        .setRetentionEndMs(earliestMs + getRetentionMs(provider));
    return result.build();
  }

  /**
   * Corrects the {@code transition} that {@code evidence} causes. A provider that may have
   * forgotten the effect also answers absent or aborted, and no later answer can prove more.
   */
  public static Transition limitToRetention(
      OpenObligation obligation, Evidence evidence, Transition transition, long nowMs) {
    boolean isAborted = evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED;
    if ((!isAborted && evidence.getKind() != EvidenceKind.EVIDENCE_KIND_ABSENT)
        || !isPastRetention(obligation, nowMs)) {
      return transition;
    }
    if (transition.outcome() == null && EffectRules.mayHaveEffect(transition.obligation())) {
      return new Transition(obligation, null);
    }
    String message =
        "A restore may have forgotten a request that is older than the provider's retention";
    return new Transition(
        obligation, EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, message));
  }

  private static boolean isPastRetention(OpenObligation obligation, long nowMs) {
    return obligation.getHistory().getAttemptsList().stream()
        .filter(attempt -> attempt.getOpen() && attempt.hasRetentionEndMs())
        .anyMatch(
            attempt -> obligation.getKeyWindowClosed() || nowMs >= attempt.getRetentionEndMs());
  }

  /** A lookup has to report an effect for doubt_timeout, unless its key is pruned earlier. */
  private static long getRetentionMs(ProviderDefinition provider) {
    Contract contract = provider.getContract();
    return contract.hasKeyRetentionMs()
        ? Math.min(Contracts.getKeyWindowMs(contract), provider.getDoubtTimeoutMs())
        : provider.getDoubtTimeoutMs();
  }
}
