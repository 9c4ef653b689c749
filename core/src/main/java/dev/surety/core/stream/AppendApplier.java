package dev.surety.core.stream;

import dev.surety.core.record.JsonContent;
import dev.surety.core.record.RecordDigests;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.Limits;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the appends of one log entry, each atomically, and deduplicates by source and id. */
public final class AppendApplier {
  /** Each key repeats the stream's name, so only this many are held at a time. */
  private static final int LOOKUP_KEY_COUNT = 1024;

  /** Bounds {@link #excessBytes}. A retry has about the size of its original, and adds nothing. */
  private static final int MAX_EXCESS_BYTES = Limits.MAX_BATCH_BYTES;

  /** Bounds what the greatest id adds to a stream's head. */
  private static final int MAX_TRACKED_ID_LENGTH = 128;

  /** Is comparable, so that a hash table withstands ids with colliding hash codes. */
  private record EventId(String source, String id) implements Comparable<EventId> {
    @Override
    public int compareTo(EventId other) {
      int order = id.compareTo(other.id);
      return order != 0 ? order : source.compareTo(other.source);
    }
  }

  /**
   * @param event the smallest known event with the original's content, so that each comparison
   *     costs no more than an event that is not compared again
   */
  private record Original(long offset, Event event) {}

  /** By how much the stored events that this entry has read were larger than their repeats. */
  private long excessBytes;

  public CommandResult applyAppend(StreamWriter stream, AppendRequest request) {
    return applyAppend(stream, request, stream::createRecord);
  }

  /** Whether {@code stream} has an event with the id and the content of {@code event}. */
  static boolean hasEvent(StreamWriter stream, Event event) {
    OffsetValue stored = findStoredIds(stream, List.of(event))[0];
    if (stored == null) {
      return false;
    }
    return stored.hasEventDigest()
        ? RecordDigests.digestContent(event) == stored.getEventDigest()
        : isRepeat(
            stream.state,
            stream.state.log.getRecord(stream.keys, stored.getOffset()).getEvent(),
            event);
  }

  CommandResult applyAppend(
      StreamWriter stream, AppendRequest request, Supplier<StreamRecord.Builder> createRecord) {
    long firstOffset = stream.getNextOffset();
    long earlierExcessBytes = excessBytes;
    Map<EventId, Original> originals = new HashMap<>();
    List<Event> newEvents = new ArrayList<>();
    List<Long> offsets = new ArrayList<>(request.getEventsCount());
    @Nullable OffsetValue[] storedIds = findStoredIds(stream, request.getEventsList());
    for (int index = 0; index < storedIds.length; index++) {
      Event event = request.getEvents(index);
      var id = new EventId(event.getSource(), event.getId());
      Original original = originals.get(id);
      OffsetValue stored = storedIds[index];
      if (stored != null && stored.hasEventDigest()) { // The original is trimmed.
        if (RecordDigests.digestContent(event) != stored.getEventDigest()) {
          return rejectUsedId(event, stored.getOffset());
        }
        offsets.add(stored.getOffset());
        continue;
      }
      if (original == null && stored != null) {
        if (excessBytes > MAX_EXCESS_BYTES && stream.state.isApplying(Rule.BOUNDED_REPEATS)) {
          return rejectExcess(excessBytes - earlierExcessBytes);
        }
        long offset = stored.getOffset();
        original = new Original(offset, stream.state.log.getRecord(stream.keys, offset).getEvent());
        excessBytes += Math.max(0, original.event().getData().size() - event.getData().size());
      }
      if (original == null) {
        original = new Original(firstOffset + newEvents.size(), event);
        newEvents.add(event);
      } else if (!isRepeat(stream.state, original.event(), event)) {
        return original.offset() < firstOffset
            ? rejectUsedId(event, original.offset())
            : rejectAsConflict(
                "id: \"%s\" is already used, earlier in this append, by an event with other content"
                    .formatted(event.getId()));
      } else if (event.getData().size() <= original.event().getData().size()) {
        original = new Original(original.offset(), event);
      } else {
        // The stored event's attributes are parsed, and those of the repeat can be encoded.
        original =
            new Original(
                original.offset(), event.toBuilder().setData(original.event().getData()).build());
      }
      originals.put(id, original);
      offsets.add(original.offset());
    }
    // A repeat of a whole append succeeds although its expected_offset is in the past.
    if (!newEvents.isEmpty()
        && request.hasExpectedOffset()
        && request.getExpectedOffset() != firstOffset) {
      return rejectAsConflict(
          OffsetConflicts.formatMessage(request.getExpectedOffset(), firstOffset));
    }
    long idGeneration = RetentionPolicy.computeIdGeneration(stream);
    for (Event event : newEvents) {
      long offset =
          stream.appendRecord(
              createRecord
                  .get()
                  .setImported(request.getImported())
                  .setIdGeneration(idGeneration)
                  .setKeepsTimers(request.getKeepsTimers())
                  .setEvent(event)
                  .build());
      stream.store.insert(
          createIdKey(stream, event), OffsetValue.newBuilder().setOffset(offset).build());
      updateMaxId(stream, event.getId(), offset);
    }
    return new CommandResult.Applied(offsets);
  }

  /** Returns the stored entry for the id of each of {@code events}, or null. */
  private static @Nullable OffsetValue[] findStoredIds(StreamWriter stream, List<Event> events) {
    @Nullable OffsetValue[] offsets = new OffsetValue[events.size()];
    if (stream.getNextOffset() == 0 || areAboveMaxId(stream, events)) {
      return offsets;
    }
    for (int start = 0; start < offsets.length; ) {
      List<Key> keys = new ArrayList<>();
      for (Event event :
          events.subList(start, Math.min(offsets.length, start + LOOKUP_KEY_COUNT))) {
        keys.add(createIdKey(stream, event));
      }
      Map<Key, OffsetValue> stored = stream.store.getAll(keys, OffsetValue.parser());
      for (Key key : keys) {
        offsets[start++] = stored.get(key);
      }
    }
    return offsets;
  }

  /** If true, every id is new. That saves the reads for counters and time-ordered ids. */
  private static boolean areAboveMaxId(StreamWriter stream, List<Event> events) {
    for (int index = 0; index < events.size(); index++) {
      if (!isAboveMaxId(stream, events.get(index).getId())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAboveMaxId(StreamWriter stream, String id) {
    String maxId = stream.getMaxEventId();
    return !maxId.isEmpty()
        && (id.length() == maxId.length() ? id.compareTo(maxId) > 0 : id.length() > maxId.length());
  }

  /** The greatest id is known only if it was tracked from the stream's first record on. */
  private static void updateMaxId(StreamWriter stream, String id, long offset) {
    if (offset == 0 ? stream.state.isApplying(Rule.MAX_EVENT_IDS) : isAboveMaxId(stream, id)) {
      stream.setMaxEventId(id.length() <= MAX_TRACKED_ID_LENGTH ? id : "");
    }
  }

  private static Key createIdKey(StreamWriter stream, Event event) {
    return stream.keys.createKey(Table.EVENT_IDS, event.getSource(), event.getId());
  }

  private static CommandResult rejectExcess(long ownExcessBytes) {
    return ownExcessBytes > MAX_EXCESS_BYTES
        ? new CommandResult.Rejected(
            ErrorCode.ERROR_CODE_TOO_LARGE,
            "events: the stored events with these ids are over %d bytes larger; split the append"
                .formatted(MAX_EXCESS_BYTES))
        : new CommandResult.Rejected(
            ErrorCode.ERROR_CODE_OVERLOADED, "The partition has too many repeats to compare");
  }

  private static boolean isRepeat(PartitionState state, Event original, Event event) {
    if (!RecordEvents.getEnvelope(original).equals(RecordEvents.getEnvelope(event))) {
      return false;
    }
    return original.getData().equals(event.getData())
        || (!state.isApplyingUnversionedEntry()
            && JsonContent.isJsonType(event.getDataContentType())
            && JsonContent.areEqual(original.getData(), event.getData()));
  }

  private static CommandResult rejectUsedId(Event event, long offset) {
    return rejectAsConflict(
        "id: \"%s\" is already used, at offset %d, by an event with other content"
            .formatted(event.getId(), offset));
  }

  private static CommandResult rejectAsConflict(String message) {
    return new CommandResult.Rejected(ErrorCode.ERROR_CODE_CONFLICT, message);
  }
}
