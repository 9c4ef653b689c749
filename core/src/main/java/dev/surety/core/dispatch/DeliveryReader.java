package dev.surety.core.dispatch;

import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;

/** Reads the next events of a host. The bounds keep a long backlog from starving other streams. */
final class DeliveryReader {
  private static final int MAX_RECORD_COUNT = 1024;
  private static final int MAX_READ_BYTES = 512 << 10;

  private DeliveryReader() {}

  /** Adds events to {@code delivery} and returns the offset after the last record that was read. */
  static long readEvents(
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      int maxEventCount,
      Delivery.Builder delivery) {
    ProcessorDefinition processor = state.getProcessor(checkpoint.getProcessorId());
    long offset = checkpoint.getCursor();
    long endOffset =
        Math.min(checkpoint.getPendingEnd(), offset + Math.max(maxEventCount, MAX_RECORD_COUNT));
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
                  .setTimeMs(
                      record.hasOriginTimeMs() ? record.getOriginTimeMs() : record.getTimeMs())
                  .setEvent(RecordEvents.toEvent(keys.getStream(), offset, record)));
        }
        offset++;
      }
    }
    return offset;
  }
}
