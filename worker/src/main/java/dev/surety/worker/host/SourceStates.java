package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.SourceState;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores with a timer the entries that its source event has read. After a rollback, {@link
 * NewerTimerRun} runs the event on these, so that a condition has the result that it had then.
 */
final class SourceStates {
  /** For all timers of one event together. Above it, they have no source state. */
  private static final int MAX_BYTES = 16 << 10;

  private SourceStates() {}

  /**
   * @param state as it was before the event
   */
  static void addToTimers(
      EventOutput.Builder output, HostState state, Collection<String> readNames) {
    List<TimerChange.Builder> timers =
        output.getTimerChangesBuilderList().stream().filter(each -> each.hasDueAtMs()).toList();
    List<StateEntry> entries =
        readNames.stream()
            .flatMap(name -> Stream.ofNullable(state.findEntry(name)))
            .limit(MAX_BYTES)
            .toList();
    SourceState source = SourceState.newBuilder().addAllEntries(entries).build();
    if (!timers.isEmpty() && (long) source.getSerializedSize() * timers.size() <= MAX_BYTES) {
      ByteString encoded = source.toByteString();
      timers.forEach(timer -> timer.setSourceState(encoded));
    }
  }

  static HostState decodeState(ByteString encoded) throws InvalidProtocolBufferException {
    return new HostState(SourceState.parseFrom(encoded).getEntriesList());
  }
}
