package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.RerunMark;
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
   * with the first obligation that follows them.
   */
  public void deleteMarks(long offset, StreamRecord trimmed) {
    ObligationRecorded recorded = trimmed.getObligationRecorded();
    if (recorded.getRerun()) {
      deleteMark(recorded.getProcessorId(), recorded.getSourceOffset(), offset);
    }
    for (Checkpoint checkpoint : checkpoints) {
      String processorId = checkpoint.getProcessorId();
      if (EventFilter.matches(stream.state.getProcessor(processorId), trimmed)
          || EventFilter.matchesAnyPattern(
              stream.state.getDeployment(processorId).getFormerEventTypesList(), trimmed)) {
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
