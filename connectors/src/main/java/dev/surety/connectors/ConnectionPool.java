package dev.surety.connectors;

import dev.surety.core.port.Clock;
import dev.surety.core.share.StreamShares;
import dev.surety.protocol.BudgetReservation;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one origin. The most recently used connection is reused first,
 * since it is the least likely to have been closed by the provider. Each stream has a {@linkplain
 * StreamShares share} of them.
 */
final class ConnectionPool {
  /** Only a new connection resolves the provider's name again, and so follows a new address. */
  private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(60);

  /** Keeps the handshakes of connections that were opened together apart. */
  private static final long LIFETIME_STEP_NS = TimeUnit.SECONDS.toNanos(1);

  /** The reserve of the streams' shares comes on top. */
  private static final int MAX_CONNECTION_COUNT = 1024;

  private static final int MAX_CONNECTING_COUNT = 64;

  /** A handshake costs as much CPU as ten calls or more. See journal/tls-handshakes.md. */
  private static final int MAX_HANDSHAKE_COUNT = 8;

  private static final int MAX_WAITER_COUNT = 65_536;

  /** Longer than the backoff of a call that found no connection in time. */
  private static final long PRECONNECT_NS = TimeUnit.MINUTES.toNanos(1);

  /** Receives exactly one of the two calls, unless it is removed first. */
  interface Waiter {
    String getStream();

    /** Returns false if the waiter has ended without writing to {@code connection}. */
    boolean tryUseConnection(PooledConnection connection);

    void onConnectionFailure(String message);
  }

  private final ProviderDialer dialer;
  private final Clock clock;
  private final ProviderBudgets budgets;
  private final Endpoint.Origin origin;
  private final Runnable onDequeued;
  private final long idleTimeoutNs;
  private final ArrayDeque<PooledConnection> idleConnections = new ArrayDeque<>();
  private final ConnectionWaiters waiters = new ConnectionWaiters();
  private final StreamShares shares = new StreamShares();
  private final Predicate<String> hasShare = this::hasShare;
  private final BudgetReservation descriptors = new BudgetReservation("connection_pool");
  private int busyCount;
  private long releaseCount;
  private int openCount;
  private int connectingCount;

  /** The part of {@link #MAX_HANDSHAKE_COUNT} that is unavailable until a backoff ends. */
  private int delayedHandshakeCount;

  /**
   * Until when the pool keeps a connection ready, because a call ended while it waited for one. If
   * every handshake is that slow, only a connection that precedes a call can serve it. A call that
   * is served does not end this time, since an abort can follow a lookup.
   */
  private long preconnectEndNs = Long.MIN_VALUE;

  private long nextPreconnectNs = Long.MIN_VALUE;

  /**
   * @param onDequeued runs when a waiter other than the last one gets a connection
   */
  ConnectionPool(
      ProviderDialer dialer,
      Clock clock,
      Endpoint.Origin origin,
      ProviderBudgets budgets,
      Runnable onDequeued) {
    this.onDequeued = onDequeued;
    this.budgets = budgets;
    this.dialer = dialer;
    this.origin = origin;
    this.clock = clock;
    idleTimeoutNs = TimeUnit.MILLISECONDS.toNanos(origin.idleTimeoutMs());
  }

  ProviderBudgets getBudgets() {
    return budgets;
  }

  void acquireConnection(Waiter waiter, long nowNs) {
    PooledConnection idle = hasShare(waiter.getStream()) ? pollIdleConnection(nowNs) : null;
    if (idle != null) {
      if (!tryAssign(idle, waiter)) {
        idleConnections.addLast(idle);
      }
      return;
    }
    if (waiters.size() == MAX_WAITER_COUNT) {
      waiter.onConnectionFailure(MAX_WAITER_COUNT + " calls already wait for a connection");
      return;
    }
    waiters.add(waiter);
    openConnections();
  }

  void removeWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      preconnectEndNs = clock.getMonotonicNs() + PRECONNECT_NS;
    }
  }

  /** {@code keepAliveSeconds} is the idle timeout that the provider announced, or negative. */
  void releaseConnection(PooledConnection connection, int keepAliveSeconds) {
    endUse(connection);
    if (!connection.isOpen()) {
      return;
    }
    if (clock.getMonotonicNs() - connection.lifetimeEndNs >= 0) {
      connection.close();
      return;
    }
    releaseCount++;
    if (tryServeWaiter(connection)) {
      serveWaiters();
      return;
    }
    long maxIdleNs =
        keepAliveSeconds < 0
            ? idleTimeoutNs
            : Math.min(idleTimeoutNs, TimeUnit.SECONDS.toNanos(keepAliveSeconds) / 2);
    connection.setExpiryNs(clock.getMonotonicNs() + maxIdleNs);
    idleConnections.addLast(connection);
  }

  private @Nullable PooledConnection pollIdleConnection(long nowNs) {
    while (!idleConnections.isEmpty()) {
      PooledConnection connection = idleConnections.removeLast();
      if (connection.isOpen() && !connection.isExpired(nowNs)) {
        return connection;
      }
      connection.close();
    }
    return null;
  }

  /** Gives the idle connections to the streams whose shares have grown, and opens more. */
  private void serveWaiters() {
    while (findNextWaiter() != null) {
      PooledConnection idle = pollIdleConnection(clock.getMonotonicNs());
      if (idle == null) {
        openConnections();
        return;
      }
      if (!tryServeWaiter(idle)) {
        idleConnections.addLast(idle);
      }
    }
  }

  private boolean tryServeWaiter(PooledConnection connection) {
    // If each overdue call closed a connection, a backlog would cost one handshake for each call.
    for (Waiter waiter; (waiter = findNextWaiter()) != null; ) {
      waiters.remove(waiter);
      if (tryAssign(connection, waiter)) {
        waiters.endTurn(waiter.getStream());
        if (waiters.size() > 0) {
          onDequeued.run();
        }
        return true;
      }
      preconnectEndNs = clock.getMonotonicNs() + PRECONNECT_NS;
    }
    return false;
  }

  private boolean tryAssign(PooledConnection connection, Waiter waiter) {
    // The connection can close within the write, so it counts before that.
    connection.stream = waiter.getStream();
    shares.addAmount(waiter.getStream(), 1);
    busyCount++;
    if (waiter.tryUseConnection(connection)) {
      return true;
    }
    endUse(connection);
    return false;
  }

  private void endUse(PooledConnection connection) {
    if (connection.stream != null) {
      shares.removeAmount(connection.stream, 1);
      busyCount--;
      connection.stream = null;
    }
  }

  private @Nullable Waiter findNextWaiter() {
    return waiters.size() == 0 ? null : waiters.findNext(hasShare);
  }

  private boolean hasShare(String stream) {
    long heldCount = (long) openCount + connectingCount;
    long freeCount = budgets.connections.getLimit() - budgets.connections.getUsed();
    long descriptorCount = heldCount + Math.max(0, (freeCount - heldCount + 1) / 2);
    return shares.admitsStream(stream, Math.min(getMaxCount(), descriptorCount) - busyCount - 1);
  }

  private long getMaxCount() {
    return MAX_CONNECTION_COUNT + shares.getReserveAmount();
  }

  /** Also passes descriptors from the pools with idle connections to those with waiters. */
  void closeIdleConnections(long nowNs) {
    while (!idleConnections.isEmpty()
        && (idleConnections.getFirst().isExpired(nowNs)
            || !budgets.connections.hasCapacity(2L * openCount))) {
      idleConnections.removeFirst().close();
    }
    serveWaiters();
    openSpareConnection(nowNs);
  }

  /** A handshake can outlast the idle timeout, so each spare starts before the last one is open. */
  private void openSpareConnection(long nowNs) {
    boolean isNeeded =
        nowNs < preconnectEndNs
            && (nowNs >= nextPreconnectNs || (idleConnections.isEmpty() && connectingCount == 0));
    if (isNeeded) {
      nextPreconnectNs = nowNs + idleTimeoutNs / 2;
    }
    openConnections(isNeeded ? connectingCount + 1 : 0);
  }

  boolean isUnused() {
    return openCount == 0 && connectingCount == 0 && waiters.size() == 0;
  }

  void close() {
    descriptors.close();
  }

  private void openConnections() {
    openConnections(0);
  }

  /** Leaves as many descriptors free as it holds, so that a slow origin cannot take them all. */
  private void openConnections(int minConnectingCount) {
    int maxConnectingCount =
        origin.tls() ? MAX_HANDSHAKE_COUNT - delayedHandshakeCount : MAX_CONNECTING_COUNT;
    int neededCount = Math.max(findNextWaiter() == null ? 0 : waiters.size(), minConnectingCount);
    while (connectingCount < Math.min(neededCount, maxConnectingCount)
        && openCount + connectingCount < getMaxCount()
        && descriptors.tryReserve(budgets.connections, 1, (long) openCount + connectingCount)) {
      connectingCount++;
      long earlierReleaseCount = releaseCount;
      Future<Channel> channel = dialer.openChannel(origin);
      channel.addListener(
          ignored -> {
            if (channel.isSuccess()) {
              onConnected(channel.getNow(), releaseCount - earlierReleaseCount);
            } else {
              onConnectFailed(channel.cause());
            }
          });
    }
  }

  /**
   * @param concurrentReleaseCount how often a connection became free while this one was opened
   */
  private void onConnected(Channel channel, long concurrentReleaseCount) {
    connectingCount--;
    openCount++;
    var connection =
        new PooledConnection(
            channel,
            this,
            clock.getMonotonicNs() + LIFETIME_NS + openCount % 16 * LIFETIME_STEP_NS);
    channel.closeFuture().addListener(ignored -> onClosed(connection));
    if (origin.tls() && concurrentReleaseCount > openCount) {
      // Calls end sooner than a handshake, so they may be waiting only for CPU time.
      delayedHandshakeCount++;
      dialer.runAfterBackoff(
          () -> {
            delayedHandshakeCount--;
            openConnections();
          });
    }
    releaseConnection(connection, -1);
    openConnections();
  }

  private void onConnectFailed(Throwable error) {
    connectingCount--;
    preconnectEndNs = Long.MIN_VALUE;
    descriptors.release(budgets.connections, 1);
    Waiter waiter = findNextWaiter();
    if (waiter != null) {
      waiters.remove(waiter);
      waiters.endTurn(waiter.getStream());
      waiter.onConnectionFailure("cannot connect: " + ActiveCall.describeError(error));
    }
    openConnections();
  }

  private void onClosed(PooledConnection connection) {
    openCount--;
    descriptors.release(budgets.connections, 1);
    boolean wasBusy = connection.stream != null;
    endUse(connection);
    if (wasBusy) {
      serveWaiters();
    } else {
      openConnections();
    }
  }
}
