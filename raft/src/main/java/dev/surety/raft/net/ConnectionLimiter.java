package dev.surety.raft.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the connections of the listening channel in whose pipeline it is. At a limit it closes
 * connections that do no work, anonymous ones first. While there is none, new connections wait in
 * the kernel's accept queue.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  /** What a connection is doing. Connections are evicted in this order. */
  public enum Phase {
    SILENT(100),
    /** It has sent bytes, but no credentials. */
    ANONYMOUS(1_000),
    /** It is authenticated, and between two requests. */
    IDLE(1_000),
    REQUEST(15_000),
    /** A peer, a worker or a live tail. */
    SESSION(Long.MAX_VALUE);

    /** How long a connection that enters the phase is exempt from eviction. */
    private final long graceNs;

    Phase(long graceMs) {
      graceNs = TimeUnit.MILLISECONDS.toNanos(graceMs);
    }

    boolean isAnonymous() {
      return this == SILENT || this == ANONYMOUS;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final AttributeKey<Accepted> KEY = AttributeKey.valueOf("surety.accepted");
  private static final long CHECK_INTERVAL_MS = 20;
  private static final long LOG_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  /** One pass closes up to the number of connections divided by this. */
  private static final int EVICTION_DIVISOR = 4;

  private final int maxCount;
  private final int maxAnonymousCount;
  private final Set<Accepted> connections = ConcurrentHashMap.newKeySet();
  private final Set<Accepted> anonymousConnections = ConcurrentHashMap.newKeySet();
  private volatile boolean paused;
  private long nextLogNs = System.nanoTime();

  public ConnectionLimiter(int maxCount, int maxAnonymousCount) {
    this.maxCount = maxCount;
    this.maxAnonymousCount = maxAnonymousCount;
  }

  /** Called on the event loop of {@code channel}. Ignores a channel that no limiter accepted. */
  public static void setPhase(Channel channel, Phase phase) {
    Accepted connection = channel.attr(KEY).get();
    if (connection != null) {
      connection.enterPhase(phase);
    }
  }

  /** Whether the port of {@code channel} is at its limit, so that new connections have to wait. */
  public static boolean isSaturated(Channel channel) {
    Accepted connection = channel.attr(KEY).get();
    return connection != null && connection.isPortSaturated();
  }

  /** Closes {@code channel} below all handlers, because they would wait for unsent data. */
  public static void abortChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first == null) {
      channel.close();
    } else {
      first.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var channel = (Channel) message;
    var connection = new Accepted(channel);
    channel.attr(KEY).set(connection);
    connections.add(connection);
    anonymousConnections.add(connection);
    channel.pipeline().addFirst(connection);
    context.fireChannelRead(channel);
    if (!paused && isAtLimit()) {
      enforceLimits(context.channel());
    }
  }

  private boolean isAtLimit() {
    return connections.size() >= maxCount || anonymousConnections.size() >= maxAnonymousCount;
  }

  private void enforceLimits(Channel listener) {
    paused = isAtLimit();
    listener.config().setAutoRead(!paused);
    if (paused && listener.isOpen()) {
      logLimit(listener);
      evictConnections(connections.size() >= maxCount ? connections : anonymousConnections);
      listener
          .eventLoop()
          .schedule(() -> enforceLimits(listener), CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private static void evictConnections(Set<Accepted> candidates) {
    record Candidate(Accepted connection, Phase phase, long sinceNs) {}
    long nowNs = System.nanoTime();
    List<Candidate> expired =
        candidates.stream()
            .map(each -> new Candidate(each, each.phase, each.sinceNs))
            .filter(each -> nowNs - each.sinceNs() >= each.phase().graceNs)
            .sorted(Comparator.comparing(Candidate::phase).thenComparingLong(Candidate::sinceNs))
            .toList();
    // Many anonymous connections within their grace period must not displace authenticated ones.
    int batchCount = Math.ceilDiv(candidates.size(), EVICTION_DIVISOR);
    boolean anonymousOnly =
        candidates.stream().filter(each -> each.phase.isAnonymous()).count() >= batchCount;
    expired.stream()
        .filter(each -> each.phase().isAnonymous() || !anonymousOnly)
        .limit(batchCount)
        .forEach(each -> each.connection().closeIfUnchanged(each.sinceNs()));
  }

  private void logLimit(Channel listener) {
    if (System.nanoTime() - nextLogNs >= 0) {
      nextLogNs = System.nanoTime() + LOG_INTERVAL_NS;
      LOG.warn(
          "Closing idle connections of {}: it is at its limit with {}, of which {} are anonymous",
          listener.localAddress(),
          connections.size(),
          anonymousConnections.size());
    }
  }

  /** Stays in the connection's pipeline until its first bytes arrive. */
  private final class Accepted extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private volatile Phase phase = Phase.SILENT;
    private volatile long sinceNs = System.nanoTime();

    Accepted(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      enterPhase(Phase.SILENT); // The event loop may have been busy since the accept.
      channel
          .closeFuture()
          .addListener(
              _ -> {
                connections.remove(this);
                anonymousConnections.remove(this);
              });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      enterPhase(Phase.ANONYMOUS);
      context.fireChannelRead(message);
      context.pipeline().remove(this);
    }

    void enterPhase(Phase next) {
      if (phase.isAnonymous() && !next.isAnonymous()) {
        anonymousConnections.remove(this);
      }
      sinceNs = System.nanoTime();
      phase = next;
    }

    boolean isPortSaturated() {
      return paused && connections.size() - anonymousConnections.size() > maxCount * 3L / 4;
    }

    void closeIfUnchanged(long expectedSinceNs) {
      if (channel.isRegistered()) {
        channel
            .eventLoop()
            .execute(
                () -> {
                  if (sinceNs == expectedSinceNs) {
                    abortChannel(channel);
                  }
                });
      }
    }
  }
}
