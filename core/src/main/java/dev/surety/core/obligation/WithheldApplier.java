package dev.surety.core.obligation;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.effect.Step;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;

/** Takes an open obligation that {@link RestorePolicy} withholds to its outcome. */
public final class WithheldApplier {
  static final Outcome WITHHELD_OUTCOME =
      EffectRules.createFailure(
          Cause.CAUSE_OUTCOME_UNKNOWN,
          "Withheld, because the history that a recovery lost may have done this work");

  private WithheldApplier() {}

  /** An expired outcome would make a processor retry or compensate before the resubmit. */
  public static void denyObligation(
      StreamWriter stream, long offset, OpenObligation obligation, Outcome denial) {
    ObligationWriter.settleObligation(stream, offset, obligation, WITHHELD_OUTCOME);
    OutcomeResolutions.appendNote(stream, offset, denial);
    OutcomeResolutions.finishManualResolution(stream, offset, obligation.getProvider());
  }

  static void applyEvidence(
      StreamWriter stream, long offset, OpenObligation obligation, Evidence evidence) {
    OpenObligation.Builder result = PendingReplies.retainLastReply(obligation).toBuilder();
    if (RestorePolicy.isRunning(obligation)) {
      Attempts.startDoubt(result, stream.nowMs);
    }
    result
        .clearLookup()
        .setHistory(EvidenceRules.listEvidence(result.getHistory(), evidence, stream.nowMs));
    if (RestorePolicy.provesEffect(obligation, evidence)) {
      // The effect may have preceded any withdrawal since the backup.
      ObligationWriter.settleObligation(
          stream, offset, result.build(), EvidenceRules.createFulfilment(evidence, false));
    } else {
      applyReview(stream, offset, result.build());
    }
  }

  static void applyReview(StreamWriter stream, long offset, OpenObligation obligation) {
    Step step =
        RestorePolicy.decideStep(obligation, stream.state.getProvider(obligation), stream.now);
    if (step == Step.GIVE_UP) {
      ObligationWriter.settleObligation(stream, offset, obligation, WITHHELD_OUTCOME);
    } else {
      ObligationWriter.updateObligation(stream, offset, obligation);
    }
  }
}
