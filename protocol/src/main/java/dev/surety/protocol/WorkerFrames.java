package dev.surety.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes the frames of a worker's connection, and verifies those of one direction.
 *
 * <p>A frame is a length and a message. The message may start with a checksum field, which a
 * receiver that does not know it skips: two bytes of tag, the length again, and the CRC-32C of the
 * rest. Once one message had it, every later one needs it.
 */
public final class WorkerFrames {
  public static final int CHECKSUM_FIELD_BYTES = Short.BYTES + 2 * Integer.BYTES;

  /** Field 2047, of the wire type fixed64. */
  private static final short CHECKSUM_TAG = (short) 0xf97f;

  private volatile boolean hasChecksums;

  public static byte[] encodeFrame(MessageLite message, boolean hasChecksum) {
    byte[] frame = new byte[measureFrame(message, hasChecksum)];
    writeFrame(message, hasChecksum, frame);
    return frame;
  }

  public static int measureFrame(MessageLite message, boolean hasChecksum) {
    return Integer.BYTES + (hasChecksum ? CHECKSUM_FIELD_BYTES : 0) + message.getSerializedSize();
  }

  /** Fills the first {@link #measureFrame} bytes of {@code buffer}. */
  public static void writeFrame(MessageLite message, boolean hasChecksum, byte[] buffer) {
    int size = message.getSerializedSize();
    int start = measureFrame(message, hasChecksum) - size;
    int length = start - Integer.BYTES + size;
    ByteBuffer frame = ByteBuffer.wrap(buffer).putInt(length);
    try {
      message.writeTo(CodedOutputStream.newInstance(buffer, start, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (hasChecksum) {
      frame.putShort(CHECKSUM_TAG).putInt(length).putInt(computeChecksum(frame.slice(start, size)));
    }
  }

  /** Returns whether the sender uses checksums. Thread-safe. */
  public boolean hasChecksums() {
    return hasChecksums;
  }

  /**
   * Verifies a frame's {@code length}, so that a receiver does not wait for bytes that never come.
   *
   * @param start at least the first {@link #CHECKSUM_FIELD_BYTES} of the message, or all of it
   */
  public void verifyLength(int length, ByteBuffer start) throws IOException {
    boolean hasField =
        length >= CHECKSUM_FIELD_BYTES && start.getShort(start.position()) == CHECKSUM_TAG;
    if (hasField ? start.getInt(start.position() + Short.BYTES) != length : hasChecksums) {
      throw createCorruptionError();
    }
    hasChecksums = hasField;
  }

  /** Verifies and parses {@code message}, which is a frame without its length. */
  public <T> T parseMessage(Parser<T> parser, ByteBuffer message) throws IOException {
    ByteBuffer content = message.slice();
    verifyLength(content.remaining(), content);
    if (hasChecksums) {
      int checksum = content.getInt(Short.BYTES + Integer.BYTES);
      if (computeChecksum(content.position(CHECKSUM_FIELD_BYTES).slice()) != checksum) {
        throw createCorruptionError();
      }
    }
    return parser.parseFrom(content);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static IOException createCorruptionError() {
    return new IOException("a message was corrupted in transit");
  }
}
