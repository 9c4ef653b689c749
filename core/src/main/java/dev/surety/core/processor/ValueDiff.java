package dev.surety.core.processor;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Splice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a few splices that turn one value into another. It removes their common prefix and suffix,
 * splits the rest where they share its middle, and repeats that on both parts.
 */
final class ValueDiff {
  /** What a splice counts toward a limit, besides its insertion. */
  private static final int SPLICE_OVERHEAD_BYTES = 32;

  /** A shorter match is common in JSON by chance, and would not repay another splice. */
  private static final int ANCHOR_BYTES = SPLICE_OVERHEAD_BYTES;

  private final List<Splice> splices = new ArrayList<>(2);
  private int remainingBytes;

  private ValueDiff(int maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Returns null if it finds no splices that {@link #measureSplices} puts within the limit. */
  static @Nullable List<Splice> findSplices(
      ByteString oldValue, ByteString newValue, int maxBytes) {
    var diff = new ValueDiff(maxBytes);
    return diff.addSplices(wrapBytes(oldValue), wrapBytes(newValue), 0) ? diff.splices : null;
  }

  static int measureSplices(List<Splice> splices) {
    int byteCount = 0;
    for (Splice splice : splices) {
      byteCount += SPLICE_OVERHEAD_BYTES + splice.getInsertion().size();
    }
    return byteCount;
  }

  private static ByteBuffer wrapBytes(ByteString value) {
    return value.asReadOnlyByteBuffer().slice();
  }

  /**
   * {@code offset} is that of {@code oldPart} in the old value. Returns whether the splices fit.
   */
  private boolean addSplices(ByteBuffer oldPart, ByteBuffer newPart, int offset) {
    int prefixBytes = oldPart.mismatch(newPart);
    if (prefixBytes < 0) {
      return true;
    }
    int suffixBytes =
        measureSuffix(oldPart, newPart, Math.min(oldPart.limit(), newPart.limit()) - prefixBytes);
    ByteBuffer removed = oldPart.slice(prefixBytes, oldPart.limit() - prefixBytes - suffixBytes);
    ByteBuffer added = newPart.slice(prefixBytes, newPart.limit() - prefixBytes - suffixBytes);
    int start = offset + prefixBytes;
    int newAnchor = (added.limit() - ANCHOR_BYTES) / 2;
    int oldAnchor = newAnchor > 0 ? findAnchor(removed, added, newAnchor) : -1;
    if (oldAnchor >= 0) {
      int oldEnd = oldAnchor + ANCHOR_BYTES;
      int newEnd = newAnchor + ANCHOR_BYTES;
      return addSplices(removed.slice(0, oldAnchor), added.slice(0, newAnchor), start)
          && addSplices(
              removed.slice(oldEnd, removed.limit() - oldEnd),
              added.slice(newEnd, added.limit() - newEnd),
              start + oldEnd);
    }
    remainingBytes -= SPLICE_OVERHEAD_BYTES + added.limit();
    return remainingBytes >= 0
        && splices.add(
            Splice.newBuilder()
                .setOffset(start)
                .setDeleteCount(removed.limit())
                .setInsertion(ByteString.copyFrom(added))
                .build());
  }

  /** Returns where {@code removed} has the bytes at {@code index} of {@code added}, or -1. */
  private int findAnchor(ByteBuffer removed, ByteBuffer added, int index) {
    for (int distance = 0; distance <= remainingBytes; distance++) {
      if (hasAnchor(removed, index - distance, added, index)) {
        return index - distance;
      } else if (hasAnchor(removed, index + distance, added, index)) {
        return index + distance;
      }
    }
    return -1;
  }

  private static boolean hasAnchor(ByteBuffer left, int leftIndex, ByteBuffer right, int index) {
    return leftIndex >= 0
        && leftIndex <= left.limit() - ANCHOR_BYTES
        && left.getLong(leftIndex) == right.getLong(index)
        && areEqual(left, leftIndex, right, index, ANCHOR_BYTES);
  }

  private static int measureSuffix(ByteBuffer left, ByteBuffer right, int maxBytes) {
    int count = 0;
    // A binary search, whose first guess is the most common case: one short change.
    int step = maxBytes - Long.BYTES;
    for (int limit = maxBytes; count < limit; step = (limit - count + 1) / 2) {
      step = Math.max(1, step);
      if (areEqual(left, left.limit() - count - step, right, right.limit() - count - step, step)) {
        count += step;
      } else {
        limit = count + step - 1;
      }
    }
    return count;
  }

  private static boolean areEqual(
      ByteBuffer left, int leftIndex, ByteBuffer right, int rightIndex, int length) {
    return left.slice(leftIndex, length).equals(right.slice(rightIndex, length));
  }
}
