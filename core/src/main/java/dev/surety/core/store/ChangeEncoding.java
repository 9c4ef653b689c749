package dev.surety.core.store;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A change at a position of an array: the key length, the value length, the key and the value. */
final class ChangeEncoding {
  private static final int VALUE_LENGTH_OFFSET = Integer.BYTES;
  private static final int KEY_OFFSET = 2 * Integer.BYTES;
  private static final int DELETED_LENGTH = -1;

  private ChangeEncoding() {}

  /** See {@link ChangeSet#setChange} for {@code value}. */
  static int computeSize(Key key, @Nullable Object value) {
    return KEY_OFFSET + key.getBytes().length + computeValueSize(value);
  }

  static int computeValueSize(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return bytes.length;
    }
    return value == null ? 0 : ((MessageLite) value).getSerializedSize();
  }

  /**
   * @param size the result of {@link #computeSize}
   */
  static void writeChange(byte[] bytes, int position, int size, Key key, @Nullable Object value) {
    int keyLength = key.getBytes().length;
    int valuePosition = position + KEY_OFFSET + keyLength;
    int valueLength = position + size - valuePosition;
    ByteArrays.putInt(bytes, position, keyLength);
    ByteArrays.putInt(
        bytes, position + VALUE_LENGTH_OFFSET, value == null ? DELETED_LENGTH : valueLength);
    ByteArrays.copyBytes(key.getBytes(), 0, bytes, position + KEY_OFFSET, keyLength);
    if (value instanceof byte[] encoded) {
      ByteArrays.copyBytes(encoded, 0, bytes, valuePosition, valueLength);
    } else if (value != null) {
      try {
        ((MessageLite) value)
            .writeTo(CodedOutputStream.newInstance(bytes, valuePosition, valueLength));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static int getEndPosition(byte[] bytes, int position) {
    return getValuePosition(bytes, position) + Math.max(0, getValueLength(bytes, position));
  }

  static boolean isDeletion(byte[] bytes, int position) {
    return getValueLength(bytes, position) == DELETED_LENGTH;
  }

  static long getLeadingKeyBytes(byte[] bytes, int position) {
    return ByteArrays.getPaddedLong(
        bytes, position + KEY_OFFSET, getValuePosition(bytes, position));
  }

  static int compareKey(byte[] bytes, int position, Key key) {
    byte[] other = key.getBytes();
    return Arrays.compareUnsigned(
        bytes, position + KEY_OFFSET, getValuePosition(bytes, position), other, 0, other.length);
  }

  static int compareKeys(byte[] bytes, int position, int otherPosition) {
    return Arrays.compareUnsigned(
        bytes,
        position + KEY_OFFSET,
        getValuePosition(bytes, position),
        bytes,
        otherPosition + KEY_OFFSET,
        getValuePosition(bytes, otherPosition));
  }

  static byte[] copyKey(byte[] bytes, int position) {
    return Arrays.copyOfRange(bytes, position + KEY_OFFSET, getValuePosition(bytes, position));
  }

  static <E extends Exception> void visitChange(
      byte[] bytes, int position, ChangeSet.SliceVisitor<E> visitor) throws E {
    int keyLength = ByteArrays.getInt(bytes, position);
    visitor.visitChange(bytes, position + KEY_OFFSET, keyLength, getValueLength(bytes, position));
  }

  static @Nullable ByteBuffer wrapValue(byte[] bytes, int position) {
    int length = getValueLength(bytes, position);
    return length == DELETED_LENGTH
        ? null
        : ByteBuffer.wrap(bytes, getValuePosition(bytes, position), length);
  }

  private static int getValueLength(byte[] bytes, int position) {
    return ByteArrays.getInt(bytes, position + VALUE_LENGTH_OFFSET);
  }

  private static int getValuePosition(byte[] bytes, int position) {
    return position + KEY_OFFSET + ByteArrays.getInt(bytes, position);
  }
}
