package dev.surety.raft.wal;

import java.util.Arrays;

/** The position and size of each of a group's consecutive entries. Positions ascend. */
final class EntryIndex {
  private static final int MIN_CAPACITY = 64;

  private long[] positions = new long[MIN_CAPACITY];
  private int[] sizes = new int[MIN_CAPACITY];
  private long firstIndex = 1;
  private int entryCount;

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + entryCount - 1;
  }

  boolean containsIndex(long index) {
    return index >= firstIndex && index <= getLastIndex();
  }

  long getPosition(long index) {
    return positions[(int) (index - firstIndex)];
  }

  int getSize(long index) {
    return sizes[(int) (index - firstIndex)];
  }

  /** Returns the last index in segment {@code sequence} or before, or one below the first index. */
  long findLastIndex(long sequence) {
    int found =
        Arrays.binarySearch(
            positions, 0, entryCount, WriteAheadLog.createPosition(sequence + 1, 0));
    // No record starts at offset 0, so the search always returns an insertion point.
    return firstIndex + (-found - 1) - 1;
  }

  /** Makes {@code index} the last entry. Earlier entries stay only if they connect to it. */
  void putEntry(long index, long position, int size) {
    if (index < firstIndex || index > getLastIndex() + 1) {
      resetTo(index);
    }
    entryCount = (int) (index - firstIndex);
    if (entryCount == positions.length) {
      positions = Arrays.copyOf(positions, 2 * entryCount);
      sizes = Arrays.copyOf(sizes, 2 * entryCount);
    }
    positions[entryCount] = position;
    sizes[entryCount++] = size;
  }

  void resetTo(long nextIndex) {
    firstIndex = nextIndex;
    entryCount = 0;
  }

  void removeAfter(long lastIndexKept) {
    entryCount = Math.clamp(lastIndexKept + 1 - firstIndex, 0, entryCount);
  }

  void removeBefore(long firstIndexKept) {
    int removedCount = Math.clamp(firstIndexKept - firstIndex, 0, entryCount);
    if (removedCount > 0) {
      firstIndex += removedCount;
      entryCount -= removedCount;
      int end = removedCount + Math.max(MIN_CAPACITY, entryCount + entryCount / 2);
      positions = Arrays.copyOfRange(positions, removedCount, end);
      sizes = Arrays.copyOfRange(sizes, removedCount, end);
    }
  }
}
