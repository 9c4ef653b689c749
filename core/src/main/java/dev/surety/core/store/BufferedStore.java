package dev.surety.core.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.store.ChangeSet.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A write-back buffer of parsed messages over a base store. The Raft log is the write-ahead log, so
 * changes can wait here: a key that is rewritten is stored once, and an index entry that is
 * inserted and deleted between two flushes is never stored and leaves no tombstone.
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

  private final BaseStore base;

  /** The open change set, then the flushed ones that the base store may lack, newest first. */
  private final Deque<ChangeSet> layers = new ArrayDeque<>();

  private ChangeSet current = new ChangeSet();
  private long baseReadCount;

  public BufferedStore(BaseStore base) {
    this.base = base;
    layers.addFirst(current);
  }

  public <T extends MessageLite> @Nullable T get(Key key, Parser<T> parser) {
    Change change = findChange(key);
    if (change != null) {
      MessageLite value = change.value();
      return value == null ? null : decodeValue(value, parser);
    }
    baseReadCount++;
    byte[] bytes = base.get(key.getBytes());
    return bytes == null ? null : decodeValue(bytes, parser);
  }

  /** Stores a key that may exist. */
  public void put(Key key, MessageLite value) {
    current
        .getChanges(key)
        .merge(
            key,
            new Change(value, false),
            (old, next) -> old.inserted() ? new Change(value, true) : next);
  }

  /** Stores a key that does not exist. */
  public void insert(Key key, MessageLite value) {
    current
        .getChanges(key)
        .merge(key, new Change(value, true), (old, next) -> new Change(value, old.inserted()));
  }

  public void delete(Key key) {
    Map<Key, Change> changes = current.getChanges(key);
    Change old = changes.remove(key);
    if (old == null || !old.inserted()) {
      changes.put(key, new Change(null, false));
    }
  }

  /** Returns at most {@code limit} entries of one table with {@code from <= key < to}, in order. */
  public <T extends MessageLite> Page<T> scan(Key from, Key to, int limit, Parser<T> parser) {
    // Each source gives its first limit keys, so the first limit keys of the union are exact.
    NavigableMap<Key, @Nullable Object> merged = new TreeMap<>();
    List<BaseStore.Entry> stored = base.scan(from.getBytes(), to.getBytes(), limit);
    baseReadCount += stored.size();
    stored.forEach(entry -> merged.put(new Key(entry.key()), entry.value()));
    for (ChangeSet layer : layers.reversed()) {
      visitRange(layer, from, to, limit, (key, change) -> merged.put(key, change.value()));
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
    return new Page<>(entries, null);
  }

  /** Returns the current values of the keys that {@link BaseStore#scan} finds, so of no new key. */
  public <T extends MessageLite> List<T> scanWritten(
      Key from, Key to, int limit, long maxBytes, Parser<T> parser) {
    List<BaseStore.Entry> stored = base.scan(from.getBytes(), to.getBytes(), limit, maxBytes);
    baseReadCount += stored.size();
    List<T> values = new ArrayList<>(stored.size());
    for (BaseStore.Entry entry : stored) {
      Change change = findChange(new Key(entry.key()));
      Object value = change == null ? entry.value() : change.value();
      if (value != null) {
        values.add(decodeValue(value, parser));
      }
    }
    return values;
  }

  /** Returns the values of those {@code keys} that exist, with one call to the base store. */
  public <T extends MessageLite> Map<Key, T> getAll(List<Key> keys, Parser<T> parser) {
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

  /** Hands the buffered changes to the base store as one atomic write. */
  public void flush() {
    ChangeSet flushed = current;
    current = new ChangeSet();
    layers.addFirst(current);
    base.write(flushed);
    releaseWrittenChanges();
  }

  /** Frees the change sets that the base store now has. */
  public void releaseWrittenChanges() {
    while (layers.getLast().isWritten()) {
      layers.removeLast();
    }
  }

  public int getBufferedChangeCount() {
    return current.getChangeCount();
  }

  /** Returns how many keys were read from the base store so far. */
  public long getBaseReadCount() {
    return baseReadCount;
  }

  private @Nullable Change findChange(Key key) {
    for (ChangeSet layer : layers) {
      Change change = layer.getChanges(key).get(key);
      if (change != null) {
        return change;
      }
    }
    return null;
  }

  private static void visitRange(
      ChangeSet layer, Key from, Key to, int limit, BiConsumer<Key, Change> visitor) {
    if (from.isInSortedTable()) {
      int remainingCount = limit;
      for (Map.Entry<Key, Change> entry : layer.sortedChanges.subMap(from, to).entrySet()) {
        if (remainingCount-- == 0) {
          return;
        }
        visitor.accept(entry.getKey(), entry.getValue());
      }
    } else {
      layer.hashedChanges.forEach(
          (key, change) -> {
            if (key.compareTo(from) >= 0 && key.compareTo(to) < 0) {
              visitor.accept(key, change);
            }
          });
    }
  }

  @SuppressWarnings("unchecked") // Each table holds one message type.
  private static <T> T decodeValue(Object value, Parser<T> parser) {
    try {
      return value instanceof byte[] bytes ? parser.parseFrom(bytes) : (T) value;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A stored value is not a valid message", e);
    }
  }
}
