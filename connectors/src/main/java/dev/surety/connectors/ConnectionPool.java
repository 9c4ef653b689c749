package dev.surety.connectors;

import dev.surety.core.port.Clock;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's connections to one origin. The most recently used connection is reused first,
 * since it is the least likely to have been closed by the provider.
 */
final class ConnectionPool {
  private static final int MAX_CONNECTION_COUNT = 1024;
  private static final int MAX_CONNECTING_COUNT = 64;

  /** A handshake costs as much CPU as ten calls or more. See journal/tls-handshakes.md. */
  private static final int MAX_HANDSHAKE_COUNT = 8;

  private static final int MAX_WAITER_COUNT = 65_536;

  /** Longer than the backoff of a call that found no connection in time. */
  private static final long PRECONNECT_NS = TimeUnit.MINUTES.toNanos(1);

  /** Receives exactly one of the two calls, unless it is removed first. */
  interface Waiter {
    /** Returns false if the waiter has ended without writing to {@code connection}. */
    boolean tryUseConnection(PooledConnection connection);

    void onConnectionFailure(String message);
  }

  private final ProviderDialer dialer;
  private final Clock clock;
  private final ProviderBudgets budgets;
  private final Endpoint.Origin origin;
  private final long idleTimeoutNs;
  private final ArrayDeque<PooledConnection> idleConnections = new ArrayDeque<>();
  private final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();
  private int openCount;
  private int connectingCount;

  /**
   * Until when the pool keeps a connection ready, because a call ended while it waited for one. If
   * every handshake is that slow, only a connection that precedes a call can serve it. A call that
   * is served does not end this time, since an abort can follow a lookup.
   */
  private long preconnectEndNs = Long.MIN_VALUE;

  private long nextPreconnectNs = Long.MIN_VALUE;

  ConnectionPool(
      ProviderDialer dialer, Clock clock, Endpoint.Origin origin, ProviderBudgets budgets) {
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
    while (!idleConnections.isEmpty()) {
      PooledConnection connection = idleConnections.removeLast();
      if (connection.isOpen() && !connection.isExpired(nowNs)) {
        if (!waiter.tryUseConnection(connection)) {
          idleConnections.addLast(connection);
        }
        return;
      }
      connection.close();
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
    if (!connection.isOpen()) {
      return;
    }
    // If each overdue call closed a connection, a backlog would cost one handshake for each call.
    while (!waiters.isEmpty()) {
      if (waiters.removeFirst().tryUseConnection(connection)) {
        return;
      }
      preconnectEndNs = clock.getMonotonicNs() + PRECONNECT_NS;
    }
    long maxIdleNs =
        keepAliveSeconds < 0
            ? idleTimeoutNs
            : Math.min(idleTimeoutNs, TimeUnit.SECONDS.toNanos(keepAliveSeconds) / 2);
    connection.setExpiryNs(clock.getMonotonicNs() + maxIdleNs);
    idleConnections.addLast(connection);
  }

  /** Also passes descriptors from the pools with idle connections to those with waiters. */
  void closeIdleConnections(long nowNs) {
    while (!idleConnections.isEmpty()
        && (idleConnections.getFirst().isExpired(nowNs)
            || !budgets.connections().hasCapacity(2L * openCount))) {
      idleConnections.removeFirst().close();
    }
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
    return openCount == 0 && connectingCount == 0 && waiters.isEmpty();
  }

  private void openConnections() {
    openConnections(0);
  }

  /** Leaves as many descriptors free as it holds, so that a slow origin cannot take them all. */
  private void openConnections(int minConnectingCount) {
    int maxConnectingCount = origin.tls() ? MAX_HANDSHAKE_COUNT : MAX_CONNECTING_COUNT;
    while (connectingCount
            < Math.min(Math.max(waiters.size(), minConnectingCount), maxConnectingCount)
        && openCount + connectingCount < MAX_CONNECTION_COUNT
        && budgets.connections().tryReserve(1, (long) openCount + connectingCount)) {
      connectingCount++;
      Future<Channel> channel = dialer.openChannel(origin);
      channel.addListener(
          ignored -> {
            if (channel.isSuccess()) {
              onConnected(channel.getNow());
            } else {
              onConnectFailed(channel.cause());
            }
          });
    }
  }

  private void onConnected(Channel channel) {
    connectingCount--;
    openCount++;
    channel.closeFuture().addListener(ignored -> onClosed());
    releaseConnection(new PooledConnection(channel, this), -1);
    openConnections();
  }

  private void onConnectFailed(Throwable error) {
    connectingCount--;
    preconnectEndNs = Long.MIN_VALUE;
    budgets.connections().release(1);
    if (!waiters.isEmpty()) {
      waiters
          .removeFirst()
          .onConnectionFailure("cannot connect: " + ActiveCall.describeError(error));
    }
    openConnections();
  }

  private void onClosed() {
    openCount--;
    budgets.connections().release(1);
    openConnections();
  }
}
