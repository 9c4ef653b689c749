package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointOrBuilder;
import dev.surety.protocol.RerunPhase;

/** Reads from a checkpoint whether a rerun's key scan or a merge of state changes is running. */
public final class CheckpointPhases {
  private CheckpointPhases() {}

  public static boolean isScanningKeys(CheckpointOrBuilder checkpoint) {
    return checkpoint.getRerunPhase() == RerunPhase.RERUN_PHASE_KEY_SCAN;
  }

  /** Returns the first offset that awaits its first delivery. A scan's cursor can be beyond it. */
  public static long getProcessedEndOffset(CheckpointOrBuilder checkpoint) {
    return isScanningKeys(checkpoint)
        ? checkpoint.getRebuildUntilOffset()
        : Math.max(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset());
  }

  public static void requireMerged(Checkpoint checkpoint) {
    if (checkpoint.hasUnmergedChanges()) {
      throw new IllegalStateException(
          "checkpoint: expected no unmerged_changes, actual " + checkpoint.getUnmergedChanges());
    }
  }
}
