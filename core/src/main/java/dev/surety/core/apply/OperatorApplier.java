package dev.surety.core.apply;

import dev.surety.core.checkpoint.FailureDecisions;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.obligation.LaneHoldApplier;
import dev.surety.core.obligation.LaneProgress;
import dev.surety.core.obligation.ObligationRecovery;
import dev.surety.core.obligation.ObligationWriter;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.obligation.WithheldApplier;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.obligation.WithheldLoops;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.processor.TimerApplier;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.replay.command.RestoreCopies;
import dev.surety.core.replay.command.UnnamedFailures;
import dev.surety.core.rerun.RerunRules;
import dev.surety.core.rerun.ResubmitRules;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.ProviderVersions;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerReference;
import java.util.List;

/** Applies an operator's decisions, and records each in the stream. */
final class OperatorApplier {
  private final StreamWriter stream;
  private final OperatorRequest request;

  OperatorApplier(StreamWriter stream, OperatorRequest request) {
    this.stream = stream;
    this.request = request;
  }

  CommandResult applyRequest() {
    CommandResult result = applyAction();
    if (result instanceof CommandResult.Applied
        && (request.hasResolve() || request.hasResubmitOffset() || request.hasDismissOffset())) {
      WithheldLoops.endDelays(stream, /* restartsCount= */ true);
    }
    return result;
  }

  private CommandResult applyAction() {
    return switch (request.getActionCase()) {
      case CANCEL_OFFSET -> cancelObligation(request.getCancelOffset());
      case RESOLVE ->
          resolveDoubt(request.getResolve().getOffset(), request.getResolve().getOutcome());
      case RESUBMIT_OFFSET -> resubmitObligation(request.getResubmitOffset());
      case REPIN_OFFSET -> repinObligation(request.getRepinOffset());
      case RETRY -> releaseParkedEvent(request.getRetry(), false);
      case SKIP -> releaseParkedEvent(request.getSkip(), true);
      case DISMISS_OFFSET -> dismissObligation(request.getDismissOffset());
      case CONFIRM_TIMER -> confirmTimer(request.getConfirmTimer());
      case RESTORE_TIMER -> restoreTimer(request.getRestoreTimer());
      case ACTION_NOT_SET -> createRejection(ErrorCode.ERROR_CODE_INVALID, "action: is required");
    };
  }

  private CommandResult cancelObligation(long offset) {
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null
        && stream.state.isApplying(Rule.WITHHELD_DECISIONS)
        && WithheldIndex.isListed(stream.state, stream.keys, offset)) {
      if (!WithheldIndex.cancelObligation(stream, offset)) {
        return rejectAsConflict("The withheld obligation is already withdrawn");
      }
      appendAction(createAction("cancel").setObligationOffset(offset));
      return new CommandResult.Applied(List.of(offset));
    }
    if (obligation == null) {
      return rejectUnlessObligation(offset, "The obligation already has an outcome");
    }

    if (!ObligationRecovery.canCancel(stream.state, obligation)) {
      return rejectAsConflict(
          SentEvents.isProvider(obligation.getProvider())
              ? "A sent event cannot be cancelled, because its stream may have it already"
              : "Too late to cancel: a request may have reached the provider, whose contract cannot"
                  + " prove that it had no effect");
    }
    if (EffectRules.isWithdrawn(obligation)) {
      return rejectAsConflict("The obligation is already withdrawn, and waits for proof");
    }
    appendAction(createAction("cancel").setObligationOffset(offset));
    ObligationWriter.updateObligation(
        stream, offset, EffectRules.withdraw(obligation, Cause.CAUSE_CANCELLED, ""));
    return new CommandResult.Applied(List.of(offset));
  }

  private CommandResult resolveDoubt(long offset, Outcome finding) {
    if (!isWellFormed(finding)) {
      return createRejection(
          ErrorCode.ERROR_CODE_INVALID,
          "outcome: expected fulfilled, expired with a cause, or failed with a reason");
    }
    Outcome outcome = finding.toBuilder().setOperator(request.getOperator()).build();
    long lapseMs = OutcomeResolutions.deniesEffect(outcome) ? getRemainingLapseMs(offset) : 0;
    if (lapseMs > 0) {
      return rejectAsConflict(
          "A request from before the recovery can still take effect, or its effect may not be"
              + " visible yet. Try again in %d s".formatted(Math.ceilDiv(lapseMs, 1000)));
    }
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      if (!isObligation(offset)
          || !OutcomeResolutions.acceptsFinding(stream.state, stream.keys, offset)
          || (OutcomeResolutions.deniesEffect(outcome)
              && WithheldIndex.awaitsResubmit(stream, offset))) {
        return rejectUnlessObligation(offset, "The obligation has no doubt left to resolve");
      }
      if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
          && stream.state.isApplying(Rule.DISMISSALS)) {
        return rejectAsConflict(
            "outcome_unknown is no finding for a settled obligation. Record what happened, or"
                + " dismiss the obligation to take it off the list");
      }
      if (!stream.state.isApplyingUnversionedEntry()
          && OutcomeResolutions.isDisproved(stream, getRecorded(offset), outcome)) {
        return rejectAsConflict(
            "The provider's evidence, in the obligation's notes, contradicts this outcome");
      }
      long replacementOffset = findReplacementAgainstDenial(offset, outcome);
      if (replacementOffset >= 0) {
        return rejectAsConflict(
            ("A rerun has replaced the obligation by the one at offset %d, which took effect or"
                    + " still may. A denial is accepted once that has provably had no effect")
                .formatted(replacementOffset));
      }
      appendAction(createAction("resolve").setObligationOffset(offset));
      OutcomeResolutions.appendNote(stream, offset, outcome);
      OutcomeResolutions.finishManualResolution(
          stream, offset, getRecorded(offset).getRequest().getProvider());
    } else if (!EffectRules.mayHaveEffect(obligation) && !confirmsAbsence(obligation, outcome)) {
      return rejectAsConflict("The obligation is not in doubt: no request can have taken effect");
    } else if (hasCallInFlight(obligation)) {
      return rejectAsConflict(
          "A call for the obligation is in flight. Try again, or pause the provider first");
    } else if (!stream.state.isApplyingUnversionedEntry()
        && OutcomeResolutions.deniesEffect(outcome)
        && isPending(obligation)) {
      return rejectAsConflict(
          "The provider reports the request as pending, so it can still take effect. Cancel the"
              + " obligation, or resolve it as outcome_unknown");
    } else if (obligation.getWithheld() && OutcomeResolutions.deniesEffect(outcome)) {
      appendAction(createAction("resolve").setObligationOffset(offset));
      WithheldApplier.denyObligation(stream, offset, obligation, outcome);
    } else {
      appendAction(createAction("resolve").setObligationOffset(offset));
      LaneHoldApplier.holdLaneAfterDecision(stream, offset, obligation, outcome);
      ObligationWriter.settleObligation(stream, offset, obligation, outcome);
    }
    return new CommandResult.Applied(List.of(offset));
  }

  /**
   * A denial covers the work under every key, and a rerun's can start after the operator's check.
   */
  private long findReplacementAgainstDenial(long offset, Outcome finding) {
    if (!OutcomeResolutions.deniesEffect(finding)
        || !OutcomeResolutions.requiresDenial(stream.state, stream.keys, offset)) {
      return -1;
    }
    ObligationRecorded recorded = getRecorded(offset);
    return new RerunRules(stream, recorded.getProcessorId())
        .findReplacementWithEffect(recorded, offset);
  }

  private CommandResult dismissObligation(long offset) {
    if (!stream.state.isApplying(Rule.DISMISSALS)) {
      return rejectAsConflict("A dismissal needs feature version 3. Finish upgrading the nodes");
    }
    if (!OutcomeResolutions.requiresManualResolution(stream.state, stream.keys, offset)
        && !WithheldIndex.isListed(stream.state, stream.keys, offset)) {
      return rejectUnlessObligation(
          offset, "The obligation is not listed under outcome_unknown, withheld or denied");
    }
    appendAction(createAction("dismiss").setObligationOffset(offset));
    WithheldIndex.dismissObligation(stream, offset);
    OutcomeResolutions.finishManualResolution(
        stream, offset, getRecorded(offset).getRequest().getProvider());
    return new CommandResult.Applied(List.of(offset));
  }

  /** Returns 0 unless a lost history may have sent the obligation at {@code offset}. */
  private long getRemainingLapseMs(long offset) {
    RestorePolicy policy = stream.state.getRestorePolicy();
    if (!stream.state.isApplying(Rule.WITHHELD_WORK)
        || !isObligation(offset)
        || !policy.predatesLoss(
            stream.state.log.getStoredRecord(stream.keys, offset).getRecoveryCount())) {
      return 0;
    }
    String provider = getRecorded(offset).getRequest().getProvider();
    return policy.getRemainingLapseMs(
        stream.state.getCurrentProvider(provider).getContract(), stream.now);
  }

  private CommandResult confirmTimer(TimerReference timer) {
    if (!stream.state.isApplying(Rule.WITHHELD_WORK) || !TimerApplier.confirmTimer(stream, timer)) {
      return rejectAsConflict("The timer has fired, or was replaced or confirmed");
    }
    appendAction(
        createAction("confirm_timer")
            .setProcessorId(timer.getProcessorId())
            .setTimerName(timer.getName()));
    return CommandResult.APPLIED;
  }

  private CommandResult restoreTimer(TimerReference timer) {
    if (!TimerApplier.restoreTimer(stream, timer)) {
      return rejectAsConflict("The timer was replaced or restored, or its processor is behind");
    }
    appendAction(
        createAction("restore_timer")
            .setProcessorId(timer.getProcessorId())
            .setTimerName(timer.getName()));
    return CommandResult.APPLIED;
  }

  /** Without keys, a lookup ends the doubt at the lapse that a denial has to wait for. */
  private boolean confirmsAbsence(OpenObligation obligation, Outcome finding) {
    List<Evidence> evidence = obligation.getHistory().getEvidenceList();
    return stream.state.isApplying(Rule.CONFIRMED_ABSENCE)
        && OutcomeResolutions.deniesEffect(finding)
        && !evidence.isEmpty()
        && evidence.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT;
  }

  private CommandResult repinObligation(long offset) {
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      return rejectUnlessObligation(offset, "The obligation already has an outcome");
    }
    ProviderDefinition pinned = stream.state.getProvider(obligation);
    ProviderDefinition current = stream.state.getCurrentProvider(obligation.getProvider());
    long fingerprint = request.getCredentialFingerprint();
    if (fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS) {
      return rejectAsConflict("The partition's leader cannot read the account's current secrets");
    }
    if (ProviderVersions.haveSettingsChanged(
        stream.state, obligation, request.getProviderVersion())) {
      return rejectAsConflict("The provider's settings changed during the request. Try again");
    }
    if (ProviderSettings.haveSameSettings(pinned, current, obligation.getAccount())
        && !ProviderSettings.areSecretsReplaced(
            EffectRules.getPinnedFingerprint(obligation), fingerprint)) {
      return rejectAsConflict("The obligation already uses the provider's current settings");
    }
    if (!pinned.getConnector().equals(current.getConnector())) {
      return rejectAsConflict(
          "connector: expected \"%s\", which made the earlier calls, actual \"%s\""
              .formatted(pinned.getConnector(), current.getConnector()));
    }
    appendAction(createAction("repin").setObligationOffset(offset));
    ObligationWriter.updateObligation(
        stream,
        offset,
        obligation.toBuilder()
            .setSettingsVersion(current.getVersion())
            .setCredentialFingerprint(fingerprint)
            .build());
    return new CommandResult.Applied(List.of(offset));
  }

  private CommandResult resubmitObligation(long offset) {
    if (!isObligation(offset) || !getRecorded(offset).hasSettledOffset()) {
      return rejectUnlessObligation(offset, "The obligation is still open");
    }
    var rules = new ResubmitRules(stream);
    ResubmitRules.Refusal refusal = rules.findRefusal(offset);
    if (refusal != null) {
      return rejectAsConflict(refusal.message());
    }
    if (request.getKeepsOrder()
        && LaneProgress.isOvertaken(
            stream.state, stream.keys, offset, getRecorded(offset).getRequest())) {
      return rejectAsConflict("Later work of the lane has overtaken the obligation");
    }
    appendAction(createAction("resubmit").setObligationOffset(offset));
    WithheldIndex.removeObligation(stream, offset);
    StreamRecord record = stream.state.log.getRecord(stream.keys, offset);
    ObligationRecorded original = record.getObligationRecorded();
    StreamRecord source = stream.createRecord().build();
    String keyScope = "";
    if (RestoredDoubts.mayRepeatWork(stream.state, record.getRecoveryCount())) {
      source = RestoreCopies.selectCopySource(stream, record);
      keyScope = RestoreCopies.selectCopyKeyScope(stream, record);
    }
    ObligationRecorded.Builder copy =
        ObligationRecorded.newBuilder()
            .setRequest(
                original.getRequest().toBuilder().setSupersedeKey(rules.getSupersedeKey(original)))
            .setIdempotencyKey(
                new DerivedIds(stream, keyScope, offset, record).deriveIdempotencyKey(0))
            .setProcessorId(original.getProcessorId())
            .setSourceOffset(original.getSourceOffset())
            .setSourceEventId(original.getSourceEventId())
            .setResubmittedFromOffset(offset);
    if (original.hasProcessorVersion()) {
      copy.setProcessorVersion(original.getProcessorVersion());
    }
    if (original.hasLineage()) {
      copy.setLineage(original.getLineage());
    }
    boolean wasWithheld = original.getRestoreMark().getWithheld();
    if (wasWithheld) {
      // A provider with keys then makes a wrong denial harmless.
      copy.setIdempotencyKey(original.getIdempotencyKey())
          .setKeyReuseCount(original.getKeyReuseCount() + 1);
    }
    if (stream.state.isApplying(Rule.RESUBMIT_CHAINS)) {
      ObligationRecorded first = rules.listChain(original).getLast();
      copy.setTraceparent(first.getTraceparent()).setTracestate(first.getTracestate());
    }

    long sourceTimeMs = stream.nowMs;
    if (wasWithheld && stream.state.isApplying(Rule.RESTORED_COPIES)) {
      if (original.hasExpiresAtMs()
          && (request.getKeepsDeadline() || original.getExpiresAtMs() > stream.now.earliestMs())) {
        copy.setExpiresAtMs(original.getExpiresAtMs());
      }
      if (SentEvents.isProvider(original.getRequest().getProvider())) {
        sourceTimeMs = getSourceTimeMs(record); // The TTLs in its target count from it.
      }
    }
    long newOffset = ObligationWriter.recordObligation(stream, copy, sourceTimeMs, source);
    stream.replaceRecord(
        offset,
        record.toBuilder()
            .setObligationRecorded(
                record.getObligationRecorded().toBuilder().setResubmittedAsOffset(newOffset)));
    OutcomeResolutions.finishManualResolution(stream, offset, original.getRequest().getProvider());
    return new CommandResult.Applied(List.of(newOffset));
  }

  private long getSourceTimeMs(StreamRecord obligation) {
    long sourceOffset = obligation.getObligationRecorded().getSourceOffset();
    return stream.state.log.isTrimmed(stream.keys, sourceOffset)
        ? obligation.getTimeMs()
        : RecordEvents.getTimeMs(stream.state.log.getStoredRecord(stream.keys, sourceOffset));
  }

  private CommandResult releaseParkedEvent(ParkedEvent event, boolean skip) {
    Checkpoint checkpoint = stream.findCheckpoint(event.getProcessorId());
    long offset = event.getEventOffset();
    if (checkpoint == null
        || !checkpoint.getFailure().getParked()
        || checkpoint.getFailure().getEventOffset() != offset) {
      return rejectAsConflict(
          "Processor \"%s\" is not parked at offset %d".formatted(event.getProcessorId(), offset));
    }
    String action;
    if (stream.state.isApplying(Rule.FAILURE_IDS)) {
      String refusal = FailureDecisions.findRefusal(stream.state, checkpoint, event, skip);
      if (refusal != null) {
        return rejectAsConflict(refusal);
      }
      action = FailureDecisions.applyDecision(stream, checkpoint, event, skip);
    } else {
      action = UnnamedFailures.applyDecision(stream, checkpoint, event, skip);
    }
    appendAction(
        createAction(action).setProcessorId(event.getProcessorId()).setEventOffset(offset));
    return CommandResult.APPLIED;
  }

  private boolean hasCallInFlight(OpenObligation obligation) {
    ProviderDefinition provider = stream.state.getProvider(obligation);
    long maxCallMs = Contracts.getSendLeaseMs(provider.getContract()) + provider.getCallTimeoutMs();
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      if (attempt.getOpen()
          && !attempt.getCallClosed()
          && stream.nowMs - attempt.getStartedAtMs() < maxCallMs) {
        return true;
      }
    }
    return false;
  }

  private boolean isPending(OpenObligation obligation) {
    if (stream.state.isApplying(Rule.PENDING_REPLIES)) {
      return (obligation.getAccepted() && !obligation.getAcceptanceInDoubt())
          || PendingReplies.hasPendingReply(obligation);
    }
    List<Evidence> evidence = obligation.getHistory().getEvidenceList();
    return obligation.getAccepted()
        && evidence.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_PENDING;
  }

  private static boolean isWellFormed(Outcome outcome) {
    return switch (outcome.getCause()) {
      case CAUSE_NONE -> outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED;
      case CAUSE_DEADLINE, CAUSE_CANCELLED, CAUSE_SUPERSEDED ->
          outcome.getKind() == OutcomeKind.OUTCOME_KIND_EXPIRED;
      case CAUSE_INVALID, CAUSE_DECLINED, CAUSE_OUTCOME_UNKNOWN ->
          outcome.getKind() == OutcomeKind.OUTCOME_KIND_FAILED;
      case UNRECOGNIZED -> false;
    };
  }

  private boolean isObligation(long offset) {
    StreamRecord record = stream.state.log.findRecord(stream.keys, offset);
    return record != null && record.hasObligationRecorded();
  }

  private ObligationRecorded getRecorded(long offset) {
    return stream.state.log.getRecord(stream.keys, offset).getObligationRecorded();
  }

  private OperatorAction.Builder createAction(String action) {
    return OperatorAction.newBuilder()
        .setAction(action)
        .setOperator(request.getOperator())
        .setComment(request.getComment());
  }

  private void appendAction(OperatorAction.Builder action) {
    long actionOffset =
        stream.appendRecord(stream.createRecord().setOperatorAction(action).build());
    if (action.hasObligationOffset() && !stream.state.isApplyingUnversionedEntry()) {
      StreamRecord.Builder record =
          stream.state.log.getRecord(stream.keys, action.getObligationOffset()).toBuilder();
      record.getObligationRecordedBuilder().addDecisionOffsets(actionOffset);
      stream.replaceRecord(action.getObligationOffset(), record);
    }
  }

  private CommandResult rejectUnlessObligation(long offset, String conflictMessage) {
    return isObligation(offset)
        ? rejectAsConflict(conflictMessage)
        : createRejection(
            ErrorCode.ERROR_CODE_NOT_FOUND, "No obligation is recorded at offset " + offset);
  }

  private static CommandResult rejectAsConflict(String message) {
    return createRejection(ErrorCode.ERROR_CODE_CONFLICT, message);
  }

  private static CommandResult createRejection(ErrorCode code, String message) {
    return new CommandResult.Rejected(code, message);
  }
}
