package dev.surety.raft.net;

import dev.surety.raft.PeerNetwork;
import dev.surety.raft.PeerTls;
import dev.surety.raft.RaftNodeOptions;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The peer network on Netty: keeps a connection to every known node and routes requests. */
public final class PeerTransport implements PeerNetwork, AutoCloseable {
  /** Told on an I/O thread when a peer gains its first connection or loses its last. */
  public interface ConnectionListener {
    void onConnectionChange(String nodeId, boolean isConnected);
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final int FIRST_PUBLIC_SERVICE_ID = 16;
  private static final int SERVICE_COUNT = 128;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final long REDIAL_MILLIS = 200;
  private static final int MAX_UNFLUSHED_FRAME_COUNT = 256;
  private static final Duration REACHABLE_DURATION = Duration.ofSeconds(1);
  private static final WriteBufferWaterMark SEND_BUFFER =
      new WriteBufferWaterMark(48 << 20, 64 << 20);

  /** Two nodes that dial at once have two connections; both send over the lower id's. */
  private static final class Peer {
    final AtomicReference<@Nullable PeerConnection> preferred = new AtomicReference<>();
    final AtomicReference<@Nullable PeerConnection> secondary = new AtomicReference<>();
    final AtomicBoolean isDialing = new AtomicBoolean();
    volatile @Nullable InetSocketAddress address;
    volatile @Nullable String lastDialError;

    @Nullable PeerConnection getConnection() {
      PeerConnection connection = preferred.get();
      return connection != null ? connection : secondary.get();
    }
  }

  private final RaftNodeOptions options;
  private final Executor blockingExecutor;
  private final ConnectionListener connectionListener;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<Handler> handlers = new AtomicReferenceArray<>(SERVICE_COUNT);
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final EventLoopGroup eventLoops;
  private volatile @Nullable String lastAcceptError;

  /** {@code blockingExecutor} resolves host names. Nothing is sent before {@link #start}. */
  public PeerTransport(
      RaftNodeOptions options, Executor blockingExecutor, ConnectionListener connectionListener)
      throws IOException {
    this.options = options;
    this.blockingExecutor = blockingExecutor;
    this.connectionListener = connectionListener;
    PeerTls tls = options.tls();
    serverTls = tls == null ? null : createTlsContext(tls, true);
    clientTls = tls == null ? null : createTlsContext(tls, false);
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("raft-network", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private static SslContext createTlsContext(PeerTls tls, boolean isServer) throws IOException {
    File certificate = tls.certificateFile().toFile();
    File key = tls.keyFile().toFile();
    try {
      SslContextBuilder builder =
          isServer
              ? SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE)
              : SslContextBuilder.forClient()
                  .keyManager(certificate, key)
                  .endpointIdentificationAlgorithm(null);
      return builder.trustManager(tls.authorityFile().toFile()).protocols("TLSv1.3").build();
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot load the peer TLS files: " + e.getMessage(), e);
    }
  }

  /** Listens, and dials the initial peers. */
  public void start() throws IOException {
    InetSocketAddress address = options.listenAddress();
    if (address != null) {
      ChannelFuture binding =
          new ServerBootstrap()
              .group(eventLoops)
              .channelFactory(
                  () ->
                      Epoll.isAvailable()
                          ? new EpollServerSocketChannel()
                          : new NioServerSocketChannel())
              .option(ChannelOption.SO_REUSEADDR, true)
              .childHandler(createInitializer(null))
              .bind(resolveAddress(address))
              .awaitUninterruptibly();
      if (!binding.isSuccess()) {
        throw new IOException(
            "cannot listen for peers on "
                + address.getHostString()
                + ":"
                + address.getPort()
                + ": "
                + binding.cause(),
            binding.cause());
      }
    }
    options.peerAddresses().forEach(this::setAddress);
    eventLoops.scheduleWithFixedDelay(
        () -> peers.forEach(this::dialPeer), REDIAL_MILLIS, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }

  private void dialPeer(String nodeId, Peer peer) {
    InetSocketAddress address = peer.address;
    if (address == null
        || peer.getConnection() != null
        || !peer.isDialing.compareAndSet(false, true)) {
      return;
    }
    blockingExecutor.execute(
        () -> {
          ChannelFuture connecting =
              new Bootstrap()
                  .group(eventLoops)
                  .channelFactory(
                      () -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                  .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                  .handler(createInitializer(nodeId))
                  .connect(resolveAddress(address));
          connecting.addListener(
              result -> {
                if (!result.isSuccess()) {
                  reportFailure(nodeId, result.cause());
                }
              });
          connecting.channel().closeFuture().addListener(_ -> peer.isDialing.set(false));
        });
  }

  private ChannelInitializer<Channel> createInitializer(@Nullable String dialedId) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(SEND_BUFFER);
        SslContext tls = dialedId == null ? serverTls : clientTls;
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        var handshake = new Handshake(options.nodeId(), options.secrets().get(), dialedId);
        channel
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(MAX_UNFLUSHED_FRAME_COUNT, true),
                new Handshake.MessageDecoder(),
                handshake);
        handshake
            .getPeerId()
            .whenComplete(
                (peerId, error) -> {
                  if (error == null) {
                    addConnection(channel, peerId, dialedId != null);
                  } else {
                    reportFailure(dialedId, error);
                  }
                });
      }
    };
  }

  /** Logs a failure to connect, unless it repeats the previous one. */
  private void reportFailure(@Nullable String dialedId, Throwable error) {
    String reason = Objects.requireNonNullElse(error.getMessage(), error.toString());
    Peer peer = dialedId == null ? null : peers.get(dialedId);
    if (peer != null && !reason.equals(peer.lastDialError)) {
      peer.lastDialError = reason;
      LOG.warn("Cannot connect to {}: {}", dialedId, reason);
    } else if (dialedId == null && !reason.equals(lastAcceptError)) {
      lastAcceptError = reason;
      LOG.warn("Refused a peer connection: {}", reason);
    }
  }

  private void addConnection(Channel channel, String peerId, boolean isDialer) {
    var connection = new PeerConnection(channel, peerId, this);
    channel.pipeline().addLast(connection);
    Peer peer = peers.computeIfAbsent(peerId, _ -> new Peer());
    boolean isPreferred = isDialer == (options.nodeId().compareTo(peerId) < 0);
    PeerConnection replaced = (isPreferred ? peer.preferred : peer.secondary).getAndSet(connection);
    if (replaced != null) {
      replaced.close();
    }
    peer.lastDialError = null;
    connectionListener.onConnectionChange(peerId, true);
  }

  void removeConnection(String peerId, PeerConnection connection) {
    Peer peer = peers.get(peerId);
    if (peer == null) {
      return;
    }
    peer.preferred.compareAndSet(connection, null);
    peer.secondary.compareAndSet(connection, null);
    if (peer.getConnection() == null && !eventLoops.isShuttingDown()) {
      connectionListener.onConnectionChange(peerId, false);
    }
  }

  CompletableFuture<byte[]> serveRequest(String senderId, int serviceId, byte[] request) {
    try {
      Handler handler = handlers.get(serviceId);
      if (handler == null) {
        throw new IOException("service " + serviceId + " is not running on " + options.nodeId());
      }
      return handler.handleRequest(senderId, request);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void setAddress(String nodeId, InetSocketAddress address) {
    if (!nodeId.equals(options.nodeId())) {
      Peer peer = peers.computeIfAbsent(nodeId, _ -> new Peer());
      peer.address = address;
      dialPeer(nodeId, peer);
    }
  }

  @Override
  public void removeAddress(String nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.address = null;
      for (PeerConnection connection :
          new PeerConnection[] {peer.preferred.get(), peer.secondary.get()}) {
        if (connection != null) {
          connection.close();
        }
      }
    }
  }

  @Override
  public void registerHandler(int serviceId, Handler handler) {
    if (serviceId < FIRST_PUBLIC_SERVICE_ID || serviceId >= SERVICE_COUNT) {
      throw new IllegalArgumentException("serviceId must be from 16 to 127, but is " + serviceId);
    }
    registerInternalHandler(serviceId, handler);
  }

  /** Like {@link #registerHandler}, for the ids below 16. */
  public void registerInternalHandler(int serviceId, Handler handler) {
    handlers.set(serviceId, handler);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String nodeId, int serviceId, byte[] request, Duration timeout) {
    Objects.checkIndex(serviceId, SERVICE_COUNT);
    if (nodeId.equals(options.nodeId())) {
      return serveRequest(nodeId, serviceId, request)
          .copy()
          .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
    Peer peer = peers.get(nodeId);
    PeerConnection connection = peer == null ? null : peer.getConnection();
    if (connection != null) {
      return connection.sendRequest(serviceId, request, timeout);
    }
    String reason = peer == null ? "its address is unknown" : peer.lastDialError;
    return CompletableFuture.failedFuture(
        new IOException(nodeId + " is not connected" + (reason == null ? "" : ": " + reason)));
  }

  @Override
  public boolean isReachable(String nodeId) {
    Peer peer = peers.get(nodeId);
    PeerConnection connection = peer == null ? null : peer.getConnection();
    return connection != null
        ? connection.wasHeardWithin(REACHABLE_DURATION)
        : nodeId.equals(options.nodeId());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
