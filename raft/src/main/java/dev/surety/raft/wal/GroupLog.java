package dev.surety.raft.wal;

import dev.surety.raft.proto.ReplicaState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One group's durable entries, and its state, in the node's write-ahead log. Thread-safe. */
public final class GroupLog {
  private final String groupId;
  private final Supplier<WriteAheadLog> wal;
  private final Supplier<LogWriter> writer;
  private final EntryIndex entries = new EntryIndex();
  private final NavigableSet<Long> votersIndexes = new TreeSet<>();
  private final NavigableMap<Long, Long> termStarts = new TreeMap<>();
  private long firstIndexKept = 1;
  private long appendedBytes;
  private volatile @Nullable ReplicaState state;

  GroupLog(String groupId, Supplier<WriteAheadLog> wal, Supplier<LogWriter> writer) {
    this.writer = writer;
    this.groupId = groupId;
    this.wal = wal;
  }

  public String getGroupId() {
    return groupId;
  }

  /** Returns null if no state was ever stored. */
  public @Nullable ReplicaState getState() {
    return state;
  }

  /** Blocks until the new state is durable. */
  public void updateState(UnaryOperator<ReplicaState.Builder> update) throws IOException {
    appendRecords(prepareState(update));
  }

  /**
   * Changes the state in memory, so that a segment that starts during its write cannot repeat the
   * old one. Returns what the group's one owner has to write.
   */
  public List<LogRecord> prepareState(UnaryOperator<ReplicaState.Builder> update) {
    ReplicaState oldState = state;
    ReplicaState newState =
        update.apply(oldState == null ? ReplicaState.newBuilder() : oldState.toBuilder()).build();
    state = newState;
    return Objects.equals(newState, oldState) ? List.of() : List.of(createStateRecord(newState, 0));
  }

  LogRecord createStateRecord(ReplicaState value, long lastIndex) {
    return new LogRecord(
        LogRecord.Type.STATE, groupId, lastIndex, 0, ByteBuffer.wrap(value.toByteArray()));
  }

  public synchronized long getFirstIndex() {
    return Math.max(firstIndexKept, entries.getFirstIndex());
  }

  public synchronized long getLastIndex() {
    return entries.getLastIndex();
  }

  /** Returns a counter of the bytes of all entries recovered or appended by this process. */
  public synchronized long getAppendedBytes() {
    return appendedBytes;
  }

  /** Returns the bytes of the entries after {@code index}. */
  public long sumBytesAfter(long index) {
    return sumBytes(index + 1, Long.MAX_VALUE);
  }

  /** Returns the bytes of the entries from {@code firstIndex} to {@code lastIndex}, inclusive. */
  public synchronized long sumBytes(long firstIndex, long lastIndex) {
    long byteCount = 0;
    long endIndex = Math.min(lastIndex, entries.getLastIndex());
    for (long i = Math.max(firstIndex, entries.getFirstIndex()); i <= endIndex; i++) {
      byteCount += entries.getSize(i);
    }
    return byteCount;
  }

  /** Returns the indexes of the {@code VOTERS} entries, in ascending order. */
  public synchronized List<Long> getVotersIndexes() {
    return List.copyOf(votersIndexes.tailSet(getFirstIndex(), true));
  }

  /** The term of an entry is the value of the nearest key at or below its index. */
  public synchronized NavigableMap<Long, Long> getTermStarts() {
    return new TreeMap<>(termStarts);
  }

  /** Returns the entry, whose payload must not be modified, or null if the log has none there. */
  public @Nullable LogRecord readEntry(long index) throws IOException {
    long position;
    int size;
    synchronized (this) {
      if (!entries.containsIndex(index)) {
        return null;
      }
      position = entries.getPosition(index);
      size = entries.getSize(index);
    }
    return wal.get().readRecord(position, size);
  }

  /** Blocks until {@code records} are durable, all or none. */
  public void appendRecords(List<LogRecord> records) throws IOException {
    writer.get().runTask(() -> writer.get().writeRecords(this, records));
  }

  /**
   * Makes {@code records} durable, all or none, after all earlier ones. {@code onDone} then gets
   * null or the failure, on the writer's thread, and must not block.
   */
  public void submitRecords(List<LogRecord> records, Consumer<@Nullable IOException> onDone) {
    writer.get().submitWrite(new LogWriter.Write(this, records, onDone));
  }

  /** Blocks until every submitted write has succeeded or failed. */
  public void awaitWrites() {
    var done = new CompletableFuture<@Nullable IOException>();
    submitRecords(List.of(), done::complete);
    done.join();
  }

  /** Releases the entries up to {@code index}. They stay readable until their segment goes. */
  public synchronized void releaseEntries(long index) {
    firstIndexKept = Math.max(firstIndexKept, Math.min(index, getLastIndex()) + 1);
  }

  /** Removes all entries and, atomically, replaces the state with {@code newState} or with none. */
  public void deleteData(@Nullable ReplicaState newState) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    records.add(LogRecord.createMarker(LogRecord.Type.DELETE, groupId, 1));
    if (newState != null) {
      records.add(createStateRecord(newState, 0));
    }
    state = newState;
    appendRecords(records);
  }

  /** Returns the last unreleased index in segment {@code sequence} or before, or 0 if none is. */
  public synchronized long findPinningIndex(long sequence) {
    long index = entries.findLastIndex(sequence);
    return index >= getFirstIndex() ? index : 0;
  }

  /** Copies the unreleased entries to the newest segment, so that they pin no older one. */
  public void relocateEntries() throws IOException {
    writer
        .get()
        .runTask(
            () -> {
              long firstIndex = getFirstIndex();
              List<LogRecord> records = new ArrayList<>();
              records.add(LogRecord.createMarker(LogRecord.Type.RESET, groupId, firstIndex));
              for (long index = firstIndex; index <= getLastIndex(); index++) {
                records.add(Objects.requireNonNull(readEntry(index)));
              }
              long position = wal.get().appendRecords(records);
              synchronized (this) {
                long oldAppendedBytes = appendedBytes;
                long keptIndex = getFirstIndex(); // Includes a release during the copy.
                indexRecords(records, position);
                firstIndexKept = keptIndex;
                appendedBytes = oldAppendedBytes;
              }
            });
  }

  /** Takes durable records that start at {@code position}, and returns the position after them. */
  synchronized long indexRecords(List<LogRecord> records, long position) {
    for (LogRecord record : records) {
      applyEntryRecord(record, position);
      position += record.getEncodedSize();
    }
    return position;
  }

  /** Removes the released entries of segment {@code sequence}, which is about to be deleted. */
  synchronized void removeSegment(long sequence) {
    entries.removeBefore(entries.findLastIndex(sequence) + 1);
    votersIndexes.headSet(entries.getFirstIndex(), false).clear();
    termStarts
        .headMap(Objects.requireNonNullElse(termStarts.floorKey(entries.getFirstIndex()), 0L))
        .clear();
  }

  synchronized void recoverRecord(LogRecord record, long position) throws IOException {
    applyEntryRecord(record, position);
    if (record.type() == LogRecord.Type.STATE) {
      state = ReplicaState.parseFrom(record.payload().duplicate());
      if (record.index() > entries.getLastIndex()) {
        // The entries were in deleted segments, so a snapshot has to cover them.
        clearEntries(record.index() + 1);
      }
    } else if (record.type() == LogRecord.Type.DELETE) {
      state = null;
    }
  }

  private void applyEntryRecord(LogRecord record, long position) {
    switch (record.type()) {
      case DATA, VOTERS -> {
        if (record.index() != entries.getLastIndex() + 1) {
          removeEntriesFrom(record.index());
          firstIndexKept = Math.min(firstIndexKept, record.index());
        }
        entries.putEntry(record.index(), position, record.getEncodedSize());
        appendedBytes += record.getEncodedSize();
        if (termStarts.isEmpty() || termStarts.lastEntry().getValue() != record.term()) {
          termStarts.put(record.index(), record.term());
        }
        if (record.type() == LogRecord.Type.VOTERS) {
          votersIndexes.add(record.index());
        }
      }
      case RESET, DELETE -> clearEntries(record.index());
      case STATE -> {}
    }
  }

  private synchronized void clearEntries(long nextIndex) {
    entries.resetTo(nextIndex);
    firstIndexKept = nextIndex;
    removeEntriesFrom(0);
  }

  private void removeEntriesFrom(long index) {
    votersIndexes.tailSet(index, true).clear();
    termStarts.tailMap(index).clear();
  }
}
