package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;

/**
 * Recognizes the timers and emitted events from before feature version 2, for which {@link
 * IndirectOutputs} has no entry. They name no source, so any earlier event can have caused them.
 */
public record UnmarkedIndirectOutputs(PartitionState state, StreamKeys keys, String processorId) {
  private static final int MAX_TIMER_COUNT = 256;
  private static final StreamRecord ANY_OUTCOME =
      StreamRecord.newBuilder()
          .setObligationSettled(ObligationSettled.getDefaultInstance())
          .build();

  /** Whether {@code record} was committed before feature version 2. */
  public boolean predatesMarks(StreamRecord record) {
    return state.getSecondVersionAtMs() == 0 || record.getTimeMs() < state.getSecondVersionAtMs();
  }

  public boolean isUnmarkedOutput(StreamRecord record) {
    if (record.hasTimerFired()) {
      return canTimerFollowEvent(record.getTimerFired().getProcessorId())
          && !record.getTimerFired().hasOrigin();
    }
    return record.getEvent().getSource().equals(RecordEvents.PROCESSOR_SOURCE)
        && predatesMarks(record)
        && state.getConfiguration().getProcessorsList().stream()
            .anyMatch(processor -> wasDeclared(processor, record));
  }

  /** Returns true also if the stream has more than {@code MAX_TIMER_COUNT} pending timers. */
  public boolean mayHavePendingTimer() {
    return state.getConfiguration().getProcessorsList().stream()
        .map(ProcessorDefinition::getId)
        .anyMatch(ownerId -> canTimerFollowEvent(ownerId) && mayHavePendingTimer(ownerId));
  }

  /** Another processor can set a timer for the outcome of the event's obligation. */
  private boolean canTimerFollowEvent(String ownerId) {
    return ownerId.equals(processorId) || wasDeclared(state.getProcessor(ownerId), ANY_OUTCOME);
  }

  private boolean wasDeclared(ProcessorDefinition processor, StreamRecord record) {
    return EventFilter.wasDeclared(processor, state.getDeployment(processor.getId()), record);
  }

  private boolean mayHavePendingTimer(String ownerId) {
    var timers =
        state.scan(
            keys.createKey(Table.TIMERS, ownerId, ""),
            null,
            MAX_TIMER_COUNT,
            PendingTimer.parser());
    return timers.nextKey() != null
        || timers.entries().stream().anyMatch(entry -> !entry.value().hasOrigin());
  }
}
