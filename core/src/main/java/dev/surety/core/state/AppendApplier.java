package dev.surety.core.state;

import dev.surety.core.record.JsonContent;
import dev.surety.core.store.Key;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.OffsetValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Appends a client's batch atomically, and deduplicates its events by source and id. */
final class AppendApplier {
  private record NewEvent(long offset, Event event) {}

  private AppendApplier() {}

  static CommandResult applyAppend(StreamWriter stream, AppendRequest request) {
    long firstOffset = stream.getNextOffset();
    Map<Key, NewEvent> newEvents = new LinkedHashMap<>();
    List<Long> offsets = new ArrayList<>(request.getEventsCount());
    List<Key> keys = new ArrayList<>(request.getEventsCount());
    for (Event event : request.getEventsList()) {
      keys.add(stream.keys.createKey(Table.EVENT_IDS, event.getSource(), event.getId()));
    }
    Map<Key, OffsetValue> storedOffsets =
        firstOffset == 0 ? Map.of() : stream.store.getAll(keys, OffsetValue.parser());
    for (int index = 0; index < keys.size(); index++) {
      Event event = request.getEvents(index);
      Key key = keys.get(index);
      NewEvent original = newEvents.get(key);
      OffsetValue stored = storedOffsets.get(key);
      if (stored != null) {
        long offset = stored.getOffset();
        original = new NewEvent(offset, stream.state.getRecord(stream.keys, offset).getEvent());
      }
      if (original == null) {
        original = new NewEvent(firstOffset + newEvents.size(), event);
        newEvents.put(key, original);
      } else if (!isRepeat(stream.state, original.event(), event)) {
        return rejectAsConflict(
            "id: \"%s\" is already used, at offset %d, by an event with other content"
                .formatted(event.getId(), original.offset()));
      }
      offsets.add(original.offset());
    }
    // A repeat of a whole append succeeds although its expected_offset is in the past.
    if (!newEvents.isEmpty()
        && request.hasExpectedOffset()
        && request.getExpectedOffset() != firstOffset) {
      return rejectAsConflict(
          "expected_offset: expected %d, but the stream's next offset is %d"
              .formatted(request.getExpectedOffset(), firstOffset));
    }
    newEvents.forEach(
        (key, newEvent) -> {
          long offset =
              stream.appendRecord(
                  stream
                      .createRecord()
                      .setImported(request.getImported())
                      .setEvent(newEvent.event())
                      .build());
          stream.store.insert(key, OffsetValue.newBuilder().setOffset(offset).build());
        });
    return new CommandResult.Applied(offsets);
  }

  private static boolean isRepeat(PartitionState state, Event original, Event event) {
    if (!getEnvelope(original).equals(getEnvelope(event))) {
      return false;
    }
    return original.getData().equals(event.getData())
        || (!state.isApplyingUnversionedEntry()
            && JsonContent.isJsonType(event.getDataContentType())
            && JsonContent.areEqual(original.getData(), event.getData()));
  }

  /** Omits the data, and the trace context because each retry may belong to another trace. */
  private static Event getEnvelope(Event event) {
    return event.toBuilder()
        .clearData()
        .removeAttributes("traceparent")
        .removeAttributes("tracestate")
        .build();
  }

  private static CommandResult rejectAsConflict(String message) {
    return new CommandResult.Rejected(ErrorCode.ERROR_CODE_CONFLICT, message);
  }
}
