package dev.surety.worker.host;

import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.StateEntry;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The whole state of one host. One delivery owns it at a time. */
final class HostState {
  /** Concurrent, because the thread of an event that timed out may still be inside a read. */
  private final Map<String, StateEntry> entries;

  private long byteCount;

  HostState(Collection<StateEntry> initialEntries) {
    entries = new ConcurrentHashMap<>(initialEntries.size() + 1);
    applyChanges(initialEntries);
  }

  HostState copyWithChanges(Collection<StateEntry> changes) {
    var copy = new HostState(entries.values());
    copy.applyChanges(changes);
    return copy;
  }

  @Nullable StateEntry findEntry(String key) {
    return entries.get(key);
  }

  Set<String> getKeys() {
    return entries.keySet();
  }

  /** The size that counts against the state limit, measured as the nodes measure it. */
  long getByteCount() {
    return byteCount;
  }

  long getByteCountAfter(Collection<StateEntry> changes) {
    long result = byteCount;
    for (StateEntry change : changes) {
      result += measureEntry(change) - measureEntry(entries.get(change.getKey()));
    }
    return result;
  }

  void applyChanges(Collection<StateEntry> changes) {
    for (StateEntry change : changes) {
      StateEntry previous =
          change.getValueJson().isEmpty()
              ? entries.remove(change.getKey())
              : entries.put(change.getKey(), change);
      byteCount += measureEntry(change) - measureEntry(previous);
    }
  }

  private static int measureEntry(@Nullable StateEntry entry) {
    return entry == null || entry.getValueJson().isEmpty() ? 0 : EntryWriters.measureEntry(entry);
  }
}
