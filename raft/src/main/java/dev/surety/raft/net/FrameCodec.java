package dev.surety.raft.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The framing of an authenticated connection. A frame is the payload's length, a CRC32C, the
 * payload and another CRC32C.
 *
 * <p>Each CRC covers every length and payload so far in its direction, so it also detects a lost,
 * repeated or reordered frame. The first keeps a receiver from waiting on a corrupted length.
 */
final class FrameCodec {
  private static final int MAX_PAYLOAD_BYTES = 256 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int TRAILER_BYTES = Integer.BYTES;

  private FrameCodec() {}

  static ChannelHandler[] createHandlers() {
    return new ChannelHandler[] {new Decoder(), new Encoder()};
  }

  /** Every written payload must come from here: it is framed in place, without a copy. */
  static ByteBuf allocatePayload(ByteBufAllocator allocator, int payloadBytes) {
    return allocator
        .ioBuffer(HEADER_BYTES + payloadBytes + TRAILER_BYTES)
        .setIndex(HEADER_BYTES, HEADER_BYTES);
  }

  private static int updateChecksum(CRC32C checksum, ByteBuf buffer, int index, int byteCount) {
    checksum.update(buffer.nioBuffer(index, byteCount));
    return (int) checksum.getValue();
  }

  private static final class Encoder extends ChannelOutboundHandlerAdapter {
    private final CRC32C checksum = new CRC32C();

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var frame = (ByteBuf) message;
      int length = frame.readableBytes();
      frame.readerIndex(0).setInt(0, length);
      frame.setInt(Integer.BYTES, updateChecksum(checksum, frame, 0, Integer.BYTES));
      frame.writeInt(updateChecksum(checksum, frame, HEADER_BYTES, length));
      context.write(frame, promise);
    }
  }

  /** Throws {@link CorruptedFrameException} at the first mismatch, and discards all later input. */
  private static final class Decoder extends ByteToMessageDecoder {
    private static final int AWAITING_HEADER = -1;

    private final CRC32C checksum = new CRC32C();
    private int length = AWAITING_HEADER;
    private boolean isCorrupted;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> payloads) {
      if (isCorrupted) {
        input.skipBytes(input.readableBytes());
      } else if (length == AWAITING_HEADER) {
        readHeader(input);
      } else if (input.readableBytes() >= length + TRAILER_BYTES) {
        verifyChecksum("payload", input, length);
        payloads.add(input.readRetainedSlice(length));
        input.skipBytes(TRAILER_BYTES);
        length = AWAITING_HEADER;
      }
    }

    private void readHeader(ByteBuf input) {
      if (input.readableBytes() < HEADER_BYTES) {
        return;
      }
      verifyChecksum("length", input, Integer.BYTES);
      length = input.getInt(input.readerIndex());
      input.skipBytes(HEADER_BYTES);
      if (length < 0 || length > MAX_PAYLOAD_BYTES) {
        rejectFrame("length: expected 0 to %d, actual %d".formatted(MAX_PAYLOAD_BYTES, length));
      }
    }

    /** Verifies the next {@code byteCount} bytes against the CRC that follows them. */
    private void verifyChecksum(String fieldName, ByteBuf input, int byteCount) {
      int expected = input.getInt(input.readerIndex() + byteCount);
      int actual = updateChecksum(checksum, input, input.readerIndex(), byteCount);
      if (actual != expected) {
        rejectFrame("%s CRC32C: expected %08x, actual %08x".formatted(fieldName, expected, actual));
      }
    }

    private void rejectFrame(String reason) {
      isCorrupted = true;
      throw new CorruptedFrameException("a frame was corrupted in transit (" + reason + ")");
    }
  }
}
