package dev.surety.raft.wal;

import dev.surety.raft.proto.ReplicaState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One group's entries and state in the node's write-ahead log. Thread-safe. */
public final class GroupLog {
  private static final int MAX_CACHED_ENTRY_COUNT = 64;
  private static final int MAX_CACHED_BYTES = 512 << 10;

  private final String groupId;
  private final Supplier<WriteAheadLog> wal;

  /** Held during a write; taken before {@code this}, which is never held during I/O. */
  private final Object entryWriteLock = new Object();

  private final Object stateWriteLock = new Object();
  private final EntryIndex entries = new EntryIndex();

  /** The newest entries, because JRaft reads an entry to learn its term on every append. */
  private final ArrayDeque<LogRecord> cache = new ArrayDeque<>();

  private final NavigableSet<Long> votersIndexes = new TreeSet<>();
  private int cachedBytes;
  private long firstIndexKept = 1;
  private long appendedBytes;
  private volatile @Nullable ReplicaState state;

  GroupLog(String groupId, Supplier<WriteAheadLog> wal) {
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

  public void updateState(UnaryOperator<ReplicaState.Builder> update) throws IOException {
    synchronized (stateWriteLock) {
      ReplicaState oldState = state;
      ReplicaState newState =
          update.apply(oldState == null ? ReplicaState.newBuilder() : oldState.toBuilder()).build();
      if (!Objects.equals(newState, oldState)) {
        // Set first, so that a segment that starts during the write cannot repeat the old state.
        state = newState;
        wal.get().appendRecords(List.of(createStateRecord(newState)));
      }
    }
  }

  LogRecord createStateRecord(ReplicaState value) {
    return new LogRecord(LogRecord.Type.STATE, groupId, 0, 0, ByteBuffer.wrap(value.toByteArray()));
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

  /** Returns the entry, whose payload must not be modified, or null if the log has none there. */
  public @Nullable LogRecord readEntry(long index) throws IOException {
    long position;
    int size;
    synchronized (this) {
      if (!entries.containsIndex(index)) {
        return null;
      }
      if (!cache.isEmpty() && index >= cache.getFirst().index()) {
        for (LogRecord record : cache.reversed()) {
          if (record.index() == index) {
            return record;
          }
        }
      }
      position = entries.getPosition(index);
      size = entries.getSize(index);
    }
    return wal.get().readRecord(position, size);
  }

  /** Makes consecutive entries durable. They replace any entries from their first index on. */
  public void appendEntries(List<LogRecord> records) throws IOException {
    synchronized (entryWriteLock) {
      long position = wal.get().appendRecords(records);
      synchronized (this) {
        for (LogRecord record : records) {
          applyRecord(record, position);
          position += record.getEncodedSize();
          addToCache(record);
        }
      }
    }
  }

  private void addToCache(LogRecord record) {
    cache.add(record);
    cachedBytes += record.getEncodedSize();
    while (cache.size() > 1
        && (cache.size() > MAX_CACHED_ENTRY_COUNT || cachedBytes > MAX_CACHED_BYTES)) {
      cachedBytes -= cache.remove().getEncodedSize();
    }
  }

  /** Writes nothing: the entries that replace the removed ones make the removal durable. */
  public void truncateSuffix(long lastIndexKept) {
    synchronized (entryWriteLock) {
      synchronized (this) {
        entries.removeAfter(lastIndexKept);
        forgetEntriesFrom(lastIndexKept + 1);
      }
    }
  }

  /** Releases the entries before {@code index}. They stay readable until their segment goes. */
  public void truncatePrefix(long index) throws IOException {
    synchronized (entryWriteLock) {
      if (index > getLastIndex() + 1) {
        resetLog(index);
      }
      synchronized (this) {
        firstIndexKept = Math.max(firstIndexKept, index);
      }
    }
  }

  /** Removes all entries; the next one will have {@code nextIndex}. */
  public void resetLog(long nextIndex) throws IOException {
    synchronized (entryWriteLock) {
      wal.get()
          .appendRecords(List.of(LogRecord.createMarker(LogRecord.Type.RESET, groupId, nextIndex)));
      clearEntries(nextIndex);
    }
  }

  /** Removes all entries and, atomically, replaces the state with {@code newState} or with none. */
  public void deleteData(@Nullable ReplicaState newState) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    records.add(LogRecord.createMarker(LogRecord.Type.DELETE, groupId, 1));
    if (newState != null) {
      records.add(createStateRecord(newState));
    }
    synchronized (entryWriteLock) {
      state = newState;
      wal.get().appendRecords(records);
      clearEntries(1);
    }
  }

  /** Returns the last unreleased index in segment {@code sequence} or before, or 0 if none is. */
  public synchronized long findPinningIndex(long sequence) {
    long index = entries.findLastIndex(sequence);
    return index >= getFirstIndex() ? index : 0;
  }

  /** Waits for a write in progress, whose entries are in a segment before they are in the index. */
  boolean isPinning(long sequence) {
    synchronized (entryWriteLock) {
      return findPinningIndex(sequence) > 0;
    }
  }

  /** Copies the unreleased entries to the newest segment, so that they pin no older one. */
  public void relocateEntries() throws IOException {
    synchronized (entryWriteLock) {
      long firstIndex = getFirstIndex();
      List<LogRecord> records = new ArrayList<>();
      records.add(LogRecord.createMarker(LogRecord.Type.RESET, groupId, firstIndex));
      for (long index = firstIndex; index <= getLastIndex(); index++) {
        records.add(Objects.requireNonNull(readEntry(index)));
      }
      long position = wal.get().appendRecords(records);
      synchronized (this) {
        long oldAppendedBytes = appendedBytes;
        for (LogRecord record : records) {
          applyRecord(record, position);
          position += record.getEncodedSize();
        }
        appendedBytes = oldAppendedBytes;
      }
    }
  }

  /** Forgets the released entries of segment {@code sequence}, which is about to be deleted. */
  synchronized void forgetSegment(long sequence) {
    entries.removeBefore(entries.findLastIndex(sequence) + 1);
    votersIndexes.headSet(entries.getFirstIndex(), false).clear();
  }

  synchronized void applyRecord(LogRecord record, long position) throws IOException {
    switch (record.type()) {
      case DATA, VOTERS -> {
        if (record.index() != entries.getLastIndex() + 1) {
          forgetEntriesFrom(record.index());
          firstIndexKept = Math.min(firstIndexKept, record.index());
        }
        entries.putEntry(record.index(), position, record.getEncodedSize());
        appendedBytes += record.getEncodedSize();
        if (record.type() == LogRecord.Type.VOTERS) {
          votersIndexes.add(record.index());
        }
      }
      case STATE -> state = ReplicaState.parseFrom(record.payload().duplicate());
      case RESET -> clearEntries(record.index());
      case DELETE -> {
        clearEntries(1);
        state = null;
      }
    }
  }

  private synchronized void clearEntries(long nextIndex) {
    entries.resetTo(nextIndex);
    firstIndexKept = nextIndex;
    forgetEntriesFrom(0);
  }

  private void forgetEntriesFrom(long index) {
    votersIndexes.tailSet(index, true).clear();
    cache.clear();
    cachedBytes = 0;
  }
}
