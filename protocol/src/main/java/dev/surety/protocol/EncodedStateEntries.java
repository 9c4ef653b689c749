package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * State entries that stay in the encoding of a repeated field, and are parsed at each access. A
 * state can have millions, and a parsed one takes ten times its size.
 */
public final class EncodedStateEntries extends AbstractList<StateEntry> implements RandomAccess {
  private static final int INITIAL_CAPACITY = 64;
  private static final int TAG_TYPE_BITS = 3;
  private static final int KEY_TAG =
      StateEntry.KEY_FIELD_NUMBER << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int VALUE_TAG =
      StateEntry.VALUE_JSON_FIELD_NUMBER << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** The tags and lengths of a short entry's key and value. */
  private static final int SHORT_FIELD_BYTES = 4;

  /** A short entry's length, and its key's tag and length. */
  private static final int SHORT_KEY_OFFSET = 3;

  private final byte[] bytes;

  /** Where the length of each entry starts. */
  private final int[] positions;

  /** Of each entry's key, from the first search on. */
  private volatile int @Nullable [] keyHashes;

  /** Throws {@link InvalidInputException} for a malformed encoding, as {@link #get} does. */
  public EncodedStateEntries(ByteString encoded) {
    bytes = encoded.toByteArray();
    int[] found = new int[INITIAL_CAPACITY];
    int count = 0;
    try {
      for (int start = 0; start < bytes.length; count++) {
        found = count < found.length ? found : Arrays.copyOf(found, 2 * count);
        // Most entries have a tag and a length of one byte each.
        int length = start + 1 < bytes.length ? bytes[start + 1] : -1;
        if (bytes[start] >= 1 << TAG_TYPE_BITS
            && length >= 0
            && length <= bytes.length - start - 2) {
          found[count] = start + 1;
          start += 2 + length;
        } else {
          CodedInputStream input = CodedInputStream.newInstance(bytes, start, bytes.length - start);
          input.readTag();
          found[count] = start + input.getTotalBytesRead();
          input.skipRawBytes(input.readRawVarint32());
          start += input.getTotalBytesRead();
        }
      }
    } catch (IOException e) {
      throw createMalformed(e);
    }
    positions = Arrays.copyOf(found, count);
  }

  /** Returns {@code entries} as the field {@code state} of a Delivery. Results concatenate. */
  public static ByteString encodeEntries(List<StateEntry> entries) {
    return Delivery.newBuilder().addAllState(entries).build().toByteString();
  }

  public static List<StateEntry> listChanges(DeliveryResult result) {
    return selectEntries(result.getStateChangesList(), result.getEncodedStateChanges());
  }

  public static List<StateEntry> listChanges(Commit commit) {
    return selectEntries(commit.getStateChangesList(), commit.getEncodedStateChanges());
  }

  /** Returns the entries of {@code encoded}, or {@code parsed} if that is empty. */
  public static List<StateEntry> selectEntries(List<StateEntry> parsed, ByteString encoded) {
    return encoded.isEmpty() ? parsed : new EncodedStateEntries(encoded);
  }

  /** Returns about the serialized size of {@code entries}, without parsing encoded ones. */
  public static long countBytes(List<StateEntry> entries) {
    return entries instanceof EncodedStateEntries encoded
        ? encoded.bytes.length
        : entries.stream().mapToLong(StateEntry::getSerializedSize).sum();
  }

  @Override
  public StateEntry get(int index) {
    int position = positions[index];
    try {
      CodedInputStream input =
          CodedInputStream.newInstance(bytes, position, bytes.length - position);
      input.pushLimit(input.readRawVarint32());
      return StateEntry.parseFrom(input);
    } catch (IOException e) {
      throw createMalformed(e);
    }
  }

  /** Returns the encoding of the entries from {@code fromIndex} to before {@code toIndex}. */
  public ByteString encodeRange(int fromIndex, int toIndex) {
    int start = getEndPosition(fromIndex - 1);
    return ByteString.copyFrom(bytes, start, getEndPosition(toIndex - 1) - start);
  }

  /** Returns the encoding of the entries whose index is not in {@code omittedIndexes}. */
  public ByteString encodeWithout(BitSet omittedIndexes) {
    ByteString.Output output = ByteString.newOutput(bytes.length);
    for (int from = omittedIndexes.nextClearBit(0); from < size(); ) {
      int to = omittedIndexes.nextSetBit(from) < 0 ? size() : omittedIndexes.nextSetBit(from);
      int start = getEndPosition(from - 1);
      output.write(bytes, start, getEndPosition(to - 1) - start);
      from = omittedIndexes.nextClearBit(to);
    }
    return output.toByteString();
  }

  /**
   * Returns the index of the entry with {@code key}, or -1. The search is linear, and requires
   * entries that {@link #encodeEntries} has encoded.
   */
  public int findIndex(String key) {
    int[] hashes = keyHashes;
    if (hashes == null) {
      hashes = hashKeys();
      keyHashes = hashes;
    }
    int hash = hashKey(key);
    for (int index = 0; index < hashes.length; index++) {
      if (hashes[index] == hash && get(index).getKey().equals(key)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the sum of {@link EntryWriters#measureEntry}, for the same kind of entries. */
  public long measureEntries() {
    long byteCount = 0;
    for (int index = 0; index < positions.length; index++) {
      int position = positions[index];
      byteCount += isShortEntry(position) ? bytes[position] : EntryWriters.measureEntry(get(index));
    }
    return byteCount;
  }

  private int[] hashKeys() {
    int[] hashes = new int[positions.length];
    for (int index = 0; index < hashes.length; index++) {
      int position = positions[index];
      hashes[index] =
          isShortEntry(position)
              ? hashBytes(bytes, position + SHORT_KEY_OFFSET, bytes[position + 2])
              : hashKey(get(index).getKey());
    }
    return hashes;
  }

  /** Whether the entry has only a key and a value, and each of its lengths takes one byte. */
  private boolean isShortEntry(int position) {
    int length = bytes[position];
    if (length < SHORT_FIELD_BYTES || bytes[position + 1] != KEY_TAG) {
      return false;
    }
    int keyLength = bytes[position + 2];
    int valueLength = length - SHORT_FIELD_BYTES - keyLength;
    int valuePosition = position + SHORT_KEY_OFFSET + keyLength;
    return keyLength >= 0
        && valueLength >= 0
        && bytes[valuePosition] == VALUE_TAG
        && bytes[valuePosition + 1] == valueLength;
  }

  private static int hashKey(String key) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    return hashBytes(keyBytes, 0, keyBytes.length);
  }

  private static int hashBytes(byte[] bytes, int start, int length) {
    int hash = 0;
    for (int index = start; index < start + length; index++) {
      hash = 31 * hash + bytes[index];
    }
    return hash;
  }

  private int getEndPosition(int index) {
    if (index < 0) {
      return 0;
    }
    int position = positions[index];
    try {
      CodedInputStream input =
          CodedInputStream.newInstance(bytes, position, bytes.length - position);
      input.skipRawBytes(input.readRawVarint32());
      return position + input.getTotalBytesRead();
    } catch (IOException e) {
      throw createMalformed(e);
    }
  }

  @Override
  public int size() {
    return positions.length;
  }

  private static InvalidInputException createMalformed(IOException cause) {
    return new InvalidInputException("state: expected valid entries: " + cause.getMessage());
  }
}
