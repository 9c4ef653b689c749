package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/**
 * State entries that stay in the encoding of a repeated field, and are parsed at each access. A
 * state can have millions, and a parsed one takes ten times its size.
 */
public final class EncodedStateEntries extends AbstractList<StateEntry> implements RandomAccess {
  private final byte[] bytes;

  /** Where the length of each entry starts. */
  private final int[] positions;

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
