package dev.surety.core.obligation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.CheckSentEvent;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentDelivery;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SentPosition;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Links the fulfilled events of each pair of streams. A recovery can leave the target's partition
 * older than the sender's. The sender then follows the links back to the last event that the target
 * has, and withholds the later ones.
 */
public final class SentPositions {
  private static final int KEY_HASH_BYTES = 16;
  private static final Outcome RETRACTION =
      EffectRules.createFailure(
          Cause.CAUSE_OUTCOME_UNKNOWN,
          "Withheld, because a recovery took the event from its target");

  private SentPositions() {}

  public static Key createKey(StreamKeys keys, String target) {
    return keys.createKey(Table.SENT_POSITIONS, "", hashTarget(target));
  }

  /** For a key that outlasts both a trim and the erasure of the target. */
  static String hashTarget(String target) {
    byte[] hash = DerivedIds.createDigest().digest(target.getBytes(UTF_8));
    return HexFormat.of().formatHex(hash, 0, KEY_HASH_BYTES);
  }

  /** Returns the position at {@code key}, if its target may lack events that are fulfilled. */
  public static @Nullable SentPosition findUnchecked(PartitionState state, Key key) {
    int lossyCount = state.getRestorePolicy().lossyCount();
    SentPosition position = lossyCount == 0 ? null : state.store.get(key, SentPosition.parser());
    return position != null && position.getCheckedRecoveryCount() < lossyCount ? position : null;
  }

  /** Does nothing unless {@code outcome} says that the target has got a sent event. */
  static void recordOutcome(
      StreamWriter stream, long offset, ObligationRecorded.Builder recorded, Outcome outcome) {
    if (!SentEvents.isProvider(recorded.getRequest().getProvider())
        || outcome.getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED
        || !outcome.getOperator().isEmpty()
        || !stream.state.isApplying(Rule.CHECKED_SENT_EVENTS)) {
      return;
    }
    Key key = createKey(stream.keys, recorded.getRequest().getTarget());
    SentPosition previous = stream.store.get(key, SentPosition.parser());
    int lossyCount = stream.state.getRestorePolicy().lossyCount();
    SentDelivery.Builder delivery = recorded.getDeliveryBuilder().setLossyRecoveryCount(lossyCount);
    if (previous != null) {
      delivery.setPreviousOffset(previous.getLastOffset());
    }
    stream.store.put(
        key,
        SentPosition.newBuilder()
            .setLastOffset(offset)
            .setCheckedRecoveryCount(
                previous == null ? lossyCount : previous.getCheckedRecoveryCount())
            .build());
  }

  public static CommandResult applyCheck(StreamWriter stream, CheckSentEvent command) {
    Key key = stream.keys.createKey(Table.SENT_POSITIONS, "", command.getTargetHash());
    SentPosition position = stream.store.get(key, SentPosition.parser());
    long offset = command.getOffset();
    if (position == null
        || position.getLastOffset() != offset
        || position.getCheckedRecoveryCount() >= command.getLossyRecoveryCount()
        || stream.state.getRestorePolicy().lossyCount() != command.getLossyRecoveryCount()) {
      return CommandResult.STALE;
    }
    if (stream.state.log.isTrimmed(stream.keys, offset)) {
      stream.store.delete(key);
    } else if (command.getMissing()) {
      SentDelivery delivery =
          stream
              .state
              .log
              .getStoredRecord(stream.keys, offset)
              .getObligationRecorded()
              .getDelivery();
      if (delivery.hasPreviousOffset()) {
        stream.store.put(
            key, position.toBuilder().setLastOffset(delivery.getPreviousOffset()).build());
      } else {
        stream.store.delete(key);
      }
      OutcomeResolutions.retractOutcome(stream, offset, RETRACTION);
      WithheldIndex.recordOutcome(stream, offset, OpenObligation.getDefaultInstance(), RETRACTION);
    } else {
      stream.store.put(
          key,
          position.toBuilder().setCheckedRecoveryCount(command.getLossyRecoveryCount()).build());
    }
    return CommandResult.APPLIED;
  }
}
