package dev.surety.core.retention;

import dev.surety.core.record.RecordDigests;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Event;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TrimState;
import dev.surety.protocol.TrimmedIdChunk;
import java.util.Objects;

/**
 * Keeps the ids of one stream's trimmed events for the deduplication period. Each trim lists them
 * in one chunk, so that their expiry needs no scan.
 */
final class TrimmedIds {
  private final StreamWriter stream;
  private final long periodMs;
  private final TrimBudget budget;
  private final TrimmedIdChunk.Builder newChunk = TrimmedIdChunk.newBuilder();
  private long expiredTimeMs;

  /**
   * @param periodMs 0 has no end
   */
  TrimmedIds(StreamWriter stream, long periodMs, TrimBudget budget) {

    this.budget = budget;
    this.stream = stream;
    this.periodMs = periodMs;
  }

  /** Call when {@code record} is deleted. An emitted event has no stored id. */
  void addEvent(long offset, StreamRecord record) {
    Event event = record.getEvent();
    long timeMs = Math.max(record.getTimeMs(), record.getIdGeneration());
    Key key = createIdKey(event.getSource(), event.getId());
    if (isExpired(timeMs)) {
      deleteId(key, 0);
      expiredTimeMs = Math.max(expiredTimeMs, timeMs);
      return;
    }
    stream.store.put(
        key,
        OffsetValue.newBuilder()
            .setOffset(offset)
            .setEventDigest(RecordDigests.digestContent(event))
            .build());
    newChunk
        .addSources(event.getSource())
        .addIds(event.getId())
        .setMaxTimeMs(Math.max(newChunk.getMaxTimeMs(), timeMs));
  }

  /** Must follow the last {@link #addEvent}. Returns when the next ids are due. */
  long finishTrim() {
    storeChunk();
    long dueAtMs = deleteExpiredIds();
    if (expiredTimeMs > stream.getTrimState().getExpiredIdTimeMs()) {
      stream.setTrimState(stream.getTrimState().toBuilder().setExpiredIdTimeMs(expiredTimeMs));
    }
    return dueAtMs;
  }

  private void storeChunk() {
    if (newChunk.getIdsCount() == 0) {
      return;
    }
    TrimState trim = stream.getTrimState();
    stream.store.insert(createChunkKey(trim.getNextChunkNumber()), newChunk.build());
    stream.setTrimState(
        trim.toBuilder()
            .setNextChunkNumber(trim.getNextChunkNumber() + 1)
            .setIdCount(trim.getIdCount() + newChunk.getIdsCount()));
  }

  /** Deletes expired chunks with their ids, and returns when the next chunk is due. */
  private long deleteExpiredIds() {
    while (periodMs > 0 && stream.getTrimState().getIdCount() > 0) {
      TrimState trim = stream.getTrimState();
      Key key = createChunkKey(trim.getFirstChunkNumber());
      TrimmedIdChunk chunk = Objects.requireNonNull(stream.store.get(key, TrimmedIdChunk.parser()));
      if (!isExpired(chunk.getMaxTimeMs())) {
        return RetentionPolicy.getDueMs(chunk.getMaxTimeMs(), periodMs);
      }
      if (budget.isExhausted()) {
        return stream.now.earliestMs();
      }
      for (int index = 0; index < chunk.getIdsCount(); index++) {
        deleteId(createIdKey(chunk.getSources(index), chunk.getIds(index)), 1);
      }
      stream.store.delete(key);
      budget.addCost(0, key.getBytes().length + chunk.getSerializedSize());
      expiredTimeMs = Math.max(expiredTimeMs, chunk.getMaxTimeMs());
      stream.setTrimState(
          trim.toBuilder()
              .setFirstChunkNumber(trim.getFirstChunkNumber() + 1)
              .setIdCount(trim.getIdCount() - chunk.getIdsCount()));
    }
    return RetentionPolicy.NEVER;
  }

  private void deleteId(Key key, int itemCount) {
    stream.store.delete(key);
    budget.addCost(itemCount, key.getBytes().length);
  }

  private boolean isExpired(long timeMs) {
    return RetentionPolicy.getExpiryMs(timeMs, periodMs) <= stream.now.earliestMs();
  }

  private Key createIdKey(String source, String id) {
    return stream.keys.createKey(Table.EVENT_IDS, source, id);
  }

  private Key createChunkKey(long number) {
    return stream.keys.createKey(Table.TRIMMED_IDS, number);
  }
}
