package dev.surety.core.restore;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.effect.Step;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.ClusterConfigurationOrBuilder;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a recovery that lost history, as pure functions: an obligation that is in the
 * backup, or descends from a record or timer in it, is withheld. It is never sent, and ends as
 * outcome_unknown. One that the backup has first gets a lookup, where only applied counts.
 *
 * <p>Records and timers inherit the recovery count of their cause, which is how descent is known.
 *
 * @param lossyCount the recovery count of the last recovery that lost history, or 0
 * @param recoveredAtMs when the partition learned of the last recovery
 */
public record RestorePolicy(int lossyCount, long recoveredAtMs) {
  /** Beyond it, a processor that answers each failure with an obligation is slowed down. */
  private static final int MAX_UNDELAYED_DEPTH = 16;

  public static int getLossyCount(ClusterConfigurationOrBuilder configuration) {
    return configuration.hasLossyRecoveryCount()
        ? configuration.getLossyRecoveryCount()
        : configuration.getRecoveryCount();
  }

  /** Whether a lost history may have acted on the record or timer with {@code recoveryCount}. */
  public boolean predatesLoss(int recoveryCount) {
    return recoveryCount < lossyCount;
  }

  /** Always true in a cluster that has lost no history. */
  public boolean isChecked(OpenObligation obligation) {
    return obligation.getCheckedRecoveryCount() >= lossyCount;
  }

  /**
   * Decides whether {@code obligation} is withheld. If so, one open attempt stands for the lost
   * ones, so that no withdrawal can claim that there was no effect.
   *
   * @param record the one that recorded {@code obligation}
   */
  public OpenObligation checkObligation(
      OpenObligation obligation, StreamRecord record, ProviderDefinition provider) {
    OpenObligation.Builder result = obligation.toBuilder().setCheckedRecoveryCount(lossyCount);
    if (!predatesLoss(record.getRecoveryCount())) {
      return result.build();
    }
    result
        .setWithheld(true)
        .setInWithheldLoop(record.getWithheldDepth() > MAX_UNDELAYED_DEPTH)
        .clearAccepted()
        .clearAcceptanceInDoubt()
        .clearRefusal()
        .clearCredentialFingerprint();
    OpenObligation doubt =
        Attempts.assumeUnrecordedAttempt(result.build(), provider, recoveredAtMs);
    return Attempts.startDoubt(doubt.toBuilder(), recoveredAtMs).build();
  }

  /** Returns WAIT, LOOKUP or GIVE_UP for a withheld obligation. */
  public static Step decideStep(
      OpenObligation obligation, ProviderDefinition provider, TimeRange now) {
    if (obligation.hasPreviousOffset() || getRemainingDelayMs(obligation, provider, now) > 0) {
      return Step.WAIT;
    }
    long doubtTimeoutMs = provider.getDoubtTimeoutMs();
    if (!provider.getContract().hasLookupLagMs() || !hasOwnKey(obligation)) {
      return PendingReplies.mayStillRun(obligation, doubtTimeoutMs, now.earliestMs())
          ? Step.WAIT
          : Step.GIVE_UP;
    }
    Evidence reply = findLastLookup(obligation);
    if (reply == null || isPending(reply)) {
      return Step.LOOKUP;
    }
    return switch (reply.getKind()) {
      case EVIDENCE_KIND_THROTTLED -> Step.LOOKUP;
      case EVIDENCE_KIND_ABSENT,
          EVIDENCE_KIND_DECLINED,
          EVIDENCE_KIND_DECLINED_PENDING_ABORT,
          EVIDENCE_KIND_ABORTED,
          EVIDENCE_KIND_INVALID,
          EVIDENCE_KIND_UNTRACEABLE ->
          Step.GIVE_UP;
      default ->
          now.getMinDistanceMs(obligation.getDoubtStartedAtMs()) < doubtTimeoutMs
              ? Step.LOOKUP
              : Step.GIVE_UP;
    };
  }

  /** Returns for how long a withheld obligation has to keep its lane's later work waiting. */
  public static long getRemainingDelayMs(
      OpenObligation obligation, ProviderDefinition provider, TimeRange now) {
    long delayMs =
        obligation.getInWithheldLoop()
            ? provider.getDoubtTimeoutMs() - now.getMinDistanceMs(obligation.getRecordedAtMs())
            : 0;
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      if (attempt.getOpen()) {
        long callMs = attempt.getCallClosed() ? 0 : Contracts.getMaxCallMs(provider);
        long ageMs = now.getMinDistanceMs(attempt.getStartedAtMs());
        delayMs = Math.max(delayMs, callMs + getLapseMs(provider.getContract()) - ageMs);
      }
    }
    return delayMs;
  }

  /** Returns for how long a lost request can still take effect, or have an invisible one. */
  public long getRemainingLapseMs(Contract contract, TimeRange now) {
    return Math.max(0, getLapseMs(contract) - now.getMinDistanceMs(recoveredAtMs));
  }

  /** Whether {@code evidence} fulfils a withheld obligation. Nothing else proves an outcome. */
  public static boolean provesEffect(OpenObligation obligation, Evidence evidence) {
    return evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED && hasOwnKey(obligation);
  }

  /** Whether committing {@code evidence} can change what {@link #decideStep} returns. */
  public static boolean requiresCommit(OpenObligation obligation, Evidence evidence) {
    Evidence last = findLastLookup(obligation);
    return evidence.getKind() != EvidenceKind.EVIDENCE_KIND_MORE_PAGES
        && (last == null
            || last.getKind() != evidence.getKind()
            || last.getInconclusive() != evidence.getInconclusive());
  }

  /** Whether the last lookup found running work, so that doubt_timeout counts from the next one. */
  public static boolean isRunning(OpenObligation obligation) {
    Evidence last = findLastLookup(obligation);
    return last != null && isPending(last);
  }

  /**
   * Returns what {@code reply} proves about a copy that has kept its original's key. A decline that
   * a lookup finds can be that of a lost request, while the copy's request can still take effect.
   * Without keys, that holds for an abort too, and a late acceptance can be of an earlier attempt.
   *
   * <p>A send can replay that decline as well. The provider can then prune the key before another
   * attempt of the copy arrives, so the decline closes only its own attempt.
   */
  public static Evidence discountDeclineOfCopy(
      OpenObligation copy, Contract contract, CallKind kind, Evidence reply) {
    if (kind == CallKind.CALL_KIND_SEND
        && reply.getKind() == EvidenceKind.EVIDENCE_KIND_DECLINED
        && contract.hasKeyRetentionMs()) {
      return reply.toBuilder().setAttemptOnly(true).build();
    }
    boolean mayFindEarlierDecline =
        kind == CallKind.CALL_KIND_LOOKUP
            || (kind == CallKind.CALL_KIND_ABORT && !contract.hasKeyRetentionMs());
    boolean isOwnDecline =
        copy.getAccepted()
            && (contract.hasKeyRetentionMs() || copy.getHistory().getAttemptCount() == 1);
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_DECLINED
            && mayFindEarlierDecline
            && !isOwnDecline
        ? reply.toBuilder().setKind(EvidenceKind.EVIDENCE_KIND_ABSENT).build()
        : reply;
  }

  /** Whether an operator has denied the effect of {@code recorded} since the loss. */
  public boolean isDenied(ObligationRecorded recorded) {
    return lossyCount > 0 && recorded.getRestoreMark().getDenialRecoveryCount() >= lossyCount;
  }

  /**
   * Whether the settled obligation of {@code record} may be neither resubmitted nor rerun yet. An
   * earlier outcome or finding does not cover what the lost history has resubmitted or rerun.
   */
  public boolean requiresDenial(StreamRecord record) {
    ObligationRecorded recorded = record.getObligationRecorded();
    return predatesLoss(record.getRecoveryCount())
        && !recorded.hasResubmittedAsOffset()
        && !isDenied(recorded);
  }

  /** A lost history may have given another request the key of one that was recorded again. */
  private static boolean hasOwnKey(OpenObligation obligation) {
    return !obligation.getRecordedAgain();
  }

  private static long getLapseMs(Contract contract) {
    return contract.getRequestLifetimeMs() + contract.getLookupLagMs();
  }

  private static boolean isPending(Evidence reply) {
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING && !reply.getInconclusive();
  }

  /** Returns null unless the last listed evidence answers a lookup since the recovery. */
  private static @Nullable Evidence findLastLookup(OpenObligation obligation) {
    List<Evidence> replies = obligation.getHistory().getEvidenceList();
    return !replies.isEmpty()
            && replies.getLast().getCallKind() == CallKind.CALL_KIND_LOOKUP
            && replies.getLast().getAttemptNumber() == obligation.getHistory().getAttemptCount()
        ? replies.getLast()
        : null;
  }
}
