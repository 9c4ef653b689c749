package dev.surety.connectors;

import dev.surety.core.port.Clock;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.PemTrustOptions;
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
  private static final int MAX_WAITER_COUNT = 65_536;

  /** Receives exactly one of the two calls, unless it is removed first. */
  interface Waiter {
    void onConnection(PooledConnection connection);

    void onConnectionFailure(String message);
  }

  private final ContextInternal context;
  private final HttpClientAgent client;
  private final Clock clock;
  private final ProviderBudgets budgets;
  private final HttpConnectOptions options;
  private final long idleTimeoutNs;
  private final ArrayDeque<PooledConnection> idleConnections = new ArrayDeque<>();
  private final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();
  private int openCount;
  private int connectingCount;

  ConnectionPool(
      ContextInternal context,
      HttpClientAgent client,
      Clock clock,
      Endpoint.Origin origin,
      ProviderBudgets budgets) {
    this.budgets = budgets;
    this.context = context;
    this.client = client;
    this.clock = clock;
    idleTimeoutNs = TimeUnit.MILLISECONDS.toNanos(origin.idleTimeoutMs());
    options =
        new HttpConnectOptions().setHost(origin.host()).setPort(origin.port()).setSsl(origin.tls());
    if (!origin.trustedPem().isEmpty()) {
      var certificates = new PemTrustOptions().addCertValue(Buffer.buffer(origin.trustedPem()));
      options.setSslOptions(
          new ClientSSLOptions()
              .setTrustOptions(certificates)
              .setHostnameVerificationAlgorithm("HTTPS"));
    }
  }

  ProviderBudgets getBudgets() {
    return budgets;
  }

  void acquireConnection(Waiter waiter, long nowNs) {
    while (!idleConnections.isEmpty()) {
      PooledConnection connection = idleConnections.removeLast();
      if (connection.isOpen() && !connection.isExpired(nowNs)) {
        waiter.onConnection(connection);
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
    waiters.remove(waiter);
  }

  /** {@code keepAliveSeconds} is the idle timeout that the provider announced, or negative. */
  void releaseConnection(PooledConnection connection, int keepAliveSeconds) {
    if (!connection.isOpen()) {
      return;
    }
    if (waiters.isEmpty()) {
      long maxIdleNs =
          keepAliveSeconds < 0
              ? idleTimeoutNs
              : Math.min(idleTimeoutNs, TimeUnit.SECONDS.toNanos(keepAliveSeconds) / 2);
      connection.setExpiryNs(clock.getMonotonicNs() + maxIdleNs);
      idleConnections.addLast(connection);
    } else {
      waiters.removeFirst().onConnection(connection);
    }
  }

  /** Also passes descriptors from the pools with idle connections to those with waiters. */
  void closeIdleConnections(long nowNs) {
    while (!idleConnections.isEmpty()
        && (idleConnections.getFirst().isExpired(nowNs)
            || !budgets.connections().hasCapacity(2L * openCount))) {
      idleConnections.removeFirst().close();
    }
    openConnections();
  }

  boolean isUnused() {
    return openCount == 0 && connectingCount == 0 && waiters.isEmpty();
  }

  /** Leaves as many descriptors free as it holds, so that a slow origin cannot take them all. */
  private void openConnections() {
    while (connectingCount < Math.min(waiters.size(), MAX_CONNECTING_COUNT)
        && openCount + connectingCount < MAX_CONNECTION_COUNT
        && budgets.connections().tryReserve(1, (long) openCount + connectingCount)) {
      connectingCount++;
      // A task, so that the connection belongs to this context and a failure does not recurse.
      context.runOnContext(
          ignored ->
              Future.succeededFuture(options)
                  .compose(client::connect)
                  .onComplete(this::onConnected, this::onConnectFailed));
    }
  }

  private void onConnected(HttpClientConnection connection) {
    connectingCount--;
    openCount++;
    releaseConnection(new PooledConnection(connection, this::onClosed), -1);
    openConnections();
  }

  private void onConnectFailed(Throwable error) {
    connectingCount--;
    budgets.connections().release(1);
    if (!waiters.isEmpty()) {
      waiters.removeFirst().onConnectionFailure("cannot connect: " + error.getMessage());
    }
    openConnections();
  }

  private void onClosed() {
    openCount--;
    budgets.connections().release(1);
    openConnections();
  }
}
