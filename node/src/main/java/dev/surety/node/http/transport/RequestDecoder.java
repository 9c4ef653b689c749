package dev.surety.node.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Netty's decoder, which leaves pipelined requests as bytes and, past a limit, in the socket. */
final class RequestDecoder extends HttpRequestDecoder {
  /** Below this, reading continues, so that a close by the client is noticed. */
  private static final int MAX_WAITING_BYTES = 4 << 10;

  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(HttpPort.MAX_REQUEST_LINE_BYTES)
          .setMaxHeaderSize(HttpPort.MAX_HEADER_BYTES)
          .setMaxChunkSize(128 << 10);

  private final BooleanSupplier canDecode;
  private @Nullable ChannelHandlerContext pausedContext;

  RequestDecoder(BooleanSupplier canDecode) {
    super(CONFIG);
    this.canDecode = canDecode;
  }

  /** Decodes the waiting bytes in a later task, if there are any. */
  void resumeDecoding() {
    ChannelHandlerContext context = pausedContext;
    if (context != null) {
      pausedContext = null;
      context.executor().execute(() -> decodeWaitingBytes(context));
    }
  }

  private void decodeWaitingBytes(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(true);
    if (!context.isRemoved()) {
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (canDecode.getAsBoolean()) {
      super.decode(context, input, output);
    } else {
      pausedContext = context;
      context.channel().config().setAutoRead(input.readableBytes() <= MAX_WAITING_BYTES);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    } else {
      discardSomeReadBytes(); // The superclass would read on, because no message was decoded.
    }
  }
}
