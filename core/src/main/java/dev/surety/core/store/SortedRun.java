package dev.surety.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.core.store.ChangeSet.Change;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encoded changes in key order. A leader sorts them once, and every replica writes them from this
 * form. They are kept in blocks, because a humongous array would start a garbage collection.
 *
 * <p>A block is its end position, and then changes in {@link ChangeEncoding}.
 */
final class SortedRun {
  private static final int MIN_BLOCK_BYTES = 1 << 10;
  private static final int MAX_BLOCK_BYTES = 32 << 10;
  private static final int FIRST_POSITION = Integer.BYTES;

  private final List<byte[]> blocks = new ArrayList<>();
  private byte[] lastBlock = new byte[0];
  private int endPosition;

  /** Parses a result of {@link #toByteString}. */
  static SortedRun parseRun(ByteString encoded) {
    var run = new SortedRun();
    var input = new DataInputStream(encoded.newInput());
    try {
      for (int remainingBytes = encoded.size(); remainingBytes > 0; ) {
        int length = input.readInt();
        if (length <= FIRST_POSITION || length > remainingBytes) {
          throw new IOException("block length " + length + ", remaining " + remainingBytes);
        }
        byte[] block = new byte[length];
        ByteArrays.putInt(block, 0, length);
        input.readFully(block, FIRST_POSITION, length - FIRST_POSITION);
        run.blocks.add(block);
        remainingBytes -= length;
      }
    } catch (IOException e) {
      throw new IllegalStateException("The encoded changes are invalid", e);
    }
    return run;
  }

  /** Shares the blocks, so nothing may be appended afterwards. */
  ByteString toByteString() {
    return ByteString.copyFrom(
        blocks.stream()
            .map(block -> UnsafeByteOperations.unsafeWrap(block, 0, getEndPosition(block)))
            .toList());
  }

  /** Requires {@code key} to be above all earlier keys. */
  void appendChange(Key key, @Nullable Object value) {
    int size = ChangeEncoding.computeSize(key, value);
    int position = allocateBytes(size);
    ChangeEncoding.writeChange(lastBlock, position, size, key, value);
  }

  /** Like {@link #appendChange}, for the change at {@code sourcePosition}. */
  void appendEncodedChange(byte[] source, int sourcePosition) {
    int size = ChangeEncoding.getEndPosition(source, sourcePosition) - sourcePosition;
    int position = allocateBytes(size);
    ByteArrays.copyBytes(source, sourcePosition, lastBlock, position, size);
  }

  @Nullable Change getChange(Key key) {
    Cursor cursor = seekKey(key);
    return cursor.isValid() && cursor.compareKey(key) == 0 ? cursor.getChange() : null;
  }

  /** Visits the first {@code limit} changes with {@code from <= key < to}. */
  void visitRange(Key from, Key to, int limit, BiConsumer<Key, Change> visitor) {
    Cursor cursor = seekKey(from);
    for (int count = 0; count < limit && cursor.isValid() && cursor.compareKey(to) < 0; count++) {
      visitor.accept(new Key(cursor.copyKey()), cursor.getChange());
      cursor.advancePosition();
    }
  }

  <E extends Exception> void visitSlices(ChangeSet.SliceVisitor<E> visitor) throws E {
    for (var cursor = new Cursor(0); cursor.isValid(); cursor.advancePosition()) {
      ChangeEncoding.visitChange(cursor.getBlock(), cursor.position, visitor);
    }
  }

  private int allocateBytes(int size) {
    if (size > lastBlock.length - endPosition) {
      int capacity = Math.clamp(2L * lastBlock.length, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
      lastBlock = new byte[Math.max(capacity, FIRST_POSITION + size)];
      blocks.add(lastBlock);
      endPosition = FIRST_POSITION;
    }
    endPosition += size;
    ByteArrays.putInt(lastBlock, 0, endPosition);
    return endPosition - size;
  }

  /** Returns a cursor at the first change whose key is at least {@code key}. */
  private Cursor seekKey(Key key) {
    int low = 0;
    int high = blocks.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (ChangeEncoding.compareKey(blocks.get(middle), FIRST_POSITION, key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    var cursor = new Cursor(low);
    while (cursor.isValid() && cursor.compareKey(key) < 0) {
      cursor.advancePosition();
    }
    return cursor;
  }

  private static int getEndPosition(byte[] block) {
    return ByteArrays.getInt(block, 0);
  }

  private final class Cursor {
    private int blockIndex;
    private int position = FIRST_POSITION;

    Cursor(int blockIndex) {
      this.blockIndex = blockIndex;
    }

    boolean isValid() {
      return blockIndex < blocks.size();
    }

    byte[] getBlock() {
      return blocks.get(blockIndex);
    }

    int compareKey(Key key) {
      return ChangeEncoding.compareKey(getBlock(), position, key);
    }

    byte[] copyKey() {
      return ChangeEncoding.copyKey(getBlock(), position);
    }

    Change getChange() {
      return new Change(ChangeEncoding.wrapValue(getBlock(), position), /* inserted= */ false);
    }

    void advancePosition() {
      byte[] block = getBlock();
      position = ChangeEncoding.getEndPosition(block, position);
      if (position == getEndPosition(block)) {
        blockIndex++;
        position = FIRST_POSITION;
      }
    }
  }
}
