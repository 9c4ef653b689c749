package dev.surety.core.state;

import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.StreamRecord;

/**
 * Recognizes the timers and emitted events from before feature version 2, for which {@link
 * IndirectOutputs} has no entry. They name no source, so any earlier event can have caused them.
 */
public record UnmarkedIndirectOutputs(PartitionState state, StreamKeys keys, String processorId) {
  private static final int MAX_TIMER_COUNT = 256;

  /** Whether {@code record} was committed before feature version 2. */
  public boolean predatesMarks(StreamRecord record) {
    return state.getSecondVersionAtMs() == 0 || record.getTimeMs() < state.getSecondVersionAtMs();
  }

  public boolean isUnmarkedOutput(StreamRecord record) {
    if (record.hasTimerFired()) {
      return record.getTimerFired().getProcessorId().equals(processorId)
          && !record.getTimerFired().hasOrigin();
    }
    return record.getEvent().getSource().equals(RecordEvents.PROCESSOR_SOURCE)
        && predatesMarks(record)
        && state.getConfiguration().getProcessorsList().stream()
            .anyMatch(
                processor ->
                    EventFilter.matches(processor, record)
                        || EventFilter.matchesAnyPattern(
                            state.getDeployment(processor.getId()).getFormerEventTypesList(),
                            record));
  }

  /** Returns true also if the stream has more than {@code MAX_TIMER_COUNT} pending timers. */
  public boolean mayHavePendingTimer() {
    var timers =
        state.scan(
            keys.createKey(Table.TIMERS, processorId, ""),
            null,
            MAX_TIMER_COUNT,
            PendingTimer.parser());
    return timers.nextKey() != null
        || timers.entries().stream().anyMatch(entry -> !entry.value().hasOrigin());
  }
}
