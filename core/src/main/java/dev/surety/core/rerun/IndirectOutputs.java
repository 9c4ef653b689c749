package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.IndirectOutput;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers the emitted events and timers through which an event can have had an effect. A rerun
 * cannot undo them, so code that has dropped one may be requesting that same effect directly.
 */
public final class IndirectOutputs {
  private IndirectOutputs() {}

  public static void recordFirstRun(StreamWriter stream, String processorId, EventOutput output) {
    if ((output.getEmittedEventsCount() == 0 && output.getTimerChangesCount() == 0)
        || !stream.state.isApplying(Rule.RERUN_TRACKING)) {
      return;
    }
    IndirectOutput indirect =
        IndirectOutput.newBuilder()
            .addAllEventTypes(
                output.getEmittedEventsList().stream()
                    .filter(event -> isDeclared(stream, event))
                    .map(Event::getType)
                    .distinct()
                    .toList())
            .addAllTimerNames(listTimerNames(output))
            .build();
    if (indirect.getSerializedSize() > 0) {
      stream.store.put(createKey(stream.keys, processorId, output.getSourceOffset()), indirect);
    }
  }

  static void deleteOutput(StreamWriter stream, String processorId, long offset) {
    Key key = createKey(stream.keys, processorId, offset);
    if (stream.store.get(key, IndirectOutput.parser()) != null) {
      stream.store.delete(key);
    }
  }

  /** Whether {@code rerun} has obligations, and lacks an emitted type or timer of the first run. */
  static boolean mayRepeatEffect(StreamWriter stream, String processorId, EventOutput rerun) {
    IndirectOutput first =
        rerun.getObligationsCount() == 0
            ? null
            : stream.store.get(
                createKey(stream.keys, processorId, rerun.getSourceOffset()),
                IndirectOutput.parser());
    return first != null
        && (!Set.copyOf(listTimerNames(rerun)).containsAll(first.getTimerNamesList())
            || !rerun.getEmittedEventsList().stream()
                .map(Event::getType)
                .collect(Collectors.toSet())
                .containsAll(first.getEventTypesList()));
  }

  private static boolean isDeclared(StreamWriter stream, Event event) {
    StreamRecord record = StreamRecord.newBuilder().setEvent(event).build();
    return stream.state.getConfiguration().getProcessorsList().stream()
        .anyMatch(
            processor ->
                EventFilter.matches(processor, record)
                    || EventFilter.matchesRolledBackType(
                        stream.state.getDeployment(processor.getId()), record));
  }

  private static List<String> listTimerNames(EventOutput output) {
    return output.getTimerChangesList().stream()
        .filter(TimerChange::hasDueAtMs)
        .map(TimerChange::getName)
        .toList();
  }

  private static Key createKey(StreamKeys keys, String processorId, long offset) {
    return keys.createKey(Table.INDIRECT_OUTPUTS, processorId, Long.toString(offset));
  }
}
