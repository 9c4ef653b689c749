package dev.surety.sdk.json;

import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Writes a value with its sets in their own order, and again with sorted sets if one needs that.
 * Sorting calls each element's serializer twice, once outside its document. A serializer may
 * consume its value or read its parent, so only the first pass is certain to be complete.
 */
final class SortPass {
  /** A custom serializer's nested write has its own provider, so an attribute cannot hold this. */
  private static final ThreadLocal<SortPass> CURRENT = new ThreadLocal<>();

  private boolean isSorting;
  private boolean hasUnorderedSet;

  private SortPass() {}

  /** Returns the sorted JSON if it is a permutation of the unsorted JSON, and else the latter. */
  static byte[] writeSorted(Supplier<byte[]> writer) {
    SortPass outer = CURRENT.get();
    var pass = new SortPass();
    CURRENT.set(pass);
    try {
      byte[] unsorted = writer.get();
      return pass.hasUnorderedSet ? pass.repeatSorted(writer, unsorted) : unsorted;
    } finally {
      if (outer == null) {
        CURRENT.remove();
      } else {
        CURRENT.set(outer);
      }
    }
  }

  /** Records that the current pass has met an unordered set, and returns whether to sort it. */
  static boolean reportUnorderedSet() {
    SortPass pass = CURRENT.get();
    if (pass == null) {
      return false;
    }
    pass.hasUnorderedSet = true;
    return pass.isSorting;
  }

  private byte[] repeatSorted(Supplier<byte[]> writer, byte[] unsorted) {
    isSorting = true;
    try {
      byte[] sorted = writer.get();
      return Arrays.equals(countBytes(sorted), countBytes(unsorted)) ? sorted : unsorted;
    } catch (RuntimeException e) {
      return unsorted;
    }
  }

  private static int[] countBytes(byte[] json) {
    int[] counts = new int[1 << Byte.SIZE];
    for (byte value : json) {
      counts[Byte.toUnsignedInt(value)]++;
    }
    return counts;
  }
}
