package dev.surety.raft.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.raft.proto.Voters;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * One entry of a group's log. {@code payload} is shared, so readers must not move its position.
 *
 * @param hasVoters whether {@code payload} is a {@link Voters} message instead of a proposal
 */
public record LogEntry(long term, long index, boolean hasVoters, ByteBuffer payload) {
  /** Makes a limit in bytes also bound the number of small entries. */
  private static final int OVERHEAD_BYTES = 128;

  /** Returns the size that counts against limits. */
  public int getSize() {
    return payload.remaining() + OVERHEAD_BYTES;
  }

  public Voters parseVoters() {
    try {
      return Voters.parseFrom(payload.duplicate());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("entry " + index + " has invalid voters", e);
    }
  }
}
