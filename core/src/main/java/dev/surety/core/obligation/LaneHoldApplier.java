package dev.surety.core.obligation;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.LaneHold;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.ReviewLaneHold;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the holds of {@link EffectRules#holdsLane}. A hold is stored apart from its lane,
 * because the next obligation is often recorded only in reaction to the outcome.
 */
public final class LaneHoldApplier {
  private LaneHoldApplier() {}

  public static @Nullable LaneHold findHold(
      PartitionState state, StreamKeys keys, String provider, String target) {
    return state.getHead(keys).getLaneHoldCount() == 0
        ? null
        : state.store.get(keys.createKey(Table.LANE_HOLDS, provider, target), LaneHold.parser());
  }

  static @Nullable LaneHold findHold(StreamWriter stream, String provider, String target) {
    return stream.hasLaneHolds()
        ? stream.store.get(
            stream.keys.createKey(Table.LANE_HOLDS, provider, target), LaneHold.parser())
        : null;
  }

  /**
   * No attempt starts under a hold, so one that this replaces has only attempts that have lapsed.
   */
  static void holdLane(StreamWriter stream, long offset, OpenObligation settled) {
    OpenObligation.Builder obligation = settled.toBuilder();
    obligation.getHistoryBuilder().clearEvidence();
    if (findHold(stream, settled.getProvider(), settled.getTarget()) == null) {
      stream.addLaneHoldCount(1);
    }
    stream.store.put(
        createKey(stream, settled),
        LaneHold.newBuilder().setOffset(offset).setObligation(obligation).build());
    stream.observer.onLaneHeld(stream.keys.getStream(), settled.getProvider(), settled.getTarget());
  }

  /** Must be called before an operator's {@code outcome} is recorded. */
  public static void holdLaneAfterDecision(
      StreamWriter stream, long offset, OpenObligation obligation, Outcome outcome) {
    if (stream.state.isApplying(Rule.HOLD_AFTER_DECISION)
        && EffectRules.holdsLaneAfterDecision(
            obligation, stream.state.getProvider(obligation).getContract(), outcome)) {
      holdLane(stream, offset, obligation);
    }
  }

  public static CommandResult applyReview(StreamWriter stream, ReviewLaneHold command) {
    LaneHold hold = findHold(stream, command.getProvider(), command.getTarget());
    if (hold == null || hold.getOffset() != command.getProgress().getOffset()) {
      return CommandResult.STALE;
    }
    OpenObligation timed = Attempts.recordProgress(hold.getObligation(), command.getProgress(), 0);
    updateHold(stream, hold, timed, command.getLapsedAttemptNumbersList());
    return CommandResult.APPLIED;
  }

  /** A reply that follows the outcome can still close its attempt, or start its lapse. */
  static void applyLateEvidence(StreamWriter stream, long offset, Evidence evidence) {
    StreamRecord record =
        stream.hasLaneHolds() ? stream.state.log.findStoredRecord(stream.keys, offset) : null;
    if (record == null) {
      return;
    }
    ObligationRequest request = record.getObligationRecorded().getRequest();
    LaneHold hold = findHold(stream, request.getProvider(), request.getTarget());
    if (hold != null && hold.getOffset() == offset) {
      OpenObligation held = hold.getObligation();
      var contract = stream.state.getProvider(held).getContract();
      OpenObligation answered = EvidenceRules.applyProof(held, contract, evidence).obligation();
      updateHold(stream, hold, answered, List.of());
    }
  }

  private static void updateHold(
      StreamWriter stream, LaneHold hold, OpenObligation held, List<Integer> lapsedAttemptNumbers) {
    if (!Attempts.haveLapsed(held, lapsedAttemptNumbers)) {
      stream.store.put(createKey(stream, held), hold.toBuilder().setObligation(held).build());
      return;
    }
    stream.store.delete(createKey(stream, held));
    stream.addLaneHoldCount(-1);
    LaneEnds lane = stream.state.findLane(stream.keys, held.getProvider(), held.getTarget());
    if (lane != null) {
      long offset = lane.getHeadOffset();
      stream.observer.onObligationChanged(
          stream.keys.getStream(), offset, stream.state.getOpenObligation(stream.keys, offset));
    }
  }

  private static Key createKey(StreamWriter stream, OpenObligation obligation) {
    return stream.keys.createKey(
        Table.LANE_HOLDS, obligation.getProvider(), obligation.getTarget());
  }
}
