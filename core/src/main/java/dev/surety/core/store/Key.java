package dev.surety.core.store;

import java.util.Arrays;

/** An immutable store key, ordered by unsigned bytes. */
public final class Key implements Comparable<Key> {
  static final int INDEX_TABLE_COUNT = Byte.MAX_VALUE + 1 - 'a';

  private final byte[] bytes;

  /** The first 8 bytes, which hold the table and the stream's hash and decide most comparisons. */
  private final long leadingBytes;

  private int cachedHash;

  /** Takes ownership of {@code bytes}. */
  public Key(byte[] bytes) {
    this.bytes = bytes;

    leadingBytes = ByteArrays.getPaddedLong(bytes, 0, bytes.length);
  }

  /** The caller must not change the result. */
  public byte[] getBytes() {
    return bytes;
  }

  /**
   * The first byte names the table. The indexes, which are scanned often, have lower-case letters.
   */
  boolean isInIndexTable() {
    return getIndexTableNumber() >= 0;
  }

  int getIndexTableNumber() {
    return bytes[0] - 'a';
  }

  /** Returns the least key that is greater than this one. */
  public Key getSuccessor() {
    return new Key(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Returns the least key that is greater than every key with this prefix. */
  public Key getPrefixEnd() {
    int length = bytes.length;
    while (bytes[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new Key(end);
  }

  @Override
  public int compareTo(Key other) {
    return leadingBytes != other.leadingBytes
        ? Long.compareUnsigned(leadingBytes, other.leadingBytes)
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (cachedHash == 0) {
      cachedHash = Arrays.hashCode(bytes);
    }
    return cachedHash;
  }
}
