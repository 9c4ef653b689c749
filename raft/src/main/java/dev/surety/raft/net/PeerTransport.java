package dev.surety.raft.net;

import dev.surety.raft.PeerNetwork;
import dev.surety.raft.PeerTls;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.wal.DiskIdentity;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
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
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The peer network on Netty: keeps each lane to every known node connected, and routes requests.
 */
public final class PeerTransport implements PeerNetwork, AutoCloseable {
  /** Told on an I/O thread when a peer becomes reachable, or its control lane closes. */
  public interface ConnectionListener {
    void onConnectionChange(String nodeId, boolean isConnected);
  }

  /** Reads one message of {@link #sendMessage} from {@code input}, on an I/O thread. */
  public interface MessageReader {
    void readMessage(String senderId, long senderRunId, ByteBuf input);
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final int FIRST_PUBLIC_SERVICE_ID = 16;
  private static final int SERVICE_COUNT = 128;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final long REDIAL_MILLIS = 200;
  private static final int MAX_UNFLUSHED_FRAME_COUNT = 256;
  private static final Duration REACHABLE_DURATION = Duration.ofSeconds(1);

  /** Two nodes that dial at once have two connections; both send over the lower id's. */
  private static final class Link {
    final AtomicReference<@Nullable PeerConnection> preferred = new AtomicReference<>();
    final AtomicReference<@Nullable PeerConnection> secondary = new AtomicReference<>();
    final AtomicBoolean isDialing = new AtomicBoolean();
    final AtomicInteger dialCount = new AtomicInteger();
    volatile @Nullable InetSocketAddress address;
    volatile @Nullable String lastDialError;

    @Nullable PeerConnection getConnection() {
      PeerConnection connection = preferred.get();
      return connection != null ? connection : secondary.get();
    }
  }

  private final long runId = (DiskIdentity.drawId() >>> 1) | 1;
  private final RaftNodeOptions options;
  private final Executor blockingExecutor;
  private final ConnectionListener connectionListener;
  private volatile MessageReader messageReader = (_, _, input) -> input.clear();
  private volatile Predicate<String> replicaFilter = _ -> true;
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Set<Integer> controlServiceIds = ConcurrentHashMap.newKeySet();
  private final AtomicReferenceArray<Handler> handlers = new AtomicReferenceArray<>(SERVICE_COUNT);
  private final @Nullable PeerTlsContexts tlsContexts;

  /** By peer, when its bulk lane last carried nothing although its control lane did. */
  private final Map<String, Long> stallTimesNs = new ConcurrentHashMap<>();

  private final EventLoopGroup eventLoops;
  private volatile @Nullable String lastAcceptError;

  /** Guards {@code isClosed}, so that no dial uses {@code eventLoops} after their shutdown. */
  private final Object closeLock = new Object();

  private boolean isClosed;

  /** {@code blockingExecutor} resolves host names. Nothing is sent before {@link #start}. */
  public PeerTransport(
      RaftNodeOptions options, Executor blockingExecutor, ConnectionListener connectionListener)
      throws IOException {
    this.options = options;
    this.blockingExecutor = blockingExecutor;
    this.connectionListener = connectionListener;
    PeerTls tls = options.tls();
    tlsContexts = tls == null ? null : new PeerTlsContexts(tls);
    // With fewer threads, more messages share a wake-up.
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("raft-network", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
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
              .handler(new ConnectionLimiter(Integer.MAX_VALUE, options.limits().handshakeCount()))
              .childHandler(createInitializer(null))
              .bind(resolveAddress(address, 0))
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
        () -> links.forEach(this::dialPeer), REDIAL_MILLIS, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Successive attempts get each address of a name in turn, since the peer may listen on one. */
  static InetAddress selectHost(InetAddress[] hosts, int attemptIndex) {
    return hosts[Math.floorMod(attemptIndex, hosts.length)];
  }

  private static InetSocketAddress resolveAddress(InetSocketAddress address, int attemptIndex) {
    if (!address.isUnresolved()) {
      return address;
    }
    try {
      InetAddress[] hosts = InetAddress.getAllByName(address.getHostString());
      return new InetSocketAddress(selectHost(hosts, attemptIndex), address.getPort());
    } catch (UnknownHostException e) {
      return address; // Netty reports it.
    }
  }

  private void dialPeer(Route route, Link link) {
    InetSocketAddress address = link.address;
    if (address == null
        || link.getConnection() != null
        || !link.isDialing.compareAndSet(false, true)) {
      return;
    }
    blockingExecutor.execute(
        () -> {
          InetSocketAddress resolvedAddress =
              resolveAddress(address, link.dialCount.getAndIncrement());
          synchronized (closeLock) {
            if (isClosed) {
              return;
            }
            ChannelFuture connecting =
                new Bootstrap()
                    .group(eventLoops)
                    .channelFactory(
                        () ->
                            Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .handler(createInitializer(route))
                    .connect(resolvedAddress);
            connecting.addListener(
                result -> {
                  if (!result.isSuccess()) {
                    reportFailure(route, result.cause());
                  }
                });
            runAfterConnectionEnds(connecting, () -> link.isDialing.set(false));
          }
        });
  }

  /** A channel whose socket could not be created, as at the descriptor limit, never closes. */
  static void runAfterConnectionEnds(ChannelFuture connecting, Runnable action) {
    connecting.addListener(
        result -> {
          if (result.isSuccess()) {
            connecting.channel().closeFuture().addListener(_ -> action.run());
          } else {
            action.run();
          }
        });
  }

  private ChannelInitializer<Channel> createInitializer(@Nullable Route dialed) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        int sendBufferBytes = options.limits().sendBufferBytes();
        channel
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(sendBufferBytes / 4 * 3, sendBufferBytes));
        if (tlsContexts != null) {
          channel
              .pipeline()
              .addLast(tlsContexts.getContext(dialed == null).newHandler(channel.alloc()));
        }
        var handshake = new Handshake(options.nodeId(), runId, options.secrets().get(), dialed);
        channel
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(MAX_UNFLUSHED_FRAME_COUNT, true),
                new Handshake.MessageDecoder(),
                handshake);
        handshake
            .getRoute()
            .whenComplete(
                (route, error) -> {
                  if (error == null) {
                    addConnection(channel, route, handshake, dialed != null);
                  } else {
                    reportFailure(dialed, error);
                  }
                });
      }
    };
  }

  /** Logs a failure to connect, unless it repeats the previous one. */
  private void reportFailure(@Nullable Route dialed, Throwable error) {
    String reason = Objects.requireNonNullElse(error.getMessage(), error.toString());
    if (dialed != null && tlsContexts != null) {
      tlsContexts.handleDialFailure(reason);
    }
    Link link = dialed == null ? null : links.get(dialed);
    if (dialed != null && link != null && !reason.equals(link.lastDialError)) {
      link.lastDialError = reason;
      // The other lane nearly always fails in the same way.
      LOG.atLevel(dialed.lane() == Lane.CONTROL ? Level.WARN : Level.DEBUG)
          .log("Cannot connect to {}: {}", dialed.peerId(), reason);
    } else if (dialed == null && !reason.equals(lastAcceptError)) {
      lastAcceptError = reason;
      LOG.warn("Refused a peer connection: {}", reason);
    }
  }

  private void addConnection(Channel channel, Route route, Handshake handshake, boolean isDialer) {
    String peerId = route.peerId();
    ConnectionLimiter.setPhase(channel, ConnectionLimiter.Phase.SESSION);
    var connection = new PeerConnection(channel, route, handshake, this);
    channel.pipeline().addLast(connection);
    Link link = links.computeIfAbsent(route, _ -> new Link());
    boolean isPreferred = isDialer == (options.nodeId().compareTo(peerId) < 0);
    PeerConnection replaced = (isPreferred ? link.preferred : link.secondary).getAndSet(connection);
    if (replaced != null) {
      replaced.close();
    }
    link.lastDialError = null;
    if (isDialer) {
      link.dialCount.decrementAndGet(); // The next attempt starts with the address that worked.
    }
    if (isReachable(peerId)) {
      connectionListener.onConnectionChange(peerId, true);
    }
  }

  boolean acceptsSecret(String secret) {
    return options.secrets().get().contains(secret);
  }

  /** Takes a connection that has carried nothing for {@code duration}. */
  void recordSilence(Route route, Duration duration) {
    PeerConnection control = findConnection(new Route(route.peerId(), Lane.CONTROL));
    if (route.lane() == Lane.BULK && control != null && control.hasReceivedThroughout(duration)) {
      stallTimesNs.put(route.peerId(), System.nanoTime());
    }
  }

  /**
   * Returns whether, within {@code duration}, only small messages of {@code nodeId} have arrived,
   * as on a path that drops large packets.
   */
  public boolean hasStalledWithin(String nodeId, Duration duration) {
    Long stallNs = stallTimesNs.get(nodeId);
    return stallNs != null && System.nanoTime() - stallNs < duration.toNanos();
  }

  void removeConnection(Route route, PeerConnection connection) {
    Link link = links.get(route);
    if (link == null) {
      return;
    }
    link.preferred.compareAndSet(connection, null);
    link.secondary.compareAndSet(connection, null);
    if (route.lane() == Lane.CONTROL
        && link.getConnection() == null
        && !eventLoops.isShuttingDown()) {
      connectionListener.onConnectionChange(route.peerId(), false);
    }
  }

  void receiveMessages(String senderId, long senderRunId, ByteBuf input) {
    while (input.isReadable()) {
      messageReader.readMessage(senderId, senderRunId, input);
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
    if (nodeId.equals(options.nodeId())) {
      return;
    }
    for (Lane lane : Lane.values()) {
      var route = new Route(nodeId, lane);
      Link link = links.computeIfAbsent(route, _ -> new Link());
      link.address = address;
      dialPeer(route, link);
    }
  }

  @Override
  public void removeAddress(String nodeId) {
    for (Lane lane : Lane.values()) {
      Link link = links.get(new Route(nodeId, lane));
      if (link != null) {
        link.address = null;
        Stream.of(link.preferred.get(), link.secondary.get())
            .filter(Objects::nonNull)
            .forEach(PeerConnection::close);
      }
    }
  }

  @Override
  public void registerHandler(int serviceId, Handler handler) {
    registerInternalHandler(requirePublicId(serviceId), Lane.BULK, handler);
  }

  @Override
  public void registerControlHandler(int serviceId, Handler handler) {
    registerInternalHandler(requirePublicId(serviceId), Lane.CONTROL, handler);
  }

  private static int requirePublicId(int serviceId) {
    if (serviceId < FIRST_PUBLIC_SERVICE_ID || serviceId >= SERVICE_COUNT) {
      throw new IllegalArgumentException("serviceId must be from 16 to 127, but is " + serviceId);
    }
    return serviceId;
  }

  /** Like {@link #registerHandler}, for the ids below 16. This node's requests use {@code lane}. */
  public void registerInternalHandler(int serviceId, Lane lane, Handler handler) {
    handlers.set(serviceId, handler);
    if (lane == Lane.CONTROL) {
      controlServiceIds.add(serviceId);
    }
  }

  public void setMessageReader(MessageReader reader) {
    messageReader = reader;
  }

  public void setReplicaFilter(Predicate<String> filter) {
    replicaFilter = filter;
  }

  /** Returns whether the filter of {@link #setReplicaFilter} accepts {@code nodeId}. */
  public boolean acceptsReplicasOf(String nodeId) {
    return replicaFilter.test(nodeId);
  }

  /** Returns the random id that tells this process from others with its node id. */
  public long getRunId() {
    return runId;
  }

  /**
   * Sends {@code message} to another node if {@code acceptsRunId} holds for the connected process,
   * or drops it. One thread's messages keep their order.
   */
  public void sendMessage(
      String nodeId, Lane lane, OutboundMessage message, LongPredicate acceptsRunId) {
    PeerConnection connection = findConnection(new Route(nodeId, lane));
    if (connection != null && acceptsRunId.test(connection.getPeerRunId())) {
      connection.sendMessage(message);
    }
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
    var route = new Route(nodeId, controlServiceIds.contains(serviceId) ? Lane.CONTROL : Lane.BULK);
    PeerConnection connection = findConnection(route);
    return connection == null
        ? failUnconnectedRequest(route)
        : connection.sendRequest(serviceId, request, timeout);
  }

  private <T> CompletableFuture<T> failUnconnectedRequest(Route route) {
    Link link = links.get(route);
    String reason = link == null ? "its address is unknown" : link.lastDialError;
    return CompletableFuture.failedFuture(
        new IOException(
            route.peerId() + " is not connected" + (reason == null ? "" : ": " + reason)));
  }

  @Override
  public boolean isReachable(String nodeId) {
    PeerConnection connection = findConnection(new Route(nodeId, Lane.CONTROL));
    return connection != null
        ? connection.hasReceivedWithin(REACHABLE_DURATION)
            && findConnection(new Route(nodeId, Lane.BULK)) != null
        : nodeId.equals(options.nodeId());
  }

  private @Nullable PeerConnection findConnection(Route route) {
    Link link = links.get(route);
    return link == null ? null : link.getConnection();
  }

  @Override
  public void close() {
    synchronized (closeLock) {
      isClosed = true;
    }
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
