package dev.surety.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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

  /**
   * @param value a message, its encoding as an array or a ByteBuffer, or null for a deletion
   * @param inserted no older layer has the key, so deleting it leaves no tombstone
   */
  record Change(@Nullable Object value, boolean inserted) {}

  private final EncodedChanges hashedChanges;

  /** Most of these are deleted within milliseconds, so they are encoded only when written. */
  private final NavigableMap<Key, Change> sortedChanges = new TreeMap<>();

  private long sortedBytes;
  private volatile boolean written;

  ChangeSet(long hashSeed) {
    hashedChanges = new EncodedChanges(hashSeed);
  }

  /** Visits the changes nearly in key order, which is the cheapest order to insert them in. */
  public <E extends Exception> void visitChanges(Visitor<E> visitor) throws E {
    hashedChanges.visitChanges(visitor);
    for (Map.Entry<Key, Change> entry : sortedChanges.entrySet()) {
      Object value = entry.getValue().value();
      visitor.visitChange(
          entry.getKey().getBytes(),
          value instanceof MessageLite message ? message.toByteArray() : (byte[]) value);
    }
  }

  public void markWritten() {
    written = true;
  }

  /** Encodes each change as protobuf values: the key, whether it has a value, and that value. */
  ByteString encodeChanges() {
    ByteString.Output bytes = ByteString.newOutput(hashedChanges.getByteCount());
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      visitChanges(
          (key, value) -> {
            output.writeByteArrayNoTag(key);
            output.writeBoolNoTag(value != null);
            if (value != null) {
              output.writeByteArrayNoTag(value);
            }
          });
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  /** Adds a result of {@link #encodeChanges}. */
  void addEncodedChanges(ByteString encoded) {
    CodedInputStream input = encoded.newCodedInput();
    try {
      while (!input.isAtEnd()) {
        var key = new Key(input.readByteArray());
        setChange(key, input.readBool() ? input.readByteArray() : null, /* keyIsNew= */ false);
      }
    } catch (IOException e) {
      throw new IllegalStateException("The encoded changes are invalid", e);
    }
  }

  static int getEncodedSize(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case byte[] bytes -> bytes.length;
      default -> ((MessageLite) value).getSerializedSize();
    };
  }

  @Nullable Change getChange(Key key) {
    return key.isInSortedTable() ? sortedChanges.get(key) : hashedChanges.getChange(key);
  }

  /**
   * @param value a message, an array with its encoding, or null to delete the key. A sorted table
   *     retains the array, and the others copy it.
   * @param keyIsNew the key does not exist now
   */
  void setChange(Key key, @Nullable Object value, boolean keyIsNew) {
    if (!key.isInSortedTable()) {
      hashedChanges.setChange(key, value, keyIsNew);
      return;
    }
    sortedBytes += getEncodedSize(value);
    sortedChanges.compute(
        key,
        (unused, old) -> {
          boolean inserted = old == null ? keyIsNew : old.inserted();
          return inserted && value == null ? null : new Change(value, inserted);
        });
  }

  /** Visits at least the first {@code limit} changes of one table with {@code from <= key < to}. */
  void visitRange(Key from, Key to, int limit, BiConsumer<Key, Change> visitor) {
    if (!from.isInSortedTable()) {
      hashedChanges.visitRange(from, to, visitor);
      return;
    }
    int remainingCount = limit;
    for (Map.Entry<Key, Change> entry : sortedChanges.subMap(from, to).entrySet()) {
      if (remainingCount-- == 0) {
        return;
      }
      visitor.accept(entry.getKey(), entry.getValue());
    }
  }

  int getKeyCount() {
    return hashedChanges.getKeyCount() + sortedChanges.size();
  }

  /** Includes the values that were overwritten. */
  public long getByteCount() {
    return hashedChanges.getByteCount() + sortedBytes;
  }

  long getCapacityBytes() {
    return hashedChanges.getCapacityBytes();
  }

  void takeLargerArrays(ChangeSet empty) {
    hashedChanges.takeLargerArrays(empty.hashedChanges);
  }

  boolean isWritten() {
    return written;
  }

  void clear() {
    hashedChanges.clear();
    sortedChanges.clear();
    sortedBytes = 0;
    written = false;
  }
}
