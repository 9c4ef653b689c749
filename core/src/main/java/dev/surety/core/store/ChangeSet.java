package dev.surety.core.store;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of consecutive log entries. It is immutable from when it is passed to the base
 * store until {@link #markWritten}, and is then reused.
 */
public final class ChangeSet {
  /** Receives one change. A null {@code value} deletes the key. */
  public interface Visitor<E extends Exception> {
    void visitChange(byte[] key, byte @Nullable [] value) throws E;
  }

  /** Receives one change as parts of {@code bytes}, which it must neither change nor retain. */
  public interface SliceVisitor<E extends Exception> {
    /** The value follows the key. A negative {@code valueLength} deletes the key. */
    void visitChange(byte[] bytes, int keyIndex, int keyLength, int valueLength) throws E;
  }

  /**
   * @param value a message, its encoding as an array or a ByteBuffer, or null for a deletion
   * @param inserted no older layer has the key, so deleting it leaves no tombstone
   */
  record Change(@Nullable Object value, boolean inserted) {}

  private static final int INDEX_CHANGE_OVERHEAD_BYTES = 64;

  private final EncodedChanges hashedChanges;

  /** By {@link Key#getIndexTableNumber}. */
  private final @Nullable IndexChanges[] indexChanges = new IndexChanges[Key.INDEX_TABLE_COUNT];

  private int indexKeyCount;
  private long unhashedBytes;

  /** All changes, from when they are sorted until the next change. */
  private @Nullable SortedRun run;

  /** The changes are another replica's, and are only in {@link #run}. */
  private boolean installed;

  private volatile boolean written;

  ChangeSet(long hashSeed) {
    hashedChanges = new EncodedChanges(hashSeed);
  }

  /** Visits the changes in key order, which is the cheapest order to insert them in. */
  public <E extends Exception> void visitChanges(Visitor<E> visitor) throws E {
    visitSlices(
        (bytes, keyIndex, keyLength, valueLength) -> {
          int valueIndex = keyIndex + keyLength;
          visitor.visitChange(
              Arrays.copyOfRange(bytes, keyIndex, valueIndex),
              valueLength < 0
                  ? null
                  : Arrays.copyOfRange(bytes, valueIndex, valueIndex + valueLength));
        });
  }

  /** Like {@link #visitChanges}, without copies. */
  public <E extends Exception> void visitSlices(SliceVisitor<E> visitor) throws E {
    Objects.requireNonNull(run).visitSlices(visitor);
  }

  public void markWritten() {
    written = true;
  }

  /** Includes the values that were overwritten. */
  public long getByteCount() {
    return hashedChanges.getByteCount() + unhashedBytes;
  }

  /** Also counts the objects that hold the changes to index tables. */
  long estimateHeapBytes() {
    return getByteCount() + (long) INDEX_CHANGE_OVERHEAD_BYTES * indexKeyCount;
  }

  SortedRun sortChanges() {
    if (run == null) {
      run = new SortedRun();
      hashedChanges.appendTo(run);
      for (IndexChanges table : indexChanges) {
        if (table != null) {
          table.appendTo(run);
        }
      }
    }
    return run;
  }

  /** Takes the encoding of a {@link SortedRun}. No other change may precede or follow it. */
  void installChanges(ByteString encoded) {
    if (installed || getKeyCount() > 0) {
      throw new IllegalStateException("Changes can be installed only in an empty change set");
    }
    run = SortedRun.parseRun(encoded);
    unhashedBytes = encoded.size();
    installed = true;
  }

  @Nullable Change getChange(Key key) {
    if (installed) {
      return sortChanges().getChange(key);
    }
    return key.isInIndexTable()
        ? getIndexChanges(key).getChange(key)
        : hashedChanges.getChange(key);
  }

  /**
   * @param value a message, an array with its encoding, or null to delete the key. An index table
   *     retains the array, and the others copy it.
   * @param keyIsNew the key does not exist now
   */
  void setChange(Key key, @Nullable Object value, boolean keyIsNew) {
    if (installed) {
      throw new IllegalStateException("Installed changes must be flushed before the next change");
    }
    run = null;
    if (key.isInIndexTable()) {
      IndexChanges table = getIndexChanges(key);
      int oldKeyCount = table.getKeyCount();
      table.setChange(key, value, keyIsNew);
      int addedKeyCount = table.getKeyCount() - oldKeyCount;
      indexKeyCount += addedKeyCount;
      unhashedBytes +=
          (long) addedKeyCount * key.getBytes().length + ChangeEncoding.computeValueSize(value);
    } else {
      hashedChanges.setChange(key, value, keyIsNew);
    }
  }

  /** Visits at least the first {@code limit} changes of one table with {@code from <= key < to}. */
  void visitRange(Key from, Key to, int limit, BiConsumer<Key, Change> visitor) {
    if (installed) {
      sortChanges().visitRange(from, to, limit, visitor);
    } else if (from.isInIndexTable()) {
      getIndexChanges(from).visitRange(from, to, limit, visitor);
    } else {
      hashedChanges.visitRange(from, to, visitor);
    }
  }

  int getKeyCount() {
    return hashedChanges.getKeyCount() + indexKeyCount;
  }

  long getCapacityBytes() {
    return hashedChanges.getCapacityBytes();
  }

  void takeLargerArrays(ChangeSet empty) {
    hashedChanges.takeLargerArrays(empty.hashedChanges);
  }

  /** Frees all but the changes outside the index tables. Returns false if they are not hashed. */
  boolean retainHashedChanges() {
    Arrays.fill(indexChanges, null);
    run = null;
    return !installed;
  }

  boolean isWritten() {
    return written;
  }

  void clear() {
    hashedChanges.clear();
    Arrays.fill(indexChanges, null);
    indexKeyCount = 0;
    unhashedBytes = 0;
    run = null;
    installed = false;
    written = false;
  }

  private IndexChanges getIndexChanges(Key key) {
    IndexChanges table = indexChanges[key.getIndexTableNumber()];
    if (table == null) {
      table = new IndexChanges();
      indexChanges[key.getIndexTableNumber()] = table;
    }
    return table;
  }
}
