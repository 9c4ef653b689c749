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

  /** Returns the first offset that the processor has not passed. */
  public static long getNextOffset(StreamHead head, Checkpoint checkpoint) {
    return checkpoint.getCursor() < checkpoint.getPendingEnd()
        ? checkpoint.getCursor()
        : head.getNextOffset();
  }
}
