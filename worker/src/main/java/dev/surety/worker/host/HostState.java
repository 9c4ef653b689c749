package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.StateEntry;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The whole state of one host. One delivery owns it at a time. */
final class HostState {
  /** Concurrent, because the thread of an event that timed out may still be inside a read. */
  private final Map<String, StateEntry> entries;

  /** Further entries, unless {@link #entries} has their key. They are parsed when they are read. */
  private volatile @Nullable EncodedStateEntries encodedEntries;

  private long byteCount;

  /**
   * @param encoded a few hundred entries at most, whose keys {@code initialEntries} lacks
   */
  HostState(Collection<StateEntry> initialEntries, ByteString encoded) {
    entries = new ConcurrentHashMap<>(initialEntries.size() + 1);
    applyChanges(initialEntries);
    if (!encoded.isEmpty()) {
      var furtherEntries = new EncodedStateEntries(encoded);
      byteCount += furtherEntries.measureEntries();
      encodedEntries = furtherEntries;
    }
  }

  HostState copyWithChanges(Collection<StateEntry> changes) {
    var copy = new HostState(entries.values(), ByteString.EMPTY);
    copy.encodedEntries = encodedEntries;
    copy.byteCount = byteCount;
    copy.applyChanges(changes);
    return copy;
  }

  @Nullable StateEntry findEntry(String key) {
    EncodedStateEntries encoded = encodedEntries;
    StateEntry entry = entries.get(key);
    if (entry != null || encoded == null) {
      return entry;
    }
    int index = encoded.findIndex(key);
    return index < 0 ? null : encoded.get(index);
  }

  Set<String> getKeys() {
    EncodedStateEntries encoded = encodedEntries;
    if (encoded == null) {
      return entries.keySet();
    }
    Set<String> keys = new HashSet<>(entries.keySet());
    encoded.forEach(entry -> keys.add(entry.getKey()));
    return keys;
  }

  /** An encoded entry that has changed counts twice. */
  int getMaxEntryCount() {
    EncodedStateEntries encoded = encodedEntries;
    return entries.size() + (encoded == null ? 0 : encoded.size());
  }

  /** The size that counts against the state limit, measured as the nodes measure it. */
  long getByteCount() {
    return byteCount;
  }

  long getByteCountAfter(Collection<StateEntry> changes) {
    long result = byteCount;
    for (StateEntry change : changes) {
      result += measureEntry(change) - measureEntry(findEntry(change.getKey()));
    }
    return result;
  }

  void applyChanges(Collection<StateEntry> changes) {
    for (StateEntry change : changes) {
      StateEntry previous = findEntry(change.getKey());
      if (!change.getValueJson().isEmpty()) {
        entries.put(change.getKey(), change);
      } else if (previous != null) {
        parseEncodedEntries();
        entries.remove(change.getKey());
      }
      byteCount += measureEntry(change) - measureEntry(previous);
    }
  }

  private void parseEncodedEntries() {
    EncodedStateEntries encoded = encodedEntries;
    if (encoded != null) {
      encoded.forEach(entry -> entries.putIfAbsent(entry.getKey(), entry));
      encodedEntries = null;
    }
  }

  private static int measureEntry(@Nullable StateEntry entry) {
    return entry == null || entry.getValueJson().isEmpty() ? 0 : EntryWriters.measureEntry(entry);
  }
}
