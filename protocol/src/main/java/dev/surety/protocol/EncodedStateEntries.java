package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * State entries that stay in the encoding of a repeated field, and are parsed at each access. A
 * state can have millions, and a parsed one takes ten times its size.
 */
public final class EncodedStateEntries extends AbstractList<StateEntry> implements RandomAccess {
  private final byte[] bytes;

  /** Where the length of each entry starts. */
  private final int[] positions;

  /** Of each entry's key, from the first search on. */
  private volatile int @Nullable [] keyHashes;

  /** Throws {@link InvalidInputException} for a malformed encoding, as {@link #get} does. */
  public EncodedStateEntries(ByteString encoded) {
    bytes = encoded.toByteArray();
    IntStream.Builder found = IntStream.builder();
    try {
      for (CodedInputStream input = CodedInputStream.newInstance(bytes); input.readTag() != 0; ) {
        found.add(input.getTotalBytesRead());
        input.skipRawBytes(input.readRawVarint32());
      }
    } catch (IOException e) {
      throw createMalformed(e);
    }
    positions = found.build().toArray();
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
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    int hash = hashBytes(keyBytes, 0, keyBytes.length);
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
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int index = 0; index < positions.length; index++) {
        input.skipRawBytes(positions[index] - input.getTotalBytesRead());
        int length = input.readRawVarint32();
        int end = input.getTotalBytesRead() + length;
        // The key and the value come first, and only a few old entries have further fields.
        for (int count = 0; count < 2 && input.getTotalBytesRead() < end; count++) {
          input.skipField(input.readTag());
        }
        byteCount +=
            input.getTotalBytesRead() == end ? length : EntryWriters.measureEntry(get(index));
      }
    } catch (IOException e) {
      throw createMalformed(e);
    }
    return byteCount;
  }

  private int[] hashKeys() {
    int[] hashes = new int[positions.length];
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int index = 0; index < hashes.length; index++) {
        input.skipRawBytes(positions[index] - input.getTotalBytesRead());
        if (input.readRawVarint32() > 0
            && WireFormat.getTagFieldNumber(input.readTag()) == StateEntry.KEY_FIELD_NUMBER) {
          int length = input.readRawVarint32();
          hashes[index] = hashBytes(bytes, input.getTotalBytesRead(), length);
        }
      }
    } catch (IOException e) {
      throw createMalformed(e);
    }
    return hashes;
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
