package dev.surety.node.http.transport;

import dev.surety.node.ProcessLimits;
import dev.surety.raft.net.ConnectionLimiter;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.spi.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/** A listening port, whose connections are spread over event loops that it does not own. */
public final class HttpPort implements AutoCloseable {
  /** Fits two names of the maximum length with every byte percent-encoded, and a page token. */
  public static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  /** Fits an event's attributes with every byte percent-encoded. */
  public static final int MAX_HEADER_BYTES = 64 << 10;

  private static final int ACCEPT_BACKLOG = 8192;

  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final EventLoopGroup acceptor;
  private final EventLoopGroup handshakeLoops;
  private final Channel listener;

  /**
   * Blocks until the port is bound.
   *
   * @param tls null for plain HTTP
   */
  public HttpPort(
      List<Context> eventLoops,
      InetSocketAddress address,
      @Nullable Supplier<SslContext> tls,
      RequestHandler handler)
      throws IOException {
    Transport transport = ((VertxInternal) eventLoops.getFirst().owner()).transport();
    acceptor = createLoops(transport, "api-acceptor", 1);
    handshakeLoops =
        tls == null ? acceptor : createLoops(transport, "api-handshake", eventLoops.size());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptor, handshakeLoops)
            .channelFactory(transport.serverChannelFactory(false))
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ConnectionLimiter(
                    ProcessLimits.API_CONNECTION_COUNT, ProcessLimits.ANONYMOUS_CONNECTION_COUNT))
            .childHandler(createInitializer(eventLoops, tls, handler))
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
  }

  /** Reads a PEM certificate chain, and its unencrypted key in PKCS #8, PKCS #1 or SEC 1 form. */
  public static SslContext createTlsContext(Vertx vertx, Path certificateFile, Path keyFile)
      throws IOException {
    var files =
        new PemKeyCertOptions()
            .setCertPath(certificateFile.toAbsolutePath().toString())
            .setKeyPath(keyFile.toAbsolutePath().toString());
    try {
      KeyStore store = files.loadKeyStore(vertx);
      var keys = (X509KeyManager) files.getKeyManagerFactory(vertx).getKeyManagers()[0];
      String alias = store.aliases().nextElement();
      return SslContextBuilder.forServer(keys.getPrivateKey(alias), keys.getCertificateChain(alias))
          .protocols("TLSv1.3", "TLSv1.2")
          .build();
    } catch (Exception e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Closes the port first, so that it accepts nothing while an event loop is busy. */
  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(acceptor, handshakeLoops)) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    List<Channel> openChannels = List.copyOf(channels);
    openChannels.forEach(ConnectionLimiter::abortChannel);
    openChannels.forEach(channel -> channel.closeFuture().awaitUninterruptibly());
  }

  private ChannelInitializer<SocketChannel> createInitializer(
      List<Context> eventLoops, @Nullable Supplier<SslContext> tls, RequestHandler handler) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        channels.add(channel);
        channel.closeFuture().addListener(_ -> channels.remove(channel));
        if (tls != null) {
          channel.pipeline().addLast(tls.get().newHandler(channel.alloc()));
        }
        int loopIndex = Math.floorMod(acceptedCount.getAndIncrement(), eventLoops.size());
        EventLoop eventLoop = ((ContextInternal) eventLoops.get(loopIndex)).nettyEventLoop();
        channel.pipeline().addLast(new Handover(channel, eventLoop, handler));
      }
    };
  }

  private static EventLoopGroup createLoops(Transport transport, String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), transport.ioHandlerFactory());
  }
}
