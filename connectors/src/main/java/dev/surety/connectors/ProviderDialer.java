package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import io.vertx.core.internal.ContextInternal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens the TCP and TLS connections of one event loop, and is confined to it. */
final class ProviderDialer {
  private static final int CONNECT_TIMEOUT_MS = 5_000;

  /** A busy loop takes several short turns for its sockets between two long ones. */
  private static final int BACKOFF_TURN_COUNT = 8;

  private static final int BACKOFF_FACTOR = 64;
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private record TlsSettings(String trustedPem, SslProvider provider) {}

  /** All event loops share a context, and so its resumable sessions. */
  private static final Map<TlsSettings, CompletableFuture<SslContext>> TLS_CONTEXTS =
      new ConcurrentHashMap<>();

  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private final Set<Channel> channels = new HashSet<>();
  private final HostAddresses hostAddresses;
  private boolean closed;

  ProviderDialer(ContextInternal context) {
    eventLoop = context.nettyEventLoop();
    hostAddresses = new HostAddresses(eventLoop);
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .disableResolver()
            .channelFactory(context.owner().transport().channelFactory(false))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
  }

  /** The result completes after the TLS handshake, if any, and never within this call. */
  Future<Channel> openChannel(Endpoint.Origin origin) {
    Promise<Channel> result = eventLoop.newPromise();
    Future<Channel> first = openChannel(origin, SslContext.defaultClientProvider());
    first.addListener(
        ignored -> {
          // BoringSSL offers no signature algorithm for a P-521 key, so such a server gives up.
          boolean needsJdk =
              !first.isSuccess() && String.valueOf(first.cause().getMessage()).contains("_ALERT_");
          PromiseNotifier.cascade(needsJdk ? openChannel(origin, SslProvider.JDK) : first, result);
        });
    return result;
  }

  private Future<Channel> openChannel(Endpoint.Origin origin, SslProvider provider) {
    var settings = new TlsSettings(origin.trustedPem(), provider);
    Promise<Channel> result = eventLoop.newPromise();
    CompletableFuture<SslContext> tlsContext =
        origin.tls()
            ? TLS_CONTEXTS.computeIfAbsent(
                settings,
                key ->
                    CompletableFuture.supplyAsync(
                        () -> createTlsContext(key.trustedPem(), key.provider())))
            : CompletableFuture.completedFuture(null);
    tlsContext
        .thenAcceptAsync(context -> connectChannel(origin, context, result), eventLoop)
        .exceptionallyAsync(
            error -> {
              TLS_CONTEXTS.remove(settings, tlsContext);
              result.tryFailure(Objects.requireNonNullElse(error.getCause(), error));
              return null;
            },
            eventLoop);
    return result;
  }

  /** Runs {@code task} after a multiple of the loop's queueing delay, so at once if it is idle. */
  void runAfterBackoff(Runnable task) {
    measureDelay(System.nanoTime(), BACKOFF_TURN_COUNT, task);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing cancels or awaits the task.
  private void measureDelay(long startNs, int turnCount, Runnable task) {
    if (turnCount > 0) {
      eventLoop.schedule(() -> measureDelay(startNs, turnCount - 1, task), 0, TimeUnit.NANOSECONDS);
    } else {
      long backoffNs = Math.min(BACKOFF_FACTOR * (System.nanoTime() - startNs), MAX_BACKOFF_NS);
      eventLoop.schedule(task, backoffNs, TimeUnit.NANOSECONDS);
    }
  }

  /** Resets every connection, and opens no more. */
  void close() {
    closed = true;
    List.copyOf(channels).forEach(PooledConnection::abortChannel);
  }

  private void connectChannel(
      Endpoint.Origin origin, @Nullable SslContext tlsContext, Promise<Channel> result) {
    String host = origin.host().replace("[", "").replace("]", "");
    Future<List<InetAddress>> resolved = hostAddresses.resolveHost(host);
    resolved.addListener(
        ignored -> {
          if (resolved.isSuccess()) {
            List<InetSocketAddress> addresses =
                hostAddresses.sortAddresses(resolved.getNow(), origin.port());
            connectAddresses(host, addresses, tlsContext, result);
          } else {
            result.tryFailure(resolved.cause());
          }
        });
  }

  /** Tries each of {@code addresses} in turn. No request has been written when one fails. */
  private void connectAddresses(
      String host,
      List<InetSocketAddress> addresses,
      @Nullable SslContext tlsContext,
      Promise<Channel> result) {
    if (closed) {
      result.tryFailure(new IOException("the node is stopping"));
      return;
    }
    InetSocketAddress address = addresses.getFirst();
    ChannelHandler handler = new ConnectHandler(host, address.getPort(), tlsContext, result);
    ChannelFuture connecting = bootstrap.clone().handler(handler).connect(address);
    result.addListener(ignored -> recordResult(address, connecting, result));
    connecting.addListener(
        ignored -> {
          if (connecting.isSuccess()) {
            return;
          }
          hostAddresses.recordFailure(address);
          if (addresses.size() > 1) {
            connectAddresses(host, addresses.subList(1, addresses.size()), tlsContext, result);
          } else {
            result.tryFailure(connecting.cause());
          }
        });
  }

  /** Records the end of the TLS handshake, if {@code address} accepted the connection. */
  private void recordResult(
      InetSocketAddress address, ChannelFuture connecting, Future<Channel> result) {
    if (connecting.isSuccess() && result.isSuccess()) {
      hostAddresses.recordSuccess(address);
    } else if (connecting.isSuccess()) {
      hostAddresses.recordFailure(address);
    }
  }

  /** Reads the JVM's trust store or {@code trustedPem}, so it must not run on an event loop. */
  static SslContext createTlsContext(String trustedPem, SslProvider provider) {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .protocols("TLSv1.3", "TLSv1.2")
            .endpointIdentificationAlgorithm("HTTPS");
    if (!trustedPem.isEmpty()) {
      builder.trustManager(new ByteArrayInputStream(trustedPem.getBytes(UTF_8)));
    }
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stays in a channel's pipeline until the channel can take a request. */
  private final class ConnectHandler extends ChannelInboundHandlerAdapter {
    private final String host;
    private final int port;
    private final @Nullable SslContext tlsContext;
    private final Promise<Channel> result;

    ConnectHandler(
        String host, int port, @Nullable SslContext tlsContext, Promise<Channel> result) {
      this.host = host;
      this.port = port;
      this.tlsContext = tlsContext;
      this.result = result;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      Channel channel = context.channel();
      channels.add(channel);
      channel.closeFuture().addListener(ignored -> channels.remove(channel));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (tlsContext == null) {
        finishConnecting(context);
      } else {
        context.pipeline().addFirst(tlsContext.newHandler(context.alloc(), host, port));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        if (handshake.isSuccess()) {
          finishConnecting(context);
        } else {
          exceptionCaught(context, handshake.cause());
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      result.tryFailure(cause);
      context.close();
    }

    private void finishConnecting(ChannelHandlerContext context) {
      result.trySuccess(context.channel());
      context.pipeline().remove(this);
    }
  }
}
