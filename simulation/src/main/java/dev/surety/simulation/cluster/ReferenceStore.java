package dev.surety.simulation.cluster;

import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A store that keeps the value of each key after every log entry. A null value is a deletion. */
final class ReferenceStore implements BaseStore {
  @SuppressWarnings("ArrayRecordComponent") // Versions are never compared.
  private record Version(long index, byte @Nullable [] value, @Nullable Version previous) {}

  private final Map<Key, Version> newestVersions = new HashMap<>();
  private final NavigableMap<Key, byte[]> contents = new TreeMap<>();

  /** The keys that each entry changed, by its index minus 1. */
  private final List<List<Key>> changedKeys = new ArrayList<>();

  private final BiConsumer<Key, byte @Nullable []> onChange;

  /**
   * @param onChange gets each change of the current contents, also by {@link #truncate}
   */
  ReferenceStore(BiConsumer<Key, byte @Nullable []> onChange) {
    this.onChange = onChange;
  }

  /** Returns the index of the next entry, to which all further writes belong. */
  long startEntry() {
    changedKeys.add(new ArrayList<>());
    return changedKeys.size();
  }

  /** Reverts the entries after {@code index}. */
  void truncate(long index) {
    while (changedKeys.size() > index) {
      for (Key key : changedKeys.removeLast()) {
        Version restored = newestVersions.computeIfPresent(key, (_, newest) -> newest.previous());
        setValue(key, restored == null ? null : restored.value());
      }
    }
  }

  /** Lists the keys that the entries after {@code baseIndex}, up to {@code index}, changed. */
  List<Key> listChangedKeys(long baseIndex, long index) {
    List<Key> keys = new ArrayList<>();
    changedKeys.subList((int) baseIndex, (int) index).forEach(keys::addAll);
    return keys;
  }

  /** Returns the value after the entry {@code index}. */
  byte @Nullable [] findValue(Key key, long index) {
    Version version = newestVersions.get(key);
    while (version != null && version.index() > index) {
      version = version.previous();
    }
    return version == null ? null : version.value();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return findValue(new Key(key), Long.MAX_VALUE);
  }

  @Override
  public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (var entry : contents.subMap(new Key(from), new Key(to)).entrySet()) {
      if (entries.size() >= limit || byteCount >= maxBytes) {
        break;
      }
      entries.add(new Entry(entry.getKey().getBytes(), entry.getValue()));
      byteCount += entry.getValue().length;
    }
    return entries;
  }

  @Override
  public void write(ChangeSet changes) {
    changes.visitChanges(
        (bytes, value) -> {
          var key = new Key(bytes);
          Version previous = newestVersions.get(key);
          if (!Arrays.equals(value, previous == null ? null : previous.value())) {
            newestVersions.put(key, new Version(changedKeys.size(), value, previous));
            changedKeys.getLast().add(key);
            setValue(key, value);
          }
        });
    changes.markWritten();
  }

  @Override
  public void awaitWrites() {}

  private void setValue(Key key, byte @Nullable [] value) {
    if (value == null) {
      contents.remove(key);
    } else {
      contents.put(key, value);
    }
    onChange.accept(key, value);
  }
}
