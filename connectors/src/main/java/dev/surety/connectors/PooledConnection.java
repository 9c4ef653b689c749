package dev.surety.connectors;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import io.vertx.core.internal.ContextInternal;

/**
 * One HTTP/1.1 connection. Vert.x's own close waits until queued bytes are written, so a request
 * that has timed out could still be delivered. This class reaches the channel to prevent that.
 */
final class PooledConnection {
  private final UnpooledHttpClientConnection connection;
  private final Channel channel;
  private long expiryNs;

  PooledConnection(HttpClientConnection connection, Runnable onClosed) {
    this.connection = (UnpooledHttpClientConnection) connection;
    channel = this.connection.unwrap().channelHandlerContext().channel();
    // With a zero linger time, the kernel discards unsent bytes on close and on process exit.
    setLingerSeconds(0);
    connection.exceptionHandler(error -> abort());
    channel.closeFuture().addListener(closed -> onClosed.run());
  }

  Future<HttpClientRequest> createRequest(ContextInternal context, RequestOptions options) {
    return connection.request(context, options);
  }

  boolean isOpen() {
    return channel.isActive();
  }

  /** Vert.x's own pause would first buffer more chunks. */
  void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  void setExpiryNs(long expiryNs) {
    this.expiryNs = expiryNs;
  }

  boolean isExpired(long nowNs) {
    return nowNs - expiryNs >= 0;
  }

  /** Resets the connection now. Starts below all handlers, because they would flush first. */
  void abort() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  /** Closes an idle connection in the orderly way. */
  void close() {
    setLingerSeconds(-1);
    connection.close();
  }

  private void setLingerSeconds(int seconds) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }
}
