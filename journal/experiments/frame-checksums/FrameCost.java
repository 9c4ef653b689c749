package dev.surety.raft.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.Arrays;

/**
 * Prints the time to encode and decode one frame, with the framing of 0.1.0 and with checksums.
 *
 * <pre>
 * javac -cp 'cli/target/surety/lib/*' -d classes FrameCost.java
 * java -cp 'classes:cli/target/surety/lib/*' dev.surety.raft.net.FrameCost
 * </pre>
 */
public class FrameCost {
  private static final int WARM_UP_COUNT = 2;
  private static final int RUN_COUNT = 7;

  public static void main(String[] arguments) {
    for (int payloadBytes : new int[] {64, 1 << 10, 16 << 10, 256 << 10}) {
      long[][] nanos = new long[2][RUN_COUNT];
      for (int run = -WARM_UP_COUNT; run < RUN_COUNT; run++) {
        nanos[0][Math.max(run, 0)] = measureFrameNanos(payloadBytes, false);
        nanos[1][Math.max(run, 0)] = measureFrameNanos(payloadBytes, true);
      }
      Arrays.stream(nanos).forEach(Arrays::sort);
      System.out.println(payloadBytes + " bytes, ns before and after: " + Arrays.deepToString(nanos));
    }
  }

  private static long measureFrameNanos(int payloadBytes, boolean hasChecksums) {
    var channel =
        hasChecksums
            ? new EmbeddedChannel(FrameCodec.createHandlers(true))
            : new EmbeddedChannel(new LengthFieldBasedFrameDecoder(256 << 20, 0, 4, 0, 4));
    byte[] body = new byte[payloadBytes];
    int frameCount = 1_000_000_000 / (2000 + payloadBytes);
    long startNanos = System.nanoTime();
    for (int i = 0; i < frameCount; i++) {
      ByteBuf buffer =
          hasChecksums
              ? FrameCodec.allocatePayload(channel.alloc(), payloadBytes)
              : channel.alloc().ioBuffer(4 + payloadBytes).writeInt(payloadBytes);
      channel.writeAndFlush(buffer.writeBytes(body), channel.voidPromise());
      channel.pipeline().fireChannelRead(channel.readOutbound());
      ByteBuf payload = channel.readInbound();
      body = ByteBufUtil.getBytes(payload);
      payload.release();
    }
    return (System.nanoTime() - startNanos) / frameCount;
  }
}
