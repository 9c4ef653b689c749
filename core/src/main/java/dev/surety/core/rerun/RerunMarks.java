package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** Deletes what a stream stores for reruns, as its records are trimmed in order. */
public final class RerunMarks {
  private final StreamWriter stream;
  private final List<Checkpoint> checkpoints;

  public RerunMarks(StreamWriter stream) {
    this.stream = stream;
    checkpoints = stream.state.getHead(stream.keys).getCheckpointsList();
  }

  /**
   * A mark that has replaced obligations forbids their resubmit. It outlives its event, and goes
   * with the first obligation that follows them, or else with their last outcome.
   */
  public void deleteMarks(long offset, StreamRecord trimmed) {
    ObligationRecorded recorded = trimmed.getObligationRecorded();
    if (recorded.getRerun()) {
      deleteMark(recorded.getProcessorId(), recorded.getSourceOffset(), offset);
    }
    ObligationSettled settled = trimmed.getObligationSettled();
    if (settled.getReplaced()
        && settled.hasSourceOffset()
        && stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      deleteMark(settled.getProcessorId(), settled.getSourceOffset(), offset);
    }
    for (Checkpoint checkpoint : checkpoints) {
      String processorId = checkpoint.getProcessorId();
      if (EventFilter.wasDeclared(
          stream.state.getProcessor(processorId),
          stream.state.getDeployment(processorId),
          trimmed)) {
        deleteMark(processorId, offset, offset);
        IndirectOutputs.deleteOutput(stream, processorId, offset);
      }
    }
  }

  private void deleteMark(String processorId, long eventOffset, long trimmedOffset) {
    Key key = RerunRules.createKey(stream.keys, processorId, eventOffset);
    RerunMark mark = stream.store.get(key, RerunMark.parser());
    if (mark != null && mark.getReplacedUntilOffset() <= trimmedOffset) {
      stream.store.delete(key);
    }
  }
}
