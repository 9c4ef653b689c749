package dev.surety.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class WorkerFramesTest {
  private static final NodeMessage MESSAGE =
      NodeMessage.newBuilder()
          .addDeliveries(Delivery.newBuilder().setStream("invoice-1000"))
          .build();

  private final WorkerFrames frames = new WorkerFrames();

  @Test
  void receiverWithoutChecksumsSkipsTheField() throws IOException {
    NodeMessage parsed = NodeMessage.parseFrom(skipLength(WorkerFrames.encodeFrame(MESSAGE, true)));

    assertThat(parsed.getDeliveriesList()).isEqualTo(MESSAGE.getDeliveriesList());
  }

  @Test
  void acceptsASenderWithoutChecksums() throws IOException {
    assertThat(parseFrame(WorkerFrames.encodeFrame(MESSAGE, false))).isEqualTo(MESSAGE);
    assertThat(frames.hasChecksums()).isFalse();
  }

  @Test
  void detectsEveryFlippedBit() throws IOException {
    byte[] intact = WorkerFrames.encodeFrame(MESSAGE, true);
    assertThat(parseFrame(intact)).isEqualTo(MESSAGE);

    for (int bit = 0; bit < Byte.SIZE * intact.length; bit++) {
      byte[] frame = intact.clone();
      frame[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThatThrownBy(() -> parseFrame(frame))
          .as("bit %d", bit)
          .hasMessageContaining("corrupted");
    }
  }

  private NodeMessage parseFrame(byte[] frame) throws IOException {
    frames.verifyLength(ByteBuffer.wrap(frame).getInt(), skipLength(frame));
    return frames.parseMessage(NodeMessage.parser(), skipLength(frame));
  }

  private static ByteBuffer skipLength(byte[] frame) {
    return ByteBuffer.wrap(frame).position(Integer.BYTES);
  }
}
