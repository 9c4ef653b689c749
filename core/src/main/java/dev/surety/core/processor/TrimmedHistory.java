package dev.surety.core.processor;

import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ProcessorOffsets;

/**
 * Decides whether a processor needs trimmed records. A state from the remaining ones is partial, so
 * the stream parks, and only an operator's skip moves the processor's start to its first offset.
 */
public final class TrimmedHistory {
  private TrimmedHistory() {}

  /** Whether a rebuild or a rerun would start below the stream's first offset. */
  public static boolean preventsRebuild(PartitionState state, StreamKeys keys, String processorId) {
    long firstOffset = state.log.getFirstOffset(keys);
    if (firstOffset == 0) {
      return false;
    }
    ProcessorOffsets offsets =
        HeadUpdater.getOffsets(state.getHead(keys), state.getProcessorIndex(processorId));
    Checkpoint checkpoint = state.findCheckpoint(keys, processorId);
    long startOffset = checkpoint == null ? offsets.getStartOffset() : checkpoint.getStartOffset();
    long minStartOffset = checkpoint == null ? 0 : checkpoint.getMinStartOffset();
    return Math.max(minStartOffset, offsets.getStartIsUpperBound() ? 0 : startOffset) < firstOffset;
  }

  /** Whether the checkpoint's next event is trimmed, as for a new EARLIEST processor. */
  public static boolean preventsDelivery(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    return state.log.isTrimmed(keys, checkpoint.getCursor())
        && checkpoint.getCursor() < checkpoint.getPendingEnd();
  }

  /** Whether the checkpoint cannot continue without trimmed records. */
  public static boolean isRequired(PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    return preventsDelivery(state, keys, checkpoint)
        || ((state.needsRebuild(checkpoint) || StateRebuilds.isUnfinished(checkpoint))
            && preventsRebuild(state, keys, checkpoint.getProcessorId()));
  }

  /** Ends the parks whose rebuild a deploy has made unnecessary. An idle stream has no commit. */
  public static void clearObsoleteParks(StreamWriter stream) {
    for (Checkpoint checkpoint : stream.state.getHead(stream.keys).getCheckpointsList()) {
      if (checkpoint.getFailure().getReason() == FailureReason.FAILURE_REASON_HISTORY_TRIMMED
          && !isRequired(stream.state, stream.keys, checkpoint)) {
        stream.setCheckpoint(checkpoint.toBuilder().clearFailure());
      }
    }
  }

  /** Lets the processor start at the stream's first offset. */
  public static void acceptRemainder(StreamWriter stream, Checkpoint.Builder checkpoint) {
    long firstOffset = stream.getFirstOffset();
    checkpoint
        .setStartOffset(Math.max(checkpoint.getStartOffset(), firstOffset))
        .setMinStartOffset(Math.max(checkpoint.getMinStartOffset(), firstOffset))
        .setCursor(Math.max(checkpoint.getCursor(), firstOffset));
  }
}
