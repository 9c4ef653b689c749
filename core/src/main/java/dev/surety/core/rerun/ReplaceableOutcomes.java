package dev.surety.core.rerun;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other processors from acting on an outcome between a rerun's search and its last commit.
 * The rerun can do the work of that obligation at an earlier event, before it replaces the outcome.
 * A receiver waits while the rerun is in progress, and outdates the search until then.
 */
public final class ReplaceableOutcomes {
  private ReplaceableOutcomes() {}

  /** Returns the other processor whose rerun could replace {@code record}, or null. */
  public static @Nullable String findOwnerId(
      PartitionState state, String receiverId, StreamRecord record) {
    String ownerId;
    if (record.hasObligationSettled()
        && record.getObligationSettled().getOutcome().getKind()
            != OutcomeKind.OUTCOME_KIND_FULFILLED) {
      ownerId = record.getObligationSettled().getProcessorId();
    } else if (ReplacedOutcomes.isDenyingNote(record)) {
      ownerId = record.getObligationNote().getProcessorId();
    } else {
      return null;
    }
    return !ownerId.equals(receiverId) && state.hasCommitted(Rule.LATER_OUTPUTS) ? ownerId : null;
  }

  /** Whether the outcomes of {@code owner} wait. The rerun of a removed processor never ends. */
  public static boolean isRerunning(PartitionState state, @Nullable Checkpoint owner) {
    return owner != null && owner.hasRerunVersion() && state.isBehind(owner);
  }

  /** Whether a rerun has begun since the delivery of {@code commit}, which is then stale. */
  public static boolean conflictsWithRerun(StreamWriter stream, Commit commit) {
    for (String ownerId : commit.getOutcomeOwnerIdsList()) {
      if (isRerunning(stream.state, stream.findCheckpoint(ownerId))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Outdates the searches of the outcomes' owners if {@code receiver} has a state or an output.
   *
   * @param receiver the checkpoint after {@code commit}
   */
  public static void recordCommit(StreamWriter stream, Checkpoint.Builder receiver, Commit commit) {
    if (commit.getOutcomeOwnerIdsCount() == 0
        || !(OutcomeReceivers.hasState(receiver)
            || commit.getOutputsList().stream().anyMatch(ReplaceableOutcomes::hasContent))) {
      return;
    }
    for (String ownerId : commit.getOutcomeOwnerIdsList()) {
      Checkpoint owner = stream.findCheckpoint(ownerId);
      if (owner != null) {
        Checkpoint.Builder result = owner.toBuilder();
        result
            .getOutputsBuilder()
            .setOutcomeCommitCount(owner.getOutputs().getOutcomeCommitCount() + 1);
        stream.setCheckpoint(result);
      }
    }
  }

  private static boolean hasContent(EventOutput output) {
    return output.getObligationsCount() > 0
        || output.getEmittedEventsCount() > 0
        || output.getTimerChangesCount() > 0
        || output.getCancelledSupersedeKeysCount() > 0;
  }
}
