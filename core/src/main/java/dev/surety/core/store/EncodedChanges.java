package dev.surety.core.store;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.surety.core.store.ChangeSet.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of changes in two reusable arrays. Changes live for seconds, so as objects each
 * would be copied and promoted by the garbage collector. See journal/throughput.md.
 *
 * <p>An entry is its key length, its value length, its inserted flag, the key and the value. A key
 * that changes again gets a new entry.
 */
final class EncodedChanges {
  private static final int VALUE_LENGTH_OFFSET = Integer.BYTES;
  private static final int INSERTED_OFFSET = 2 * Integer.BYTES;
  private static final int KEY_OFFSET = INSERTED_OFFSET + 1;
  private static final int DELETED_LENGTH = -1;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MIN_CAPACITY_BYTES = 1024;

  /** No entry starts at 0, so that only an empty slot is 0. */
  private static final int FIRST_POSITION = 1;

  private final long hashSeed;

  /** A key's hash above its entry's position, by linear probing. At most half are used. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private ByteBuffer entries = ByteBuffer.allocate(MIN_CAPACITY_BYTES);
  private int endPosition = FIRST_POSITION;
  private int keyCount;
  private int recentPeakBytes;

  EncodedChanges(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  @Nullable Change getChange(Key key) {
    int position = (int) slots[findSlot(key, computeHash(key))];
    return position == 0 ? null : readChange(position);
  }

  /** See {@link ChangeSet#setChange}. */
  void setChange(Key key, @Nullable Object value, boolean keyIsNew) {
    int hash = computeHash(key);
    int slot = findSlot(key, hash);
    int oldPosition = (int) slots[slot];
    boolean inserted = oldPosition == 0 ? keyIsNew : isInserted(oldPosition);
    slots[slot] = (long) hash << Integer.SIZE | appendEntry(key, value, inserted);
    if (oldPosition == 0 && ++keyCount > slots.length / 2) {
      rehashSlots(new long[2 * slots.length]);
    }
  }

  /** Visits the changes with {@code from <= key < to}, in no order. */
  void visitRange(Key from, Key to, BiConsumer<Key, Change> visitor) {
    for (long slot : slots) {
      int position = (int) slot;
      if (changesBaseStore(position)
          && compareKey(position, from) >= 0
          && compareKey(position, to) < 0) {
        visitor.accept(new Key(copyKey(position)), readChange(position));
      }
    }
  }

  /** Visits the changes in the order of their keys' first four bytes, then of their writes. */
  <E extends Exception> void visitChanges(ChangeSet.Visitor<E> visitor) throws E {
    long[] order = new long[keyCount];
    int changeCount = 0;
    for (long slot : slots) {
      int position = (int) slot;
      if (changesBaseStore(position)) {
        long prefix =
            getKeyLength(position) < Integer.BYTES ? 0 : entries.getInt(position + KEY_OFFSET);
        order[changeCount++] = prefix << Integer.SIZE | position;
      }
    }
    Arrays.sort(order, 0, changeCount);
    for (int index = 0; index < changeCount; index++) {
      int position = (int) order[index];
      visitor.visitChange(copyKey(position), copyValue(position));
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  int getByteCount() {
    return endPosition;
  }

  long getCapacityBytes() {
    return entries.capacity() + (long) slots.length * Long.BYTES;
  }

  /** Keeps the arrays for reuse, unless they were mostly empty several times in a row. */
  void clear() {
    recentPeakBytes = Math.max(endPosition, recentPeakBytes - recentPeakBytes / 4);
    if (recentPeakBytes < entries.capacity() / 4) {
      entries = ByteBuffer.allocate(Math.max(MIN_CAPACITY_BYTES, recentPeakBytes));
      slots = new long[MIN_SLOT_COUNT];
    }
    Arrays.fill(slots, 0);
    endPosition = FIRST_POSITION;
    keyCount = 0;
  }

  /** Moves the changes to the arrays of {@code empty} if those are larger, and gives it these. */
  void takeLargerArrays(EncodedChanges empty) {
    if (empty.slots.length > slots.length) {
      long[] smallerSlots = slots;
      rehashSlots(empty.slots);
      empty.slots = smallerSlots;
    }
    if (empty.entries.capacity() > entries.capacity()) {
      ByteBuffer smallerEntries = entries;
      int smallerPeakBytes = Math.max(recentPeakBytes, endPosition);
      entries = empty.entries.put(0, smallerEntries, 0, endPosition);
      recentPeakBytes = empty.recentPeakBytes;
      empty.entries = smallerEntries;
      empty.recentPeakBytes = smallerPeakBytes;
    }
    empty.clear();
  }

  private int computeHash(Key key) {
    ByteBuffer bytes = ByteBuffer.wrap(key.getBytes());
    long hash = mixBits(hashSeed + bytes.remaining());
    while (bytes.remaining() >= Long.BYTES) {
      hash = mixBits(hash ^ bytes.getLong());
    }
    long lastBytes = 0;
    while (bytes.hasRemaining()) {
      lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedLong(bytes.get());
    }
    return Long.hashCode(mixBits(hash ^ lastBytes));
  }

  private static long mixBits(long value) {
    return Math.unsignedMultiplyHigh(value, HASH_MULTIPLIER) ^ (value * HASH_MULTIPLIER);
  }

  /** Returns the index of the key's slot, or of the empty slot where it belongs. */
  private int findSlot(Key key, int hash) {
    int mask = slots.length - 1;
    int index = hash & mask;
    while (slots[index] != 0
        && (getHash(slots[index]) != hash || compareKey((int) slots[index], key) != 0)) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void rehashSlots(long[] emptySlots) {
    long[] oldSlots = slots;
    slots = emptySlots;
    int mask = slots.length - 1;
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = getHash(slot) & mask;
        while (slots[index] != 0) {
          index = (index + 1) & mask;
        }
        slots[index] = slot;
      }
    }
  }

  private int appendEntry(Key key, @Nullable Object value, boolean inserted) {
    int position = endPosition;
    int valuePosition = position + KEY_OFFSET + key.getBytes().length;
    int valueLength = ChangeSet.getEncodedSize(value);
    endPosition = Math.addExact(valuePosition, valueLength);
    if (endPosition > entries.capacity()) {
      int capacity = Math.addExact(endPosition, endPosition / 2);
      entries = ByteBuffer.wrap(Arrays.copyOf(entries.array(), capacity));
    }
    entries
        .putInt(position, key.getBytes().length)
        .putInt(position + VALUE_LENGTH_OFFSET, value == null ? DELETED_LENGTH : valueLength)
        .put(position + INSERTED_OFFSET, (byte) (inserted ? 1 : 0))
        .put(position + KEY_OFFSET, key.getBytes());
    if (value instanceof byte[] bytes) {
      entries.put(valuePosition, bytes);
    } else if (value instanceof MessageLite message) {
      try {
        message.writeTo(CodedOutputStream.newInstance(entries.array(), valuePosition, valueLength));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return position;
  }

  /** False for an empty slot, and for a key that was inserted and then deleted. */
  private boolean changesBaseStore(int position) {
    return position != 0 && !(isInserted(position) && getValueLength(position) == DELETED_LENGTH);
  }

  private Change readChange(int position) {
    int length = getValueLength(position);
    return new Change(
        length == DELETED_LENGTH ? null : entries.slice(getValuePosition(position), length),
        isInserted(position));
  }

  private int compareKey(int position, Key key) {
    byte[] bytes = key.getBytes();
    return Arrays.compareUnsigned(
        entries.array(), position + KEY_OFFSET, getValuePosition(position), bytes, 0, bytes.length);
  }

  private byte[] copyKey(int position) {
    return Arrays.copyOfRange(entries.array(), position + KEY_OFFSET, getValuePosition(position));
  }

  private byte @Nullable [] copyValue(int position) {
    int length = getValueLength(position);
    int start = getValuePosition(position);
    return length == DELETED_LENGTH
        ? null
        : Arrays.copyOfRange(entries.array(), start, start + length);
  }

  private int getKeyLength(int position) {
    return entries.getInt(position);
  }

  private int getValueLength(int position) {
    return entries.getInt(position + VALUE_LENGTH_OFFSET);
  }

  private int getValuePosition(int position) {
    return position + KEY_OFFSET + getKeyLength(position);
  }

  private boolean isInserted(int position) {
    return entries.get(position + INSERTED_OFFSET) != 0;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
