package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.stream.EmitChains;
import dev.surety.protocol.Cause;
import dev.surety.protocol.EventLineage;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SettleSentEvents;
import dev.surety.protocol.StreamRecord;

/**
 * Opens and settles the obligations of sent events. They need no attempt and no reservation,
 * because nothing withdraws them and their stream recognizes every repeat.
 */
public final class SentEventApplier {
  private static final Outcome FULFILMENT =
      Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED).build();

  private SentEventApplier() {}

  public static CommandResult applySettle(StreamWriter stream, SettleSentEvents command) {
    boolean isRefused = !command.getRefusal().isEmpty();
    Outcome outcome =
        isRefused
            ? EffectRules.createFailure(Cause.CAUSE_DECLINED, command.getRefusal())
            : FULFILMENT;
    while (true) {
      LaneEnds lane =
          stream.state.findLane(stream.keys, SentEvents.PROVIDER_NAME, command.getTarget());
      if (lane == null || lane.getHeadOffset() > command.getLastOffset()) {
        return CommandResult.APPLIED;
      }
      OpenObligation head = stream.state.getOpenObligation(stream.keys, lane.getHeadOffset());
      if (head.getWithheld() || (isRefused && lane.getHeadOffset() != command.getLastOffset())) {
        return CommandResult.STALE;
      }
      ObligationWriter.settleObligation(stream, lane.getHeadOffset(), head, outcome);
    }
  }

  /**
   * The lineage is that of the source event also in a rerun or a copy. An operator's denial says
   * that the other stream lacks the event, and not that a lost history has caused no effect for it.
   */
  static void prepareObligation(
      StreamWriter stream,
      ObligationRecorded.Builder recorded,
      OpenObligation.Builder open,
      StreamRecord cause) {
    open.setBarrierIndex(stream.state.getEntryIndex());
    if (!recorded.hasLineage()) {
      StreamRecord source =
          stream.state.log.getStoredRecord(stream.keys, recorded.getSourceOffset());
      recorded.setLineage(
          EventLineage.newBuilder()
              .setChainId(EmitChains.getChainId(stream, recorded.getSourceOffset(), source))
              .setRecoveryCount(Math.min(source.getRecoveryCount(), cause.getRecoveryCount())));
    }
  }
}
