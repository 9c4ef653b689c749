package dev.surety.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.ChangeSet.Change;
import dev.surety.protocol.SharedProviders;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A write-back buffer over a base store. The Raft log is the write-ahead log, so changes can wait
 * here: a key that is rewritten is stored once, and an index entry that is inserted and deleted
 * between two flushes is never stored and leaves no tombstone.
 *
 * <p>A log entry can change more than the heap holds. Its changes then spill to the base store
 * before the flush, and an {@link UndoLog} keeps them atomic.
 */
public final class BufferedStore {
  /** A key and its parsed value. */
  public record Entry<T>(Key key, T value) {}

  /**
   * Part of a scan. It may be short, or empty, before the end.
   *
   * @param nextKey where the scan continues, or null at the end
   */
  public record Page<T>(List<Entry<T>> entries, @Nullable Key nextKey) {}

  /** A written change set is reused unless its arrays exceed this many write buffers. */
  private static final int MAX_REUSED_BUFFER_COUNT = 3;

  /** A write buffer that has been reduced for a small heap is never retained. */
  private static final int MIN_READ_CACHE_BYTES = 4 << 20;

  /** A flush blocks while this many times the spill size waits for the base store. */
  private static final int MAX_UNWRITTEN_SPILL_COUNT = 3;

  /** A page ends after the stored value with which it reaches this size. */
  private static final int MAX_SCAN_BYTES = 4 << 20;

  /** Bounds the pages that it takes to pass buffered deletions. */
  private static final int MIN_LIST_PAGE_SIZE = 256;

  private final BaseStore base;
  private final PartitionMemory memory;
  private final long hashSeed;

  /** The open change set, then the flushed ones that the base store may lack, newest first. */
  private final Deque<ChangeSet> layers = new ArrayDeque<>();

  private final UndoLog undoLog;
  private ChangeSet current;

  /** Null while changes may not spill. */
  private @Nullable Key spillGuardKey;

  /**
   * The last written change set, if it was large. In a burst, the records that wait for their next
   * step outlive one buffer, and a read of the base store costs ten times as much.
   */
  private @Nullable ChangeSet readCache;

  private @Nullable ChangeSet spare;
  private long baseReadCount;
  private long changeCount;

  /**
   * @param hashSeed keeps clients from choosing keys that collide; no result depends on it
   */
  public BufferedStore(BaseStore base, long hashSeed) {
    this(base, hashSeed, PartitionMemory.createUnlimited());
  }

  public BufferedStore(BaseStore base, long hashSeed, PartitionMemory memory) {
    this.memory = memory;
    this.base = base;
    this.hashSeed = hashSeed;
    current = new ChangeSet(hashSeed);
    layers.addFirst(current);
    undoLog = new UndoLog(base, hashSeed);
    undoLog.restoreChunks();
  }

  /**
   * Lets changes spill until {@link #disableSpilling}.
   *
   * @param guardKey has an invalid value from the first spill on, so that a release without undo
   *     logs refuses the incomplete state. The next flush must include it
   */
  public void enableSpilling(Key guardKey) {
    spillGuardKey = guardKey;
  }

  public void disableSpilling() {
    spillGuardKey = null;
  }

  /** Whether some of the changes since the last flush are in the base store. */
  public boolean hasSpilled() {
    return !undoLog.isEmpty();
  }

  /** Whether the base store is so far behind that work which can wait should. */
  public boolean hasWriteBacklog() {
    return getUnwrittenBytes() >= memory.getSpillBytes();
  }

  /** Whether the base store is still writing a flush. */
  public boolean isWriting() {
    return getUnwrittenBytes() > 0;
  }

  public <T extends MessageLite> @Nullable T get(Key key, Parser<T> parser) {
    Change change = findChange(key);
    if (change != null) {
      Object value = change.value();
      return value == null ? null : decodeValue(value, parser);
    }
    baseReadCount++;
    byte[] bytes = base.get(key.getBytes());
    return bytes == null ? null : decodeValue(bytes, parser);
  }

  /** Stores a key that may exist. */
  public void put(Key key, MessageLite value) {
    setChange(key, value, /* keyIsNew= */ false);
  }

  /** Like {@link #put}. The caller may change {@code encoded} afterwards. */
  public void putEncoded(Key key, byte[] encoded) {
    setChange(key, key.isInIndexTable() ? encoded.clone() : encoded, /* keyIsNew= */ false);
  }

  /** Stores a key that does not exist. */
  public void insert(Key key, MessageLite value) {
    setChange(key, value, /* keyIsNew= */ true);
  }

  public void delete(Key key) {
    setChange(key, null, /* keyIsNew= */ false);
  }

  /** Returns at most {@code limit} entries of one table with {@code from <= key < to}, in order. */
  public <T extends MessageLite> Page<T> scan(Key from, Key to, int limit, Parser<T> parser) {
    // Each source gives its first limit keys, so the first limit keys of the union are exact.
    NavigableMap<Key, @Nullable Object> merged = new TreeMap<>();
    List<BaseStore.Entry> stored = base.scan(from.getBytes(), to.getBytes(), limit, MAX_SCAN_BYTES);
    baseReadCount += stored.size();
    long storedBytes = 0;
    for (BaseStore.Entry entry : stored) {
      merged.put(new Key(entry.key()), entry.value());
      storedBytes += entry.value().length;
    }
    Key cutKey = storedBytes < MAX_SCAN_BYTES ? null : merged.lastKey().getSuccessor();
    for (ChangeSet layer : layers.reversed()) {
      layer.visitRange(
          from,
          cutKey == null ? to : cutKey,
          limit,
          (key, change) -> merged.put(key, change.value()));
    }
    List<Entry<T>> entries = new ArrayList<>();
    int keyCount = 0;
    for (Map.Entry<Key, @Nullable Object> entry : merged.entrySet()) {
      Object value = entry.getValue();
      if (value != null) {
        entries.add(new Entry<>(entry.getKey(), decodeValue(value, parser)));
      }
      if (++keyCount == limit) {
        return new Page<>(entries, entry.getKey().getSuccessor());
      }
    }
    return new Page<>(entries, cutKey);
  }

  /**
   * Returns the current values of the keys that {@link BaseStore#scan} finds, so of no new key.
   *
   * @param convert replaces each value before the next one is parsed
   */
  public <T extends MessageLite> List<T> scanWritten(
      Key from, Key to, int limit, long maxBytes, Parser<T> parser, UnaryOperator<T> convert) {
    List<BaseStore.Entry> stored = base.scan(from.getBytes(), to.getBytes(), limit, maxBytes);
    baseReadCount += stored.size();
    List<T> values = new ArrayList<>(stored.size());
    for (BaseStore.Entry entry : stored) {
      Change change = findChange(new Key(entry.key()));
      Object value = change == null ? entry.value() : change.value();
      if (value != null) {
        values.add(convert.apply(decodeValue(value, parser)));
      }
    }
    return values;
  }

  /** Returns the values of those {@code keys} that exist, with one call to the base store. */
  public <T extends MessageLite> Map<Key, T> getAll(List<Key> keys, Parser<T> parser) {
    if (keys.size() == 1) {
      T value = get(keys.getFirst(), parser);
      return value == null ? Map.of() : Map.of(keys.getFirst(), value);
    }
    Map<Key, T> values = new HashMap<>();
    List<Key> unbufferedKeys = new ArrayList<>(keys.size());
    for (Key key : keys) {
      Change change = findChange(key);
      if (change == null) {
        unbufferedKeys.add(key);
      } else if (change.value() != null) {
        values.put(key, decodeValue(change.value(), parser));
      }
    }
    baseReadCount += unbufferedKeys.size();
    base.getAll(unbufferedKeys)
        .forEach((key, bytes) -> values.put(key, decodeValue(bytes, parser)));
    return values;
  }

  /** Returns every entry whose key starts with {@code prefix}. The caller knows a bound. */
  public <T extends MessageLite> List<Entry<T>> scanAll(Key prefix, Parser<T> parser) {
    List<Entry<T>> entries = new ArrayList<>();
    for (Key from = prefix; from != null; ) {
      Page<T> page = scan(from, prefix.getPrefixEnd(), 1024, parser);
      entries.addAll(page.entries());
      from = page.nextKey();
    }
    return entries;
  }

  /**
   * Returns the first {@code limit} keys of one table with {@code from <= key < to}. Unlike a page
   * of {@link #scan}, the result does not depend on when changes were flushed.
   */
  public List<Key> listKeys(Key from, Key to, int limit) {
    List<Key> keys = new ArrayList<>();
    for (Key next = from; next != null && next.compareTo(to) < 0 && keys.size() < limit; ) {
      Page<Empty> page = scan(next, to, Math.max(limit, MIN_LIST_PAGE_SIZE), Empty.parser());
      page.entries().stream().limit(limit - keys.size()).forEach(entry -> keys.add(entry.key()));
      next = page.nextKey();
    }
    return keys;
  }

  /** Returns the changes since the last flush, for {@link #addEncodedChanges} of another store. */
  public ByteString encodeChanges() {
    return current.sortChanges().toByteString();
  }

  /** Requires that no change is buffered, and that {@link #flush} follows. */
  public void addEncodedChanges(ByteString encoded) {
    current.installChanges(encoded);
  }

  /** Hands the buffered changes to the base store as one atomic write. */
  public void flush() {
    undoLog.discardChunks(current);
    writeCurrentChanges();
    if (getUnwrittenBytes() >= (long) MAX_UNWRITTEN_SPILL_COUNT * memory.getSpillBytes()) {
      awaitWrites();
    }
  }

  /** Frees the change sets that the base store now has. */
  public void releaseWrittenChanges() {
    while (layers.getLast().isWritten()) {
      ChangeSet written = layers.removeLast();
      releaseReadCache();
      if (written.getCapacityBytes() > (long) MAX_REUSED_BUFFER_COUNT * memory.getBufferBytes()) {
        continue;
      }
      if (Math.min(written.getByteCount(), memory.getBufferBytes()) >= MIN_READ_CACHE_BYTES
          && written.retainHashedChanges()) {
        readCache = written;
      } else {
        reuseChangeSet(written);
      }
    }
  }

  private void releaseReadCache() {
    if (readCache != null) {
      reuseChangeSet(readCache);
      readCache = null;
    }
  }

  private void reuseChangeSet(ChangeSet unused) {
    spare = unused;
    spare.clear();
    // The spare then needs capacity only for the changes that arrive during one write.
    current.takeLargerArrays(spare);
  }

  /** Counts as a flush of no changes, so that repeated calls free the unused capacity. */
  public void shrinkEmptyBuffers() {
    releaseReadCache();
    if (current.getKeyCount() == 0) {
      current.clear();
    }
    if (spare != null) {
      spare.clear();
    }
  }

  public int getBufferedKeyCount() {
    return current.getKeyCount();
  }

  public long getBufferedBytes() {
    return current.getByteCount();
  }

  /** Returns the size of the arrays of all change sets, used or not. */
  public long getCapacityBytes() {
    return layers.stream().mapToLong(ChangeSet::getCapacityBytes).sum()
        + (readCache == null ? 0 : readCache.getCapacityBytes())
        + (spare == null ? 0 : spare.getCapacityBytes());
  }

  /** Returns how many keys were stored or deleted so far. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns how many keys were read from the base store so far. */
  public long getBaseReadCount() {
    return baseReadCount;
  }

  private void setChange(Key key, @Nullable Object value, boolean keyIsNew) {
    changeCount++;
    current.setChange(key, value, keyIsNew);
    if (spillGuardKey != null && current.estimateHeapBytes() >= memory.getSpillBytes()) {
      spillChanges(spillGuardKey);
    }
  }

  private void spillChanges(Key guardKey) {
    awaitWrites();
    if (!hasSpilled()) {
      undoLog.invalidateValue(guardKey);
    }
    current.sortChanges();
    undoLog.saveReplacedValues(current);
    writeCurrentChanges();
    awaitWrites();
  }

  private void writeCurrentChanges() {
    ChangeSet flushed = current;
    flushed.sortChanges();
    current = spare == null ? new ChangeSet(hashSeed) : spare;
    spare = null;
    layers.addFirst(current);
    base.write(flushed);
    releaseWrittenChanges();
  }

  private void awaitWrites() {
    base.awaitWrites();
    releaseWrittenChanges();
  }

  private long getUnwrittenBytes() {
    long byteCount = -current.getByteCount();
    for (ChangeSet layer : layers) {
      byteCount += layer.isWritten() ? 0 : layer.getByteCount();
    }
    return byteCount;
  }

  private @Nullable Change findChange(Key key) {
    for (ChangeSet layer : layers) {
      Change change = layer.getChange(key);
      if (change != null) {
        return change;
      }
    }
    return readCache == null || key.isInIndexTable() ? null : readCache.getChange(key);
  }

  /** Parses {@code value} unless it is a message already. */
  @SuppressWarnings("unchecked") // Each table holds one message type.
  public static <T> T decodeValue(Object value, Parser<T> parser) {
    try {
      if (value instanceof byte[] bytes) {
        return bytes.length < SharedProviders.MIN_MESSAGE_BYTES
            ? parser.parseFrom(bytes)
            : SharedProviders.parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes));
      }
      if (value instanceof ByteBuffer bytes) {
        return bytes.remaining() < SharedProviders.MIN_MESSAGE_BYTES
            ? parser.parseFrom(bytes)
            : SharedProviders.parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes));
      }
      return (T) value;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A stored value is not a valid message", e);
    }
  }
}
