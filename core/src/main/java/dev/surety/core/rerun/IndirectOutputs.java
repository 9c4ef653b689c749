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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
    IndirectOutput.Builder indirect =
        IndirectOutput.newBuilder().addAllTimerNames(listTimerNames(output));
    if (stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      countEvents(output)
          .forEach((type, count) -> indirect.addEventTypes(type).addEventCounts(count));
    } else {
      output.getEmittedEventsList().stream()
          .filter(event -> isDeclared(stream, event))
          .map(Event::getType)
          .distinct()
          .forEach(indirect::addEventTypes);
    }
    if (indirect.getEventTypesCount() > 0 || indirect.getTimerNamesCount() > 0) {
      stream.store.put(
          createKey(stream.keys, processorId, output.getSourceOffset()), indirect.build());
    }
  }

  static @Nullable IndirectOutput findOutput(StreamWriter stream, String processorId, long offset) {
    return stream.store.get(createKey(stream.keys, processorId, offset), IndirectOutput.parser());
  }

  static void deleteOutput(StreamWriter stream, String processorId, long offset) {
    if (findOutput(stream, processorId, offset) != null) {
      stream.store.delete(createKey(stream.keys, processorId, offset));
    }
  }

  /**
   * Whether {@code rerun} has obligations, and lacks an emitted event or timer of the first run.
   */
  static boolean mayRepeatEffect(StreamWriter stream, String processorId, EventOutput rerun) {
    IndirectOutput first =
        rerun.getObligationsCount() == 0
            ? null
            : findOutput(stream, processorId, rerun.getSourceOffset());
    if (first == null) {
      return false;
    }
    Map<String, Integer> counts = countEvents(rerun);
    return !Set.copyOf(listTimerNames(rerun)).containsAll(first.getTimerNamesList())
        || getEventCounts(first).entrySet().stream()
            .anyMatch(entry -> counts.getOrDefault(entry.getKey(), 0) < entry.getValue());
  }

  /** Returns the number of emitted events by type, in the order of each type's first event. */
  static Map<String, Integer> countEvents(EventOutput output) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    output.getEmittedEventsList().forEach(event -> counts.merge(event.getType(), 1, Integer::sum));
    return counts;
  }

  /** Before feature version 4, each count is only a lower bound. */
  static Map<String, Integer> getEventCounts(IndirectOutput output) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (int index = 0; index < output.getEventTypesCount(); index++) {
      counts.put(
          output.getEventTypes(index),
          output.getEventCountsCount() > 0 ? output.getEventCounts(index) : 1);
    }
    return counts;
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
