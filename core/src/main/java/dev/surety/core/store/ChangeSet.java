package dev.surety.core.store;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The net changes of consecutive log entries. Immutable once it is passed to the base store. */
public final class ChangeSet {
  /** Receives one change. A null {@code value} deletes the key. */
  public interface Visitor<E extends Exception> {
    void visitChange(byte[] key, byte @Nullable [] value) throws E;
  }

  /**
   * @param value null for a deletion
   * @param inserted no older layer has the key, so deleting it leaves no tombstone
   */
  record Change(@Nullable MessageLite value, boolean inserted) {}

  final Map<Key, Change> hashedChanges = new HashMap<>(1024);
  final NavigableMap<Key, Change> sortedChanges = new TreeMap<>();
  private volatile boolean written;

  /** Serializes the changes in key order, which is the cheapest order to insert them in. */
  public <E extends Exception> void visitChanges(Visitor<E> visitor) throws E {
    List<Map.Entry<Key, Change>> entries = new ArrayList<>(hashedChanges.entrySet());
    entries.sort(Map.Entry.comparingByKey());
    entries.addAll(sortedChanges.entrySet());
    for (Map.Entry<Key, Change> entry : entries) {
      MessageLite value = entry.getValue().value();
      visitor.visitChange(entry.getKey().getBytes(), value == null ? null : value.toByteArray());
    }
  }

  public void markWritten() {
    written = true;
  }

  Map<Key, Change> getChanges(Key key) {
    return key.isInSortedTable() ? sortedChanges : hashedChanges;
  }

  int getChangeCount() {
    return hashedChanges.size() + sortedChanges.size();
  }

  boolean isWritten() {
    return written;
  }
}
