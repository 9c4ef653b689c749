package dev.surety.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
  private final List<byte[]> frames = encodeFrames("first", "second", "third");

  @Test
  void encodesChecksumsOfAllLengthsAndPayloadsSoFar() {
    assertThat(encodeFrames("a", "bc").getLast())
        .asHexString()
        .isEqualTo("00000002" + "A106C318" + "6263" + "562244A3");
  }

  @Test
  void decodesFramesThatArriveByteByByte() {
    EmbeddedChannel receiver = createChannel();
    for (byte[] frame : frames) {
      for (int index = 0; index < frame.length; index++) {
        receiver.writeInbound(Unpooled.copiedBuffer(frame, index, 1));
      }
    }
    assertThat(readPayloads(receiver)).containsExactly("first", "second", "third");
  }

  @Test
  void rejectsEveryFlippedBit() {
    for (int bitIndex = 0; bitIndex < frames.get(1).length * Byte.SIZE; bitIndex++) {
      byte[] frame = frames.get(1).clone();
      frame[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      assertRejectedAfterFirstFrame(frame);
    }
  }

  @Test
  void rejectsEverySwapOfTwoBytes() {
    byte[] original = frames.get(1);
    for (int i = 0; i < original.length; i++) {
      for (int j = 0; j < i; j++) {
        if (original[i] != original[j]) {
          byte[] frame = original.clone();
          frame[i] = original[j];
          frame[j] = original[i];
          assertRejectedAfterFirstFrame(frame);
        }
      }
    }
  }

  @Test
  void rejectsRepeatedFrame() {
    assertRejectedAfterFirstFrame(frames.get(0));
  }

  @Test
  void rejectsFrameWhosePredecessorIsMissing() {
    assertRejectedAfterFirstFrame(frames.get(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, (256 << 20) + 1})
  void rejectsLengthOutOfRange(int length) {
    ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES).putInt(length);
    var checksum = new CRC32C();
    checksum.update(header.array(), 0, Integer.BYTES);
    header.putInt((int) checksum.getValue());
    assertThatThrownBy(() -> createChannel().writeInbound(Unpooled.wrappedBuffer(header.array())))
        .isInstanceOf(CorruptedFrameException.class)
        .hasMessageContaining("length: expected 0 to 268435456, actual " + length);
  }

  /** Also asserts that the rejection needs no further input, and that no later frame is decoded. */
  private void assertRejectedAfterFirstFrame(byte[] frame) {
    EmbeddedChannel receiver = createChannel();
    assertThatThrownBy(() -> receiver.writeInbound(Unpooled.copiedBuffer(frames.get(0), frame)))
        .isInstanceOf(CorruptedFrameException.class)
        .hasMessageContaining("corrupted in transit");
    receiver.writeInbound(Unpooled.copiedBuffer(frames.get(2)));
    assertThat(readPayloads(receiver)).containsExactly("first");
  }

  private static EmbeddedChannel createChannel() {
    return new EmbeddedChannel(FrameCodec.createHandlers());
  }

  private static List<byte[]> encodeFrames(String... payloads) {
    EmbeddedChannel sender = createChannel();
    List<byte[]> frames = new ArrayList<>();
    for (String payload : payloads) {
      byte[] bytes = payload.getBytes(UTF_8);
      sender.writeOutbound(
          FrameCodec.allocatePayload(sender.alloc(), bytes.length).writeBytes(bytes));
      frames.add(copyAndRelease(sender.readOutbound()));
    }
    return frames;
  }

  private static List<String> readPayloads(EmbeddedChannel receiver) {
    receiver.finish();
    return receiver.inboundMessages().stream()
        .map(payload -> new String(copyAndRelease((ByteBuf) payload), UTF_8))
        .toList();
  }

  private static byte[] copyAndRelease(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }
}
