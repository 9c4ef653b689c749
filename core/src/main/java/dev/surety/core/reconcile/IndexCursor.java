package dev.surety.core.reconcile;

import dev.surety.core.state.LaneHead;
import dev.surety.core.state.LaneHead.Level;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The position of a pass over one prefix of {@link Table#LANE_HEADS}. A longer prefix with many
 * entries is delegated to a child, and a cursor takes turns with its children. So a large provider,
 * account or stream delays the entries behind it by one page.
 *
 * <p>Each due entry that is not cached is at or after the {@link #nextKey} or the {@link
 * #restartKey} of the deepest cursor whose prefix it has.
 */
final class IndexCursor {
  final Key prefix;

  /** The entry at {@link #nextKey}, if the cache had no room for it. */
  @Nullable LaneHead blockedHead;

  private final Level level;
  private final Key endKey;
  private final NavigableMap<Key, IndexCursor> children = new TreeMap<>();

  /** Null between passes. */
  private @Nullable Key nextKey;

  /** Where the next pass starts, or null if none is needed. */
  private @Nullable Key restartKey;

  private long earliestRestartNs = Long.MIN_VALUE;
  private Key lastChildPrefix;
  private boolean isOwnTurn;

  private IndexCursor(Level level, Key prefix) {
    this.level = level;
    this.prefix = prefix;
    endKey = prefix.getPrefixEnd();
    lastChildPrefix = prefix;
  }

  static IndexCursor createRoot() {
    return new IndexCursor(Level.TABLE, Table.LANE_HEADS.createKey());
  }

  /** Makes sure that the entry {@code key} is read again. */
  void requestEntry(Key key) {
    IndexCursor child = findChild(key);
    if (child != null) {
      child.requestEntry(key);
    } else if (nextKey == null || key.compareTo(nextKey) < 0) {
      restartKey = restartKey == null || key.compareTo(restartKey) < 0 ? key : restartKey;
    }
  }

  /**
   * Leaves the entry {@code key} to the next pass, which starts no sooner than {@code restartNs}.
   */
  void skipEntry(Key key, long restartNs) {
    seek(key.getSuccessor());
    requestEntry(key);
    earliestRestartNs = restartNs;
  }

  void requestAllEntries() {
    restartKey = prefix;
    children.values().forEach(IndexCursor::requestAllEntries);
  }

  /**
   * Returns the cursor of this tree whose turn it is, or null if all passes are complete. It has no
   * next key if its restart is not due yet.
   */
  @Nullable IndexCursor selectCursor(long nowNs) {
    if (nextKey == null && restartKey != null && nowNs >= earliestRestartNs) {
      Key key = restartKey;
      restartKey = null;
      seek(key);
    }
    isOwnTurn = !isOwnTurn;
    while (!children.isEmpty() && !(isOwnTurn && nextKey != null)) {
      Map.Entry<Key, IndexCursor> entry = children.higherEntry(lastChildPrefix);
      IndexCursor child = (entry != null ? entry : children.firstEntry()).getValue();
      lastChildPrefix = child.prefix;
      IndexCursor selected = child.selectCursor(nowNs);
      if (selected != null) {
        return selected;
      }
      children.remove(child.prefix);
    }
    return nextKey == null && restartKey == null ? null : this;
  }

  @Nullable Key getNextKey() {
    return nextKey;
  }

  /** Whether a child reads {@code key}. */
  boolean isDelegated(Key key) {
    return findChild(key) != null;
  }

  /** Moves to {@code key}, or behind the child that reads it. Null ends the pass. */
  void seek(@Nullable Key key) {
    blockedHead = null;
    nextKey = key;
    for (IndexCursor child; nextKey != null && (child = findChild(nextKey)) != null; ) {
      nextKey = child.endKey;
    }
    if (nextKey != null && nextKey.compareTo(endKey) >= 0) {
      nextKey = null;
    }
  }

  /**
   * Lets a descendant read the entries from {@code key} on that share its prefix at {@code
   * sharedLevel}. Does nothing unless that prefix is longer than this cursor's.
   *
   * @param key this cursor has read the entries before it
   */
  void delegateFrom(Key key, Level sharedLevel) {
    if (sharedLevel.compareTo(level) <= 0) {
      return;
    }
    Level childLevel = level.getNext();
    var child = new IndexCursor(childLevel, LaneHead.getPrefix(key, childLevel));
    child.nextKey = key;
    if (restartKey != null && restartKey.compareTo(child.endKey) < 0) {
      child.restartKey = child.prefix;
    }
    children.put(child.prefix, child);
    seek(child.endKey);
    child.delegateFrom(key, sharedLevel);
  }

  private @Nullable IndexCursor findChild(Key key) {
    Map.Entry<Key, IndexCursor> entry = children.floorEntry(key);
    return entry != null && key.compareTo(entry.getValue().endKey) < 0 ? entry.getValue() : null;
  }
}
