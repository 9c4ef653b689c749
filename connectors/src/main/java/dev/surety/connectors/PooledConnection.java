package dev.surety.connectors;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, with at most one request in flight. No handler of it queues a write, so
 * a request reaches the socket within {@link #writeRequest}.
 */
final class PooledConnection extends ChannelInboundHandlerAdapter {
  /** Receives the response to one request. */
  interface ResponseListener {
    void onResponse(HttpResponse response);

    /** {@code chunk} is valid only during the call. */
    void onContent(HttpResponse response, ByteBuf chunk);

    void onResponseEnd(HttpResponse response);

    void onError(Throwable error);
  }

  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig().setMaxHeaderSize(64 << 10);

  /** The stream against whose share of the pool this connection counts, or null if it is idle. */
  @Nullable String stream;

  /** It is closed after the first response from this time on. */
  final long lifetimeEndNs;

  private final Channel channel;
  private final ConnectionPool pool;
  private @Nullable ResponseListener listener;
  private @Nullable HttpResponse response;
  private boolean isHeadRequest;
  private boolean releasePending;
  private int keepAliveSeconds;
  private long expiryNs;

  PooledConnection(Channel channel, ConnectionPool pool, long lifetimeEndNs) {
    this.lifetimeEndNs = lifetimeEndNs;
    this.channel = channel;
    this.pool = pool;
    // With a zero linger time, the kernel discards unsent bytes on close and on process exit.
    setLingerSeconds(0);
    channel.pipeline().addLast(new Decoder(), this);
  }

  /** Closes {@code channel} now. Starts below all handlers, because they would flush first. */
  static void abortChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first == null) {
      channel.close();
    } else {
      first.close();
    }
  }

  ByteBuf allocateBuffer(int byteCount) {
    return channel.alloc().directBuffer(byteCount);
  }

  ChannelFuture writeRequest(String method, ByteBuf request, ResponseListener responseListener) {
    listener = responseListener;
    isHeadRequest = method.equals("HEAD");
    return channel.writeAndFlush(request);
  }

  /**
   * Returns the connection to its pool once the current read has ended, so that surplus bytes of
   * this response cannot be taken for the next call's.
   *
   * @param keepAliveSeconds the idle timeout that the provider announced, or negative
   */
  void releaseAfterRead(int keepAliveSeconds) {
    this.keepAliveSeconds = keepAliveSeconds;
    releasePending = true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (listener != null && message instanceof HttpObject part) {
        readPart(listener, part);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void readPart(ResponseListener current, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      failRequest(part.decoderResult().cause());
    } else if (part instanceof HttpResponse head) {
      // Every 1xx but Switching Protocols announces a final response.
      if (head.status().code() / 100 != 1 || head.status().code() == 101) {
        response = head;
        current.onResponse(head);
      }
    } else if (response != null) {
      HttpResponse head = response;
      ByteBuf chunk = ((HttpContent) part).content();
      if (chunk.isReadable()) {
        current.onContent(head, chunk);
      }
      if (part instanceof LastHttpContent) {
        listener = null;
        response = null;
        current.onResponseEnd(head);
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (releasePending) {
      releasePending = false;
      pool.releaseConnection(this, keepAliveSeconds);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (listener != null) {
      failRequest(new IOException("the connection closed"));
    }
  }

  /**
   * TLS 1.3 allows a half-close, so the channel can stay open after the provider's close_notify.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent closure && closure.isSuccess()) {
      abort();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failRequest(cause);
  }

  private void failRequest(Throwable cause) {
    ResponseListener current = listener;
    listener = null;
    abort();
    if (current != null) {
      current.onError(cause);
    }
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  void setExpiryNs(long expiryNs) {
    this.expiryNs = expiryNs;
  }

  boolean isExpired(long nowNs) {
    return nowNs - expiryNs >= 0;
  }

  /** Resets the connection now. */
  void abort() {
    abortChannel(channel);
  }

  /** Closes an idle connection in the orderly way. */
  void close() {
    setLingerSeconds(-1);
    channel.close();
  }

  private void setLingerSeconds(int seconds) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }

  /** Resets the connection at the first byte that answers no request. */
  private final class Decoder extends HttpResponseDecoder {
    Decoder() {
      super(DECODER_CONFIG);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws Exception {
      if (listener == null) {
        input.skipBytes(input.readableBytes());
        abort();
      } else {
        super.decode(context, input, output);
      }
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      return isHeadRequest || super.isContentAlwaysEmpty(message);
    }
  }
}
