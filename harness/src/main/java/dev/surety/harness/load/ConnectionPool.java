package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.ClusterClient;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP/1.1 keep-alive connections from one event loop to one node, each with at most one
 * request in flight. Appends wait in order for a free connection. Confined to that event loop.
 */
final class ConnectionPool {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long REQUEST_TIMEOUT_NANOS = 10_000_000_000L;
  private static final long OVERDUE_NANOS = 1_000_000_000L;
  private static final long AVOID_NANOS = 100_000_000L;
  private static final int CONNECT_TIMEOUT_MS = 3000;

  /** Keeps a burst from overflowing the node's accept queue, which would cost a 1 s retransmit. */
  private static final int MAX_CONNECTING_COUNT = 16;

  private final Bootstrap bootstrap;
  private final String requestHeaders;
  private final int maxConnectionCount;
  private final BiConsumer<Append, String> onRefusal;
  private final ArrayDeque<Append> waitingAppends = new ArrayDeque<>();
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
  private final Set<Connection> connections = new HashSet<>();
  private int connectingCount;
  private long avoidUntilNanos = System.nanoTime();

  /** {@code onRefusal} gets each append that needs another attempt, with the cause. */
  ConnectionPool(
      EventLoop eventLoop,
      URI nodeUrl,
      ClusterClient client,
      int maxConnectionCount,
      BiConsumer<Append, String> onRefusal) {
    this.maxConnectionCount = maxConnectionCount;
    this.onRefusal = onRefusal;
    requestHeaders =
        "/events HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n"
                .formatted(nodeUrl.getAuthority(), client.getToken())
            + "Content-Type: application/json\r\nContent-Length: ";
    SslContext tlsContext = client.findTlsContext(nodeUrl);
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .remoteAddress(new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()))
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tlsContext != null) {
                      channel
                          .pipeline()
                          .addLast(
                              tlsContext.newHandler(
                                  channel.alloc(), nodeUrl.getHost(), nodeUrl.getPort()));
                    }
                    channel
                        .pipeline()
                        .addLast(new HttpResponseDecoder(), new HttpObjectAggregator(1 << 20))
                        .addLast(new Connection(channel));
                  }
                });
  }

  /** Returns false for a short time after a connection failure or a timeout. */
  boolean isUsable() {
    return System.nanoTime() - avoidUntilNanos >= 0;
  }

  void submit(Append append) {
    append.submittedNanos = System.nanoTime();
    waitingAppends.add(append);
    dispatchAppends();
  }

  /** Abandons and returns the appends that have waited for a second and match {@code filter}. */
  List<Append> removeOverdue(Predicate<Append> filter) {
    long nowNanos = System.nanoTime();
    Predicate<Append> isSelected =
        append -> nowNanos - append.submittedNanos > OVERDUE_NANOS && filter.test(append);
    List<Append> removed = new ArrayList<>();
    waitingAppends.removeIf(append -> isSelected.test(append) && removed.add(append));
    for (Connection connection : List.copyOf(connections)) {
      if (connection.append != null && isSelected.test(connection.append)) {
        removed.add(connection.append);
        connection.append = null;
        connection.channel.close();
      }
    }
    return removed;
  }

  /** Closes each connection whose request is older than the request timeout. */
  void expireRequests() {
    long nowNanos = System.nanoTime();
    for (Connection connection : List.copyOf(connections)) {
      if (connection.append != null && nowNanos - connection.sentNanos > REQUEST_TIMEOUT_NANOS) {
        avoidUntilNanos = nowNanos + AVOID_NANOS;
        connection.failRequest("timeout");
        connection.channel.close();
      }
    }
  }

  private void dispatchAppends() {
    while (!waitingAppends.isEmpty() && !idleConnections.isEmpty()) {
      idleConnections.pop().sendRequest(waitingAppends.remove());
    }
    while (connectingCount < Math.min(waitingAppends.size(), MAX_CONNECTING_COUNT)
        && connectingCount + connections.size() < maxConnectionCount
        && !bootstrap.config().group().isShuttingDown()) {
      connectingCount++;
      openConnection();
    }
  }

  /** A connection counts as connecting, and takes no append, until its TLS handshake is over. */
  private void openConnection() {
    ChannelFuture connect = bootstrap.connect();
    Channel channel = connect.channel();
    connect.addListener(
        result -> {
          SslHandler tls = channel.pipeline().get(SslHandler.class);
          if (tls == null || !result.isSuccess()) {
            handleConnectResult(channel, result.isSuccess());
          } else {
            tls.handshakeFuture().addListener(it -> handleConnectResult(channel, it.isSuccess()));
          }
        });
  }

  private void handleConnectResult(Channel channel, boolean connected) {
    connectingCount--;
    if (connected && channel.isActive()) {
      Connection connection = channel.pipeline().get(Connection.class);
      connections.add(connection);
      idleConnections.push(connection);
      dispatchAppends();
    } else {
      avoidUntilNanos = System.nanoTime() + AVOID_NANOS;
      for (int count = waitingAppends.size(); count > 0; count--) {
        onRefusal.accept(waitingAppends.remove(), "no connection");
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable Append append;
    private long sentNanos;

    Connection(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections.remove(this);
      idleConnections.remove(this);
      failRequest("connection closed");
      dispatchAppends();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      Append current = append;
      if (current == null || response.decoderResult().isFailure()) {
        context.close();
        return;
      }
      int status = response.status().code();
      if (status == 429 || status == 408 || status >= 500) {
        failRequest("status " + status);
      } else {
        recordReply(current, status, ByteBufUtil.getBytes(response.content()));
        append = null;
      }
      if (HttpUtil.isKeepAlive(response)) {
        idleConnections.push(this);
        dispatchAppends();
      } else {
        context.close();
      }
    }

    void sendRequest(Append next) {
      append = next;
      sentNanos = System.nanoTime();
      LoadEvent event = next.event;
      String body = event.formatJson(next.run.getEventId(next.index));
      String head =
          "POST "
              + ClusterClient.getStreamPath(event.stream())
              + requestHeaders
              + body.length()
              + "\r\n\r\n";
      ByteBuf request = channel.alloc().ioBuffer(head.length() + body.length());
      request.writeBytes(head.getBytes(ISO_8859_1)).writeBytes(body.getBytes(ISO_8859_1));
      channel.writeAndFlush(request, channel.voidPromise());
    }

    void failRequest(String cause) {
      Append failed = append;
      append = null;
      if (failed != null) {
        onRefusal.accept(failed, cause);
      }
    }

    private static void recordReply(Append append, int status, byte[] body) throws IOException {
      long offset = status == 200 ? JSON.readTree(body).path("offsets").path(0).asLong(-1) : -1;
      if (offset >= 0) {
        append.run.recordAcknowledgement(append.index, offset);
      } else {
        append.run.recordRejection(
            append.index, "status " + status + ": " + new String(body, UTF_8));
      }
    }
  }
}
