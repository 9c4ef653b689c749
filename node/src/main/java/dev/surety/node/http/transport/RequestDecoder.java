package dev.surety.node.http.transport;

import dev.surety.node.ProcessLimits;
import dev.surety.protocol.BudgetReservation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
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

  /** Each connection's own allowance covers this many headers and trailers. */
  private static final int UNBUDGETED_HEADER_COUNT = 100;

  /** The objects of one header, apart from its text. */
  private static final int HEADER_OVERHEAD_BYTES = 160;

  private final BudgetReservation reservation = new BudgetReservation("connection");
  private final BooleanSupplier canDecode;
  private int headerCount;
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

  /** Whether received bytes wait for {@link #resumeDecoding}. */
  boolean isPaused() {
    return pausedContext != null;
  }

  /** Is called once nothing refers to the last request's headers. */
  void releaseHeaders() {
    if (headerCount > UNBUDGETED_HEADER_COUNT) {
      reservation.releaseAll(ProcessLimits.MEMORY.headers);
    }
    headerCount = 0;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (headerCount >= UNBUDGETED_HEADER_COUNT
        && !reservation.tryReserve(ProcessLimits.MEMORY.headers, HEADER_OVERHEAD_BYTES)) {
      throw new TooManyHeadersException(UNBUDGETED_HEADER_COUNT);
    }
    headerCount++;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    reservation.close();
    super.handlerRemoved0(context);
  }

  /** At the end of the input, the superclass would discard the pipelined requests. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      context.fireUserEventTriggered(event);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  private void decodeWaitingBytes(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(true);
    if (!context.isRemoved()) {
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
        context.fireChannelReadComplete();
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
