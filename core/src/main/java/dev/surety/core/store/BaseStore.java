package dev.surety.core.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A partition's key-value storage, ordered by unsigned bytes. Called on the partition's thread. */
public interface BaseStore {
  /** A stored key and value. */
  @SuppressWarnings("ArrayRecordComponent") // Keys and values pass to and from JNI without a copy.
  record Entry(byte[] key, byte[] value) {}

  byte @Nullable [] get(byte[] key);

  /** Returns the values of those {@code keys} that exist. */
  default Map<Key, byte[]> getAll(List<Key> keys) {
    Map<Key, byte[]> values = new HashMap<>();
    for (Key key : keys) {
      byte[] value = get(key.getBytes());
      if (value != null) {
        values.put(key, value);
      }
    }
    return values;
  }

  /** Returns, in order, the first {@code limit} entries with {@code from <= key < to}. */
  default List<Entry> scan(byte[] from, byte[] to, int limit) {
    return scan(from, to, limit, Long.MAX_VALUE);
  }

  /** Also stops after the entry with which the values reach {@code maxBytes}. */
  List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes);

  /**
   * Applies {@code changes} atomically, after all earlier ones, on any thread. Need not be durable:
   * after a crash the store may show any prefix of the writes. Calls {@link ChangeSet#markWritten}
   * once reads see the changes.
   */
  void write(ChangeSet changes);

  /** Blocks until reads see all earlier writes. */
  void awaitWrites();
}
