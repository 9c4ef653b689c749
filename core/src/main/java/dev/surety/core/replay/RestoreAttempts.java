package dev.surety.core.replay;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRetention;
import dev.surety.core.effect.EvidenceRules.Transition;
import dev.surety.core.effect.Step;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/**
 * The doubt that a restore or a forced recovery adds, as pure functions. The provider's retention
 * is measured from the earliest time at which a forgotten attempt can have been made.
 */
public final class RestoreAttempts {
  /** How far the clocks of the forgotten history may have been ahead of those of the recovery. */
  private static final long MAX_CLOCK_ERROR_MS = 600_000;

  /** No clock survives a restore, so even a short doubt_timeout reserves this for their error. */
  private static final long MIN_CLOCK_MARGIN_MS = 60_000;

  private static final long LOOKUP_WATCH_MS = 30_000;

  private RestoreAttempts() {}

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
        .setAmbiguityDepth(source.getForgottenTime().getAmbiguityDepth())
        .setMayShareKey(source.getForgottenTime().getMayShareKey())
        .setFollowsRace(source.getForgottenTime().getFollowsRace())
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
    // The attempt must not lapse while its key window is still open.
    long startedAtMs = Math.max(recoveredAtMs, earliestMs);
    OpenObligation.Builder result =
        Attempts.assumeUnrecordedAttempt(obligation, provider, startedAtMs).toBuilder();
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
   * Corrects the {@code transition} that {@code evidence} causes. A provider also answers absent or
   * aborted if it has pruned the effect, or if the lookup lacks a handle that was forgotten.
   */
  public static Transition limitToRetention(
      OpenObligation obligation,
      Contract contract,
      Evidence evidence,
      Transition transition,
      TimeRange now) {
    EvidenceKind kind = evidence.getKind();
    if (kind != EvidenceKind.EVIDENCE_KIND_ABORTED && kind != EvidenceKind.EVIDENCE_KIND_ABSENT) {
      return transition;
    }
    long endMs = getRetentionEndMs(obligation);
    boolean lacksHandle = contract.getPrepare() && obligation.getHandle().isEmpty();
    if (endMs == Long.MAX_VALUE || (now.latestMs() < endMs && !lacksHandle)) {
      return transition;
    }
    boolean endsDoubt =
        transition.outcome() != null || !EffectRules.mayHaveEffect(transition.obligation());
    if (endsDoubt && now.earliestMs() >= endMs) {
      String message =
          "A restore may have forgotten a request that is older than the provider's retention";
      return new Transition(
          obligation, EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, message));
    }
    return new Transition(
        transition.obligation().toBuilder().setHistory(obligation.getHistory()).build(), null);
  }

  /**
   * The doubts of a restore start together, so a lane's next head continues the watch of the last.
   * A head that can still ask the provider gets a watch of its own, which is short if it can only
   * look up and the provider answers lookups.
   */
  public static void continueDoubtWatch(
      OpenObligation settled,
      OpenObligation.Builder next,
      ProviderDefinition provider,
      TimeRange now,
      boolean limitsStep) {
    OpenObligation head = EffectRules.advanceTime(next.build(), provider.getContract(), now, false);
    if (head.getDoubtStartedAtMs() != settled.getDoubtStartedAtMs() || !hasOpenAttempt(head)) {
      return;
    }
    Step step = EffectRules.decideStepWithoutGivingUp(head, provider, now, /* lookedUp= */ true);
    step = limitsStep ? limitStep(head, provider.getContract(), step) : step;
    List<Evidence> evidence = settled.getHistory().getEvidenceList();
    if (step == Step.WAIT) {
      next.setDoubtWatchedMs(settled.getDoubtWatchedMs());
    } else if (step == Step.LOOKUP
        && !evidence.isEmpty()
        && evidence.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT) {
      next.setDoubtWatchedMs(Math.max(0, settled.getDoubtWatchedMs() - LOOKUP_WATCH_MS));
    }
  }

  /**
   * Replaces the first send of a withdrawn obligation after a recovery. The forgotten history may
   * have dropped it, and gone on with its lane.
   */
  private static Step limitStep(OpenObligation obligation, Contract contract, Step step) {
    if (step != Step.SEND || !isWithheld(obligation)) {
      return step;
    }
    return contract.hasLookupLagMs() ? Step.LOOKUP : Step.WAIT;
  }

  /**
   * Whether an obligation that {@link #limitStep} withholds can get no further evidence, and no
   * forgotten request can still arrive. Waiting for doubt_timeout would cost its lane's key
   * windows.
   */
  public static boolean isPermanentlyBlocked(
      OpenObligation obligation,
      Contract contract,
      TimeRange now,
      List<Integer> lapsedAttemptNumbers) {
    if (!isWithheld(obligation)
        || obligation.hasPreviousOffset()
        || contract.getAbort()
        || Contracts.canProveAbsenceByLookup(contract)
        || !contract.hasKeyRetentionMs()) {
      return false;
    }
    // No request is delayed by more than a quarter of key_retention.
    long lapsedAtMs =
        obligation.getHistory().getAttemptsList().stream()
                .filter(Attempt::getOpen)
                .mapToLong(Attempt::getStartedAtMs)
                .max()
                .orElseThrow()
            + contract.getKeyRetentionMs() / 4;
    if (contract.hasRequestLifetimeMs()) {
      return Attempts.haveLapsed(obligation, lapsedAttemptNumbers);
    }
    return contract.hasLookupLagMs()
        ? obligation.getHistory().getEvidenceList().stream()
            .anyMatch(
                evidence ->
                    evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT
                        && evidence.getTimeMs() >= lapsedAtMs)
        : now.earliestMs() >= lapsedAtMs;
  }

  /** Whether an abort of a doubt that {@link EffectRules#needsAbortForProof} accepts is a proof. */
  public static boolean allowsAbortAsProof(OpenObligation obligation, Contract contract) {
    return !hasOpenAttempt(obligation)
        || EffectRules.hasInconclusiveSend(obligation)
        || isResolvableOnlyByAbort(obligation, contract);
  }

  /**
   * Whether a restored doubt has no key for a resend, while an abort can still reach what the
   * forgotten history sent: its endpoint and key are certain, and it has any handle that it needs.
   */
  private static boolean isResolvableOnlyByAbort(OpenObligation obligation, Contract contract) {
    return !contract.hasKeyRetentionMs()
        && !obligation.getKeyWindowClosed()
        && !(contract.getPrepare() && obligation.getHandle().isEmpty())
        && hasOpenAttempt(obligation);
  }

  private static boolean isWithheld(OpenObligation obligation) {
    return (EffectRules.isWithdrawn(obligation)
            || obligation.getDeferredWithdrawalCause() != Cause.CAUSE_NONE)
        && isUnsentSinceRecovery(obligation);
  }

  /** Whether a recovery has put the obligation in doubt, and no attempt since then is open. */
  public static boolean isUnsentSinceRecovery(OpenObligation obligation) {
    List<Attempt> open =
        obligation.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).toList();
    return !obligation.getAccepted() && !open.isEmpty() && open.getLast().hasRetentionEndMs();
  }

  /**
   * Whether no absence can be proved, because the provider's retention may have ended at any time:
   * by a forgotten cleanup, or within the error of the clocks.
   */
  public static boolean isRetentionUnknown(ProviderDefinition provider) {
    return provider.getContract().getCleanup()
        || (!provider.getContract().hasKeyRetentionMs()
            && getLookupRetentionMs(provider) <= MIN_CLOCK_MARGIN_MS);
  }

  /** Whether an open attempt stands for forgotten ones. */
  public static boolean hasOpenAttempt(OpenObligation obligation) {
    return getRetentionEndMs(obligation) != Long.MAX_VALUE;
  }

  /** Returns Long.MAX_VALUE if no open attempt stands for forgotten ones. */
  private static long getRetentionEndMs(OpenObligation obligation) {
    return obligation.getHistory().getAttemptsList().stream()
        .filter(attempt -> attempt.getOpen() && attempt.hasRetentionEndMs())
        .mapToLong(
            attempt ->
                obligation.getKeyWindowClosed() ? Long.MIN_VALUE : attempt.getRetentionEndMs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Half of the retention is the margin for clock error. */
  private static long getRetentionMs(ProviderDefinition provider) {
    Contract contract = provider.getContract();
    long retentionMs = getLookupRetentionMs(provider) / 2;
    return contract.hasKeyRetentionMs()
        ? Math.min(Contracts.getKeyWindowMs(contract), retentionMs)
        : retentionMs;
  }

  private static long getLookupRetentionMs(ProviderDefinition provider) {
    return EvidenceRetention.limitToLookupRetention(
        provider.getContract(), provider.getDoubtTimeoutMs());
  }
}
