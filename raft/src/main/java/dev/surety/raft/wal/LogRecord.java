package dev.surety.raft.wal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of the write-ahead log. On disk: the body's length, the body's CRC32C, and the body:
 * type, index, term, length of the group id, group id, payload.
 */
public record LogRecord(Type type, String groupId, long index, long term, ByteBuffer payload) {
  /** The ordinal is stored: append new types at the end. */
  public enum Type {
    /** An entry. Like {@link #VOTERS}, it replaces the group's entries from its index on. */
    DATA,
    /** An entry whose payload is a {@code Voters} message. */
    VOTERS,
    /**
     * The payload is the group's new {@code ReplicaState}. At the start of a segment, the index is
     * that of the group's last entry, so that the loss of its segment or snapshot is detected.
     */
    STATE,
    /** The group's log is empty and continues at the index. */
    RESET,
    /** The group has no data on this node any more. */
    DELETE
  }

  private static final Type[] TYPES = Type.values();
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int FIXED_BODY_BYTES = 2 * Byte.BYTES + 2 * Long.BYTES;

  public static LogRecord createMarker(Type type, String groupId, long index) {
    return new LogRecord(type, groupId, index, 0, ByteBuffer.allocate(0));
  }

  int getEncodedSize() {
    return HEADER_BYTES + FIXED_BODY_BYTES + groupId.length() + payload.remaining();
  }

  @SuppressWarnings("EnumOrdinal")
  void encodeTo(ByteBuffer output) {
    int start = output.position();
    int bodySize = getEncodedSize() - HEADER_BYTES;
    output.putInt(bodySize).putInt(0).put((byte) type.ordinal()).putLong(index).putLong(term);
    output.put((byte) groupId.length()).put(groupId.getBytes(US_ASCII)).put(payload.duplicate());
    output.putInt(
        start + Integer.BYTES, computeChecksum(output.slice(start + HEADER_BYTES, bodySize)));
  }

  /** Reads the next record, whose payload shares {@code input}. Returns null if it is invalid. */
  static @Nullable LogRecord decodeFrom(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    int bodySize = input.getInt();
    int checksum = input.getInt();
    if (bodySize < FIXED_BODY_BYTES || bodySize > input.remaining()) {
      return null;
    }
    ByteBuffer body = input.slice(input.position(), bodySize);
    input.position(input.position() + bodySize);
    if (computeChecksum(body.duplicate()) != checksum) {
      return null;
    }
    Type type = TYPES[body.get()];
    long index = body.getLong();
    long term = body.getLong();
    byte[] groupId = new byte[body.get()];
    body.get(groupId);
    return new LogRecord(type, new String(groupId, US_ASCII), index, term, body.slice());
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
