package dev.surety.core.rerun;

import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamRecord;

/** Decides how skips and reruns change one delivery to a worker. It changes nothing. */
public final class RerunSelection {
  private final PartitionState state;
  private final StreamKeys keys;
  private final Checkpoint checkpoint;

  /** Whether the worker has the version for which a rerun is in progress. */
  private final boolean running;

  private final boolean scanning;

  public RerunSelection(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, int workerVersion) {
    this.state = state;
    this.keys = keys;
    this.checkpoint = checkpoint;
    running = checkpoint.hasRerunVersion() && checkpoint.getRerunVersion() == workerVersion;
    scanning = running && isInKeyScan();
  }

  /**
   * Returns the offset that the delivery must not pass. New events wait for a whole rerun, and for
   * a rebuild whose result is compared with the previous state.
   */
  public long getEndOffset() {
    if (isInKeyScan()) {
      return Math.min(checkpoint.getPendingEnd(), checkpoint.getKeyScanEndOffset());
    }
    return (checkpoint.hasRerunVersion()
                || checkpoint.hasRerunStateDifference()
                || checkpoint.getHasStateFields())
            && checkpoint.getCursor() < checkpoint.getRebuildUntilOffset()
        ? Math.min(checkpoint.getPendingEnd(), checkpoint.getRebuildUntilOffset())
        : checkpoint.getPendingEnd();
  }

  /** Whether this delivery is the turn of the event, rather than a rebuild or a key scan. */
  public boolean isFirstRun(long offset) {
    return offset >= checkpoint.getRebuildUntilOffset() && !isInKeyScan();
  }

  /** Whether the output of the event is needed although it has had its first delivery. */
  public boolean requiresOutput(long offset) {
    return scanning || isPending(offset);
  }

  /** Whether {@code record} is an outcome that an earlier event of this delivery can replace. */
  public boolean dependsOnCommit(StreamRecord record) {
    if (!running || scanning || !isOwnOutcome(record)) {
      return false;
    }
    long sourceOffset = getSourceOffset(record);
    return sourceOffset >= checkpoint.getCursor() && isPending(sourceOffset);
  }

  /** Whether the processor does not get {@code record}, although it declares its type. */
  public boolean isOmitted(long offset, StreamRecord record) {
    if (ReplacedOutcomes.isOmitted(state, keys, checkpoint, offset, record)
        || (checkpoint.getSkippedReplayOffsetsCount() > 0
            && checkpoint.getSkippedReplayOffsetsList().contains(offset)
            && !isPending(offset))
        || (scanning && isOwnOutcome(record) && isPending(getSourceOffset(record)))
        // The commit of another version only ends the scan.
        || (isInKeyScan() && !running)) {
      return true;
    }
    return checkpoint.getSkippedOffsetsList().contains(offset)
        && !(running && RerunRules.isRequested(state, keys, checkpoint, offset));
  }

  private boolean isInKeyScan() {
    return CheckpointPhases.isScanningKeys(checkpoint);
  }

  private boolean isPending(long offset) {
    return running && RerunRules.isPending(state, keys, checkpoint, offset);
  }

  private boolean isOwnOutcome(StreamRecord record) {
    return ReplacedOutcomes.isOutcomeOf(checkpoint.getProcessorId(), record);
  }

  /** Returns -1 if the obligation is trimmed. */
  private long getSourceOffset(StreamRecord outcome) {
    if (ReplacedOutcomes.hasTrimmedObligation(state, keys, outcome)) {
      return -1;
    }
    return state
        .log
        .getRecord(
            keys,
            outcome.hasObligationNote()
                ? outcome.getObligationNote().getObligationOffset()
                : outcome.getObligationSettled().getObligationOffset())
        .getObligationRecorded()
        .getSourceOffset();
  }
}
