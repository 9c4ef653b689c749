package dev.surety.core.state;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.Step;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.ReviewObligation;
import dev.surety.protocol.StartAttempt;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** Applies the reconciler's commands, each only if the effect rules still call for it. */
final class EffectApplier {
  private EffectApplier() {}

  static CommandResult applyStartAttempt(StreamWriter stream, StartAttempt command) {
    LaneEnds lane = stream.state.findLane(stream.keys, command.getProvider(), command.getTarget());
    if (lane == null || (command.hasOffset() && command.getOffset() != lane.getHeadOffset())) {
      return CommandResult.STALE;
    }
    long offset = lane.getHeadOffset();
    OpenObligation obligation = stream.state.getOpenObligation(stream.keys, offset);
    if (obligation.getHistory().getAttemptCount() != command.getExpectedAttemptCount()
        || !obligation.getAccount().equals(command.getAccount())) {
      return CommandResult.STALE;
    }
    ProviderDefinition provider = stream.state.getProvider(obligation);
    obligation = EffectRules.advanceTime(obligation, provider.getContract(), stream.nowMs, false);
    if (EffectRules.decideStep(obligation, provider, stream.nowMs, List.of(), true) != Step.SEND) {
      return CommandResult.STALE;
    }
    obligation = Attempts.startAttempt(obligation, provider, command.getSender(), stream.nowMs);
    ObligationWriter.updateObligation(stream, offset, obligation);
    ProviderCounts.Builder counts = stream.state.editCounts(command.getProvider());
    counts.setAttemptCount(counts.getAttemptCount() + 1);
    return new CommandResult.AttemptStarted(offset, obligation.getHistory().getAttemptCount());
  }

  static CommandResult applyEvidence(StreamWriter stream, RecordEvidence command) {
    long offset = command.getOffset();
    Evidence evidence = command.getEvidence();
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      return applyEvidenceAfterOutcome(stream, offset, evidence);
    }
    var contract = stream.state.getProvider(obligation).getContract();
    obligation = EffectRules.advanceTime(obligation, contract, stream.nowMs, false);
    EvidenceRules.Transition transition =
        EvidenceRules.applyEvidence(obligation, contract, evidence);
    OpenObligation result = transition.obligation();
    result =
        result.toBuilder()
            .setHistory(EvidenceRules.listEvidence(result.getHistory(), evidence, stream.nowMs))
            .build();
    if (transition.outcome() != null) {
      ObligationWriter.settleObligation(stream, offset, result, transition.outcome());
    } else {
      ObligationWriter.updateObligation(stream, offset, result);
    }
    return CommandResult.APPLIED;
  }

  static CommandResult applyReview(StreamWriter stream, ReviewObligation command) {
    long offset = command.getOffset();
    OpenObligation obligation = stream.state.findOpenObligation(stream.keys, offset);
    if (obligation == null) {
      return CommandResult.STALE;
    }
    ProviderDefinition provider = stream.state.getProvider(obligation);
    obligation =
        EffectRules.advanceTime(
            obligation, provider.getContract(), stream.nowMs, command.getCloseKeyWindow());
    List<Integer> lapsed = command.getLapsedAttemptNumbersList();
    if (EffectRules.decideStep(obligation, provider, stream.nowMs, lapsed, true) == Step.GIVE_UP) {
      String message = "The provider gave no proof of whether the request took effect";
      ObligationWriter.settleObligation(
          stream,
          offset,
          obligation,
          EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, message));
    } else {
      ObligationWriter.updateObligation(stream, offset, obligation);
    }
    return CommandResult.APPLIED;
  }

  /** Proof of an effect that the stream does not show yet is noted, which bars a resubmission. */
  private static CommandResult applyEvidenceAfterOutcome(
      StreamWriter stream, long offset, Evidence evidence) {
    StreamRecord record = stream.state.findRecord(stream.keys, offset);
    if (evidence.getKind() != EvidenceKind.EVIDENCE_KIND_APPLIED
        || record == null
        || !record.hasObligationRecorded()
        || ObligationWriter.isKnownToBeFulfilled(stream, record.getObligationRecorded())) {
      return CommandResult.STALE;
    }
    ObligationWriter.appendNote(stream, offset, EvidenceRules.createFulfilment(evidence, true));
    return CommandResult.APPLIED;
  }
}
