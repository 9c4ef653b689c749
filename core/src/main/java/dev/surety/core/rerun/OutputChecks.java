package dev.surety.core.rerun;

import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OutputCheck;
import dev.surety.protocol.OutputPositions;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.TimerChange;
import java.util.List;
import java.util.Objects;

/**
 * Records where each processor's latest outputs are. An applier cannot repeat the search of {@link
 * LaterOutputs}, which is unbounded, so it compares those positions with the time of that search.
 */
public final class OutputChecks {
  private OutputChecks() {}

  /** Must precede the records of {@code outputs}. */
  public static void recordFirstRuns(
      StreamWriter stream, Checkpoint.Builder checkpoint, List<EventOutput> outputs) {
    if (outputs.isEmpty()) {
      return;
    }
    OutputPositions.Builder positions = checkpoint.getOutputs().toBuilder();
    for (EventOutput output : outputs) {
      if (output.getObligationsCount() > 0) {
        positions.setObligationEndOffset(stream.getNextOffset() + 1);
      }
      if (output.getEmittedEventsCount() > 0
          || (output.getTimerChangesCount() > 0
              && output.getTimerChangesList().stream().anyMatch(TimerChange::hasDueAtMs))) {
        positions.setIndirectSourceEndOffset(output.getSourceOffset() + 1);
      }
    }
    checkpoint.setOutputs(positions);
  }

  /** Must precede the obligations that a rerun records for the event at {@code sourceOffset}. */
  static void recordRerun(StreamWriter stream, String processorId, long sourceOffset) {
    Checkpoint.Builder checkpoint =
        Objects.requireNonNull(stream.findCheckpoint(processorId)).toBuilder();
    OutputPositions.Builder positions = checkpoint.getOutputsBuilder();
    if (sourceOffset < positions.getRerunSourceOffset()) { // Another rerun has begun.
      positions.setObligationEndOffset(
          Math.max(positions.getObligationEndOffset(), positions.getRerunEndOffset()));
    }
    positions.setRerunSourceOffset(sourceOffset).setRerunEndOffset(stream.getNextOffset() + 1);
    stream.setCheckpoint(checkpoint);
  }

  /** Whether the search that allowed {@code mark} may have another result now. */
  static boolean isOutdated(
      StreamWriter stream, String processorId, long eventOffset, RerunMark mark) {
    OutputCheck check = mark.getOutputCheck();
    if (check.getOverridden()) {
      return false;
    }
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    if (check.getRecoveryCount() != stream.state.getConfiguration().getRecoveryCount()
        || (checkpoint != null && hasNewOutput(checkpoint, eventOffset, check))
        || getOutcomeCommitCount(stream, processorId) != check.getOutcomeCommitCount()) {
      return true;
    }
    var rules = new RerunRules(stream, processorId);
    for (long firstOffset : mark.getObligationOffsetsList()) {
      for (long offset : rules.listChainOffsets(firstOffset)) {
        ObligationRecorded recorded =
            stream.state.log.getStoredRecord(stream.keys, offset).getObligationRecorded();
        if (OutcomeReceivers.mayActOnOutcome(
            stream,
            recorded,
            (receiver, outcomeOffset) -> hasNewOutput(receiver, outcomeOffset, check))) {
          return true;
        }
      }
    }
    return false;
  }

  /** See {@link ReplaceableOutcomes#recordCommit}. */
  static long getOutcomeCommitCount(StreamWriter stream, String processorId) {
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    return checkpoint == null ? 0 : checkpoint.getOutputs().getOutcomeCommitCount();
  }

  private static boolean hasNewOutput(Checkpoint checkpoint, long sourceOffset, OutputCheck check) {
    OutputPositions positions = checkpoint.getOutputs();
    return positions.getIndirectSourceEndOffset() > sourceOffset
        || positions.getObligationEndOffset() > check.getEndOffset()
        || (positions.getRerunSourceOffset() >= sourceOffset
            && positions.getRerunEndOffset() > check.getEndOffset());
  }
}
