package dev.surety.core.store;

import java.nio.ByteBuffer;

/**
 * Reads and writes big-endian integers in arrays. A ByteBuffer's accessors are nested more deeply
 * than a node's compiler inlines, so each would cost several calls.
 */
public final class ByteArrays {
  private ByteArrays() {}

  static int getInt(byte[] bytes, int index) {
    return bytes[index] << 24
        | (bytes[index + 1] & 0xff) << 16
        | (bytes[index + 2] & 0xff) << 8
        | (bytes[index + 3] & 0xff);
  }

  /** Returns the first 8 bytes from {@code index} up to {@code endIndex}, padded with zeros. */
  static long getPaddedLong(byte[] bytes, int index, int endIndex) {
    if (endIndex - index >= Long.BYTES) {
      return (long) getInt(bytes, index) << 32 | (getInt(bytes, index + 4) & 0xffffffffL);
    }
    long value = 0;
    for (int shift = 56; index < endIndex; shift -= Byte.SIZE) {
      value |= (bytes[index++] & 0xffL) << shift;
    }
    return value;
  }

  public static void putShort(byte[] bytes, int index, int value) {
    bytes[index] = (byte) (value >> 8);
    bytes[index + 1] = (byte) value;
  }

  public static void putInt(byte[] bytes, int index, int value) {
    bytes[index] = (byte) (value >> 24);
    bytes[index + 1] = (byte) (value >> 16);
    bytes[index + 2] = (byte) (value >> 8);
    bytes[index + 3] = (byte) value;
  }

  public static void putLong(byte[] bytes, int index, long value) {
    putInt(bytes, index, (int) (value >> 32));
    putInt(bytes, index + 4, (int) value);
  }

  /** Like arraycopy, whose class the core may not use because it also has the clocks. */
  public static void copyBytes(
      byte[] source, int sourceIndex, byte[] target, int targetIndex, int length) {
    ByteBuffer.wrap(target).put(targetIndex, source, sourceIndex, length);
  }
}
