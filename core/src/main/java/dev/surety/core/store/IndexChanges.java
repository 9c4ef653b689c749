package dev.surety.core.store;

import dev.surety.core.store.ChangeSet.Change;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes to one index table. Most are deleted within milliseconds, so they are encoded only
 * when written, and kept sorted only from the first scan on.
 */
final class IndexChanges {
  private Map<Key, Change> changes = new HashMap<>();

  @Nullable Change getChange(Key key) {
    return changes.get(key);
  }

  /** See {@link ChangeSet#setChange}. */
  void setChange(Key key, @Nullable Object value, boolean keyIsNew) {
    Change old = changes.get(key);
    boolean inserted = old == null ? keyIsNew : old.inserted();
    if (inserted && value == null) {
      changes.remove(key);
    } else {
      changes.put(key, new Change(value, inserted));
    }
  }

  /** Visits the first {@code limit} changes with {@code from <= key < to}. */
  void visitRange(Key from, Key to, int limit, BiConsumer<Key, Change> visitor) {
    int remainingCount = limit;
    for (Map.Entry<Key, Change> entry : sortChanges().subMap(from, to).entrySet()) {
      if (remainingCount-- == 0) {
        return;
      }
      visitor.accept(entry.getKey(), entry.getValue());
    }
  }

  void appendTo(SortedRun run) {
    sortChanges().forEach((key, change) -> run.appendChange(key, change.value()));
  }

  int getKeyCount() {
    return changes.size();
  }

  private SortedMap<Key, Change> sortChanges() {
    if (!(changes instanceof TreeMap)) {
      changes = new TreeMap<>(changes);
    }
    return (TreeMap<Key, Change>) changes;
  }
}
