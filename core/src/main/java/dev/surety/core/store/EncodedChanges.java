package dev.surety.core.store;

import dev.surety.core.store.ChangeSet.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of changes in two reusable arrays. Changes live for seconds, so as objects each
 * would be copied and promoted by the garbage collector. See journal/throughput.md.
 *
 * <p>An entry is a byte of flags and a change in {@link ChangeEncoding}, whose position identifies
 * it. A key that changes again gets a new entry, unless its size is the same.
 */
final class EncodedChanges {
  private static final byte INSERTED_FLAG = 1;

  /** The entry has a successor, or its key was inserted and then deleted. */
  private static final byte OBSOLETE_FLAG = 2;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MIN_CAPACITY_BYTES = 1024;

  /** No entry starts at 0, so that only an empty slot is 0. */
  private static final int FIRST_POSITION = 1;

  private final long hashSeed;

  /** A key's hash above its entry's position, by linear probing. At most half are used. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private byte[] entries = new byte[MIN_CAPACITY_BYTES];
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
    int size = ChangeEncoding.computeSize(key, value);
    int position = oldPosition;
    if (oldPosition == 0
        || ChangeEncoding.getEndPosition(entries, oldPosition) != oldPosition + size) {
      position = allocateEntry(size);
      slots[slot] = (long) hash << Integer.SIZE | position;
      if (oldPosition != 0) {
        entries[oldPosition - 1] = OBSOLETE_FLAG;
      }
    }
    entries[position - 1] =
        !inserted ? 0 : value == null ? INSERTED_FLAG | OBSOLETE_FLAG : INSERTED_FLAG;
    ChangeEncoding.writeChange(entries, position, size, key, value);
    if (oldPosition == 0 && ++keyCount > slots.length / 2) {
      rehashSlots(new long[2 * slots.length]);
    }
  }

  /** Visits the changes with {@code from <= key < to}, in no order. */
  void visitRange(Key from, Key to, BiConsumer<Key, Change> visitor) {
    for (long slot : slots) {
      int position = (int) slot;
      if (position != 0
          && !isObsolete(position)
          && compareKey(position, from) >= 0
          && compareKey(position, to) < 0) {
        visitor.accept(new Key(ChangeEncoding.copyKey(entries, position)), readChange(position));
      }
    }
  }

  /** Sorts numbers that hold a key's leading bits above its index, and then each group of ties. */
  void appendTo(SortedRun run) {
    long indexMask = (Long.highestOneBit(keyCount | 1) << 1) - 1;
    int[] positions = new int[keyCount];
    long[] order = new long[keyCount];
    int count = 0;
    for (int position = FIRST_POSITION + 1;
        position < endPosition;
        position = ChangeEncoding.getEndPosition(entries, position) + 1) {
      if (!isObsolete(position)) {
        long signedBits = ChangeEncoding.getLeadingKeyBytes(entries, position) ^ Long.MIN_VALUE;
        order[count] = (signedBits & ~indexMask) | count;
        positions[count++] = position;
      }
    }
    Arrays.sort(order, 0, count);
    List<Integer> ties = new ArrayList<>();
    Comparator<Integer> byKey =
        (first, second) -> ChangeEncoding.compareKeys(entries, first, second);
    for (int index = 0; index < count; index++) {
      ties.add(positions[(int) (order[index] & indexMask)]);
      if (index + 1 == count || ((order[index] ^ order[index + 1]) & ~indexMask) != 0) {
        ties.sort(byKey);
        for (int position : ties) {
          run.appendEncodedChange(entries, position);
        }
        ties.clear();
      }
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  int getByteCount() {
    return endPosition;
  }

  long getCapacityBytes() {
    return entries.length + (long) slots.length * Long.BYTES;
  }

  /** Keeps the arrays for reuse, unless they were mostly empty several times in a row. */
  void clear() {
    recentPeakBytes = Math.max(endPosition, recentPeakBytes - recentPeakBytes / 4);
    if (recentPeakBytes < entries.length / 4) {
      entries = new byte[Math.max(MIN_CAPACITY_BYTES, recentPeakBytes)];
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
    if (empty.entries.length > entries.length) {
      byte[] smallerEntries = entries;
      int smallerPeakBytes = Math.max(recentPeakBytes, endPosition);
      entries = empty.entries;
      ByteArrays.copyBytes(smallerEntries, 0, entries, 0, endPosition);
      recentPeakBytes = empty.recentPeakBytes;
      empty.entries = smallerEntries;
      empty.recentPeakBytes = smallerPeakBytes;
    }
    empty.clear();
  }

  private int computeHash(Key key) {
    byte[] bytes = key.getBytes();
    long hash = mixBits(hashSeed + bytes.length);
    for (int index = 0; index < bytes.length; index += Long.BYTES) {
      hash = mixBits(hash ^ ByteArrays.getPaddedLong(bytes, index, bytes.length));
    }
    return Long.hashCode(hash);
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

  private int allocateEntry(int changeSize) {
    int position = endPosition + 1;
    endPosition = Math.addExact(position, changeSize);
    if (endPosition > entries.length) {
      entries = Arrays.copyOf(entries, Math.addExact(endPosition, endPosition / 2));
    }
    return position;
  }

  private boolean isObsolete(int position) {
    return (entries[position - 1] & OBSOLETE_FLAG) != 0;
  }

  private Change readChange(int position) {
    return new Change(ChangeEncoding.wrapValue(entries, position), isInserted(position));
  }

  private int compareKey(int position, Key key) {
    return ChangeEncoding.compareKey(entries, position, key);
  }

  private boolean isInserted(int position) {
    return (entries[position - 1] & INSERTED_FLAG) != 0;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
