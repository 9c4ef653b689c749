package dev.surety.core.query;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamHead;

/** Reads the checkpoints of a head that was described for a client. */
public final class Checkpoints {
  private Checkpoints() {}

  /** Returns an empty checkpoint if no record has concerned the processor. */
  public static Checkpoint getCheckpoint(StreamHead head, String processorId) {
    for (Checkpoint checkpoint : head.getCheckpointsList()) {
      if (checkpoint.getProcessorId().equals(processorId)) {
        return checkpoint;
      }
    }
    return Checkpoint.getDefaultInstance();
  }

  /**
   * A rebuild first deletes the spilled entries in pages, and then folds the stream again, in a
   * rerun up to three times. The cursor does not show that before and between those passes.
   */
  public static boolean isStateIncomplete(Checkpoint checkpoint) {
    return checkpoint.getRebuildingBuildId() != 0
        || checkpoint.getCursor() < checkpoint.getRebuildUntilOffset();
  }

  /**
   * Returns the first offset that the state lacks. A processor's registration can reach a node
   * before it reaches the partition.
   *
   * @param processorIndex in the node's configuration
   */
  public static long getStateEndOffset(StreamHead head, Checkpoint checkpoint, int processorIndex) {
    return processorIndex < head.getKnownProcessorCount() ? getNextOffset(head, checkpoint) : 0;
  }

  /** Returns the first offset that the processor has not passed. */
  public static long getNextOffset(StreamHead head, Checkpoint checkpoint) {
    return checkpoint.getCursor() < checkpoint.getPendingEnd()
        ? checkpoint.getCursor()
        : head.getNextOffset();
  }
}
