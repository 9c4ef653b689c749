package dev.surety.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A base store on the heap, for the test kit and the simulation. */
public final class MemoryStore implements BaseStore {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  public MemoryStore copy() {
    var copy = new MemoryStore();
    copy.entries.putAll(entries);
    return copy;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
    List<Entry> found = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<byte[], byte[]> entry : entries.subMap(from, to).entrySet()) {
      if (found.size() >= limit || byteCount >= maxBytes) {
        break;
      }
      found.add(new Entry(entry.getKey(), entry.getValue()));
      byteCount += entry.getValue().length;
    }
    return found;
  }

  @Override
  public void write(ChangeSet changes) {
    changes.visitChanges(
        (key, value) -> {
          if (value == null) {
            entries.remove(key);
          } else {
            entries.put(key, value);
          }
        });
    changes.markWritten();
  }

  @Override
  public void awaitWrites() {}
}
