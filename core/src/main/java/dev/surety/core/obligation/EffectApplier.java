package dev.surety.core.obligation;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.effect.Reservations;
import dev.surety.core.effect.Step;
import dev.surety.core.replay.RestoreAttempts;
import dev.surety.core.replay.RestoreRecords;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.ProviderVersions;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.RecordProgress;
import dev.surety.protocol.ReviewObligation;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartAttempt;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** Applies the reconciler's commands, each only if the effect rules still call for it. */
public final class EffectApplier {
  private EffectApplier() {}

  public static CommandResult applyStartAttempt(StreamWriter stream, StartAttempt command) {
    long offset = command.getOffset();
    if (!command.hasOffset()) {
      LaneEnds lane =
          stream.state.findLane(stream.keys, command.getProvider(), command.getTarget());
      if (lane == null) {
        return CommandResult.STALE;
      }
      offset = lane.getHeadOffset();
    }
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null
        || !LaneHead.isHeadOf(obligation, command.getProvider(), command.getTarget())
        || obligation.getWithheld()
        || LaneHoldApplier.findHold(stream, command.getProvider(), command.getTarget()) != null
        || obligation.getHistory().getAttemptCount() != command.getExpectedAttemptCount()
        || !obligation.getAccount().equals(command.getAccount())
        || ProviderVersions.haveSettingsChanged(
            stream.state, obligation, command.getProviderVersion())) {
      return CommandResult.STALE;
    }
    ProviderDefinition provider = stream.state.getProvider(obligation);
    obligation = advanceTime(stream, obligation, provider.getContract(), false);
    boolean repeatsUnconfirmed =
        stream.state.isApplying(Rule.UNCONFIRMED_RESENDS)
            && EffectRules.mayResendUnconfirmed(obligation, provider, stream.now);
    if (!repeatsUnconfirmed
        && EffectRules.decideStep(obligation, provider, stream.now, List.of(), true) != Step.SEND) {
      return CommandResult.STALE;
    }
    if (stream.state.hasBarrier()
        && !Reservations.permitsRequest(
            obligation,
            BarrierApplier.describeUse(
                stream.state, obligation, command.getCredentialFingerprint(), stream.now),
            command.getArchivedIndex())) {
      return CommandResult.STALE;
    }
    obligation = pinCredentials(stream.state, obligation, provider, command);
    if (stream.state.isApplying(Rule.ATTEMPT_BOUNDS)) {
      obligation = recordAttemptBounds(stream, obligation, provider);
    }
    if (stream.state.isApplying(Rule.CHECKED_PAYLOADS)
        && !obligation.getPayloadFieldsChecked()
        && !EffectRules.mayHaveEffect(obligation)) {
      obligation = obligation.toBuilder().setPayloadFieldsChecked(true).build();
    }
    if (stream.state.isApplying(Rule.CHECKED_NESTED_FIELDS)
        && !EffectRules.mayHaveEffect(obligation)) {
      obligation = obligation.toBuilder().setNestedFieldsChecked(true).build();
    }
    obligation = Attempts.addSecretDigests(obligation, command.getSecretDigestsList());
    obligation = Attempts.startAttempt(obligation, provider, command.getSender(), stream.now);
    ObligationWriter.updateObligation(stream, offset, obligation);
    ProviderCounts.Builder counts = stream.state.editCounts(command.getProvider());
    counts.setAttemptCount(counts.getAttemptCount() + 1);
    return new CommandResult.AttemptStarted(offset, obligation.getHistory().getAttemptCount());
  }

  public static CommandResult applyEvidence(StreamWriter stream, RecordEvidence command) {
    long offset = command.getOffset();
    Evidence evidence = command.getEvidence();
    if (!command.getIdempotencyKey().isEmpty() && !matchesHistory(stream, command)) {
      return CommandResult.STALE;
    }
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      LaneHoldApplier.applyLateEvidence(stream, offset, evidence);
      return OutcomeResolutions.applyEvidenceAfterOutcome(stream, offset, evidence);
    }
    if (obligation.getWithheld()) {
      WithheldApplier.applyEvidence(stream, offset, obligation, evidence);
      return CommandResult.APPLIED;
    }
    if (pinsReplacedSettings(stream.state, obligation, evidence)) {
      return CommandResult.STALE;
    }
    var contract = stream.state.getProvider(obligation).getContract();
    obligation = advanceTime(stream, obligation, contract, false);
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED
        && evidence.getCallKind() == CallKind.CALL_KIND_ABORT
        && stream.state.isApplying(Rule.ABORT_AS_PROOF)
        && EffectRules.needsAbortForProof(obligation, contract)
        && RestoreAttempts.allowsAbortAsProof(obligation, contract)) {
      String message =
          EffectRules.hasInconclusiveSend(obligation)
              ? "The request was aborted, because its reply was inconclusive"
              : contract.hasKeyRetentionMs()
                  ? "The request was aborted, because the key window closed without an answer"
                  : "The request was aborted, because no other call could report its outcome";
      obligation = EffectRules.withdraw(obligation, Cause.CAUSE_DECLINED, message);
    }
    Evidence proof =
        stream.state.isApplying(Rule.LATE_REJECTIONS)
                && EvidenceRules.rejectsRepeatedAttempt(obligation, contract, evidence)
            ? Evidence.newBuilder()
                .setKind(EvidenceKind.EVIDENCE_KIND_NOT_APPLIED)
                .setCallKind(CallKind.CALL_KIND_SEND)
                .setAttemptNumber(evidence.getAttemptNumber())
                .build()
            : evidence;
    EvidenceRules.Transition transition =
        stream.state.isApplyingUnversionedEntry()
            ? EvidenceRules.applyProof(obligation, contract, proof)
            : EvidenceRules.applyEvidence(obligation, contract, proof);
    boolean followsPolicy = stream.state.isApplying(Rule.WITHHELD_WORK);
    if (!followsPolicy) {
      transition =
          RestoreAttempts.limitToRetention(obligation, contract, evidence, transition, stream.now);
    }
    OpenObligation result = transition.obligation();
    if (stream.state.hasBarrier()) {
      result = Reservations.awaitHandle(obligation, result, stream.state.getEntryIndex());
    }
    if (result.getAcceptanceInDoubt() && !obligation.getAcceptanceInDoubt()) {
      result = Attempts.startDoubt(result.toBuilder(), stream.nowMs).build();
    }
    if (stream.state.isApplying(Rule.PENDING_REPLIES)) {
      result = PendingReplies.retainLastReply(result);
    }
    result =
        result.toBuilder()
            .setHistory(EvidenceRules.listEvidence(result.getHistory(), evidence, stream.nowMs))
            .build();
    if (PendingReplies.hasPendingReply(result)
        && getWatchStartMs(stream, result) != getWatchStartMs(stream, obligation)) {
      result = result.toBuilder().clearDoubtWatchedMs().build();
    }
    if (transition.outcome() != null) {
      if (EffectRules.holdsLane(result, contract, transition.outcome())) {
        LaneHoldApplier.holdLane(stream, offset, result);
      }
      ObligationWriter.settleObligation(
          stream,
          offset,
          result,
          followsPolicy
              ? transition.outcome()
              : RestoreRecords.limitFulfilment(stream, offset, result, transition.outcome()));
    } else {
      ObligationWriter.updateObligation(stream, offset, result);
    }
    return CommandResult.APPLIED;
  }

  public static CommandResult applyReview(StreamWriter stream, ReviewObligation command) {
    long offset = command.getOffset();
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      return CommandResult.STALE;
    }
    ProviderDefinition provider = stream.state.getProvider(obligation);
    obligation =
        advanceTime(stream, obligation, provider.getContract(), command.getCloseKeyWindow());
    if (obligation.getWithheld()) {
      WithheldApplier.applyReview(stream, offset, obligation);
    } else if (shouldGiveUp(stream, command, obligation, provider)) {
      ObligationWriter.settleObligation(
          stream, offset, obligation, createUnknownOutcome(stream, obligation));
    } else {
      ObligationWriter.updateObligation(stream, offset, obligation);
    }
    return CommandResult.APPLIED;
  }

  public static CommandResult applyProgress(StreamWriter stream, RecordProgress command) {
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, command.getOffset());
    if (obligation == null) {
      return CommandResult.STALE;
    }
    ObligationWriter.updateObligation(
        stream,
        command.getOffset(),
        Attempts.recordProgress(obligation, command, getWatchStartMs(stream, obligation)));
    return CommandResult.APPLIED;
  }

  private static Outcome createUnknownOutcome(StreamWriter stream, OpenObligation obligation) {
    String message = "The provider gave no proof of whether the request took effect";
    if (EffectRules.isRejected(obligation) && stream.state.isApplying(Rule.DETAILED_OUTCOMES)) {
      message += ". It rejected a repeat: " + obligation.getWithdrawalMessage();
    }
    return EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, message).toBuilder()
        .setCode(obligation.getWithdrawalCode())
        .build();
  }

  private static long getWatchStartMs(StreamWriter stream, OpenObligation obligation) {
    return PendingReplies.getWatchStartMs(obligation, stream.state::isApplying);
  }

  /** Must be called before the attempt is added. */
  private static OpenObligation recordAttemptBounds(
      StreamWriter stream, OpenObligation obligation, ProviderDefinition provider) {
    if (!EffectRules.mayHaveEffect(obligation)) {
      obligation = obligation.toBuilder().setNoEffectBeforeMs(stream.now.earliestMs()).build();
    }
    return provider.getVersion()
            == stream.state.getCurrentProvider(obligation.getProvider()).getVersion()
        ? obligation
        : obligation.toBuilder().setMaxCallTimeoutMs(provider.getCallTimeoutMs()).build();
  }

  /**
   * Whether {@code evidence} has a first handle from settings or secrets that are no longer
   * current. A backup from just before it would not show which account got the attempts.
   */
  private static boolean pinsReplacedSettings(
      PartitionState state, OpenObligation obligation, Evidence evidence) {
    return evidence.getKind() == EvidenceKind.EVIDENCE_KIND_PREPARED
        && state.isApplying(Rule.PREPARED_SETTINGS)
        && !EffectRules.isPinned(obligation)
        && (evidence.getOutdatedSettings()
            || ProviderVersions.haveSettingsChanged(
                state, obligation, evidence.getProviderVersion()));
  }

  private static OpenObligation pinCredentials(
      PartitionState state,
      OpenObligation obligation,
      ProviderDefinition provider,
      StartAttempt command) {
    long fingerprint =
        BarrierApplier.selectFingerprint(
            state, obligation, provider, command.getCredentialFingerprint());
    return fingerprint == obligation.getCredentialFingerprint()
        ? obligation
        : obligation.toBuilder().setCredentialFingerprint(fingerprint).build();
  }

  private static OpenObligation advanceTime(
      StreamWriter stream, OpenObligation obligation, Contract contract, boolean closeKeyWindow) {
    OpenObligation result =
        EffectRules.advanceTime(obligation, contract, stream.now, closeKeyWindow);
    return stream.state.isApplyingUnversionedEntry()
        ? result.toBuilder().setRecordedAtMs(obligation.getRecordedAtMs()).build()
        : result;
  }

  private static boolean shouldGiveUp(
      StreamWriter stream,
      ReviewObligation command,
      OpenObligation obligation,
      ProviderDefinition provider) {
    if (stream.state.isApplyingUnversionedEntry()) {
      obligation = obligation.toBuilder().setAcceptanceInDoubt(true).build();
    } else if (!command.getMayGiveUp()) {
      return false;
    }
    List<Integer> lapsed = command.getLapsedAttemptNumbersList();
    return EffectRules.decideStep(obligation, provider, stream.now, lapsed, true) == Step.GIVE_UP
        || (stream.state.isApplying(Rule.OVERDUE_FINAL_DOUBTS)
            && EffectRules.isOverdueDoubtFinal(obligation, provider, lapsed))
        || (stream.state.isApplying(Rule.FINAL_DOUBTS)
            && ((EffectRules.isDoubtFinal(obligation, provider.getContract(), lapsed)
                    && !RestoreAttempts.hasOpenAttempt(obligation))
                || RestoreAttempts.isPermanentlyBlocked(
                    obligation, provider.getContract(), stream.now, lapsed)));
  }

  /** A forced recovery reuses offsets and attempt numbers. An effect stays true for its key. */
  private static boolean matchesHistory(StreamWriter stream, RecordEvidence command) {
    StreamRecord record = stream.state.log.findRecord(stream.keys, command.getOffset());
    return record != null
        && record.getObligationRecorded().getIdempotencyKey().equals(command.getIdempotencyKey())
        && (command.getRecoveryCount() == stream.state.getConfiguration().getRecoveryCount()
            || command.getEvidence().getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED);
  }
}
