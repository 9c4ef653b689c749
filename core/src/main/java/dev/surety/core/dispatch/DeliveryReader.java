package dev.surety.core.dispatch;

import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RerunRules;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.UndeclaredEvents;
import java.util.ArrayList;
import java.util.List;

/** Reads the next events of a host. The bounds keep a long backlog from starving other streams. */
final class DeliveryReader {
  private static final int MAX_RECORD_COUNT = 1024;
  private static final int MAX_READ_BYTES = 512 << 10;

  /**
   * @param endOffset the offset after the last record that was read
   * @param undeclaredOffsets the events that a deploy left unprocessed, of types that it removed
   */
  record Range(long endOffset, List<Long> undeclaredOffsets) {
    /** Returns a commit that moves the cursor to {@code newCursor}, which is in this range. */
    Commit.Builder createCommit(long newCursor) {
      Commit.Builder commit = Commit.newBuilder().setNewCursor(newCursor);
      int count = 0;
      while (count < undeclaredOffsets.size() && undeclaredOffsets.get(count) < newCursor) {
        count++;
      }
      return count == 0
          ? commit
          : commit.setUndeclaredEvents(
              UndeclaredEvents.newBuilder()
                  .setCount(count)
                  .setFirstOffset(undeclaredOffsets.getFirst())
                  .setLastOffset(undeclaredOffsets.get(count - 1)));
    }
  }

  private DeliveryReader() {}

  /**
   * Lowers {@code host.startSearchOffset} towards the start of a rebuild, and returns whether it
   * has arrived. Unversioned entries stored only the first event that a LATEST processor got. Its
   * registration followed the last earlier event of its types, which it did not get.
   */
  static boolean searchStartOffset(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, Host host) {
    host.startSearchOffset = Math.min(host.startSearchOffset, checkpoint.getStartOffset());
    if (!state.isStartUpperBound(keys, checkpoint.getProcessorId())) {
      return true;
    }
    ProcessorDefinition processor =
        state.getDeployment(checkpoint.getProcessorId()).getUnversionedDefinition();
    long readBytes = 0;
    for (int count = 0; host.startSearchOffset > 0; count++) {
      if (count == MAX_RECORD_COUNT || readBytes >= MAX_READ_BYTES) {
        return false;
      }
      StreamRecord record = state.getRecord(keys, host.startSearchOffset - 1);
      if (EventFilter.matches(processor, record)) {
        break;
      }
      readBytes += record.getSerializedSize();
      host.startSearchOffset--;
    }
    return true;
  }

  /** Adds the next events to {@code delivery}. */
  static Range readEvents(
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      int maxEventCount,
      Delivery.Builder delivery) {
    ProcessorDefinition processor = state.getProcessor(checkpoint.getProcessorId());
    long offset = checkpoint.getCursor();
    long endOffset =
        Math.min(checkpoint.getPendingEnd(), offset + Math.max(maxEventCount, MAX_RECORD_COUNT));
    List<Long> undeclaredOffsets = new ArrayList<>();
    long readBytes = 0;
    while (offset < endOffset
        && delivery.getEventsCount() < maxEventCount
        && readBytes < MAX_READ_BYTES) {
      long pageEndOffset = Math.min(endOffset, offset + maxEventCount - delivery.getEventsCount());
      for (StreamRecord record :
          state.getRecords(keys, offset, pageEndOffset, MAX_READ_BYTES - readBytes)) {
        readBytes += record.getSerializedSize();
        if (EventFilter.matches(processor, record)
            && !checkpoint.getSkippedOffsetsList().contains(offset)) {
          delivery.addEvents(
              DeliveredEvent.newBuilder()
                  .setOffset(offset)
                  .setTimeMs(RecordEvents.getTimeMs(record))
                  .setImported(record.getImported())
                  .setRerun(RerunRules.isPending(state, keys, checkpoint, offset))
                  .setEvent(RecordEvents.toEvent(keys.getStream(), offset, record)));
        } else if (isUndeclaredSinceDeploy(state, checkpoint, offset, record)) {
          undeclaredOffsets.add(offset);
        }
        offset++;
      }
    }
    return new Range(offset, undeclaredOffsets);
  }

  private static boolean isUndeclaredSinceDeploy(
      PartitionState state, Checkpoint checkpoint, long offset, StreamRecord record) {
    return offset < checkpoint.getHandoverEndOffset()
        && offset >= checkpoint.getRebuildUntilOffset()
        && !checkpoint.getSkippedOffsetsList().contains(offset)
        && EventFilter.matchesAnyPattern(
            state.getDeployment(checkpoint.getProcessorId()).getFormerEventTypesList(), record);
  }
}
