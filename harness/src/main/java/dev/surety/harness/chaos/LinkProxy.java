package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Forwards TCP connections between two loopback ports. While a direction is blocked its bytes are
 * held, and so is a close, as they are by a sender whose packets are lost.
 */
final class LinkProxy implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final ServerSocket listener;
  private final int targetPort;
  private final CompletableFuture<Void> acceptor;
  private final BooleanSupplier requestsBlocked;
  private final BooleanSupplier repliesBlocked;
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final AtomicLong forwardedByteCount = new AtomicLong();
  private volatile boolean requestsLossy;
  private volatile boolean repliesLossy;

  LinkProxy(
      int port, int targetPort, BooleanSupplier requestsBlocked, BooleanSupplier repliesBlocked)
      throws IOException {
    this.listener = new ServerSocket(port, 4096, InetAddress.getLoopbackAddress());
    this.targetPort = targetPort;
    this.requestsBlocked = requestsBlocked;
    this.repliesBlocked = repliesBlocked;
    acceptor =
        CompletableFuture.runAsync(this::acceptConnections, Thread.ofPlatform().daemon()::start);
  }

  long getForwardedByteCount() {
    return forwardedByteCount.get();
  }

  /** Selects the directions that are a {@link LossyLink}. */
  void setLossy(boolean requests, boolean replies) {
    requestsLossy = requests;
    repliesLossy = replies;
  }

  /** Closes every connection, and drops the bytes that are held. */
  void resetConnections() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    acceptor.join(); // The port is free only once accept() has returned.

    resetConnections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        clients.add(client);
        Thread.startVirtualThread(() -> serveConnection(client));
      }
    } catch (IOException e) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket client) {
    waitWhileBlocked(requestsBlocked, client);
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      Thread.startVirtualThread(
          () -> forwardBytes(server, client, repliesBlocked, () -> repliesLossy, client));
      forwardBytes(client, server, requestsBlocked, () -> requestsLossy, client);
    } catch (IOException e) {
      // The target is down. Closing the client's connection tells it so.
    } finally {
      clients.remove(client);
    }
  }

  private void forwardBytes(
      Socket source, Socket sink, BooleanSupplier blocked, BooleanSupplier isLossy, Socket client) {
    byte[] buffer = new byte[16 << 10];
    try (sink;
        var link = new LossyLink(sink.getOutputStream(), isLossy)) {
      sink.setTcpNoDelay(true);
      while (true) {
        int length;
        try {
          length = source.getInputStream().read(buffer);
        } finally {
          waitWhileBlocked(blocked, client);
        }
        if (length < 0 || client.isClosed()) {
          return;
        }
        link.sendBytes(buffer, length);
        forwardedByteCount.addAndGet(length);
      }
    } catch (IOException e) {
      // One side has gone. Closing the sink passes that on.
    }
  }

  private static void waitWhileBlocked(BooleanSupplier blocked, Socket client) {
    while (blocked.getAsBoolean() && !client.isClosed()) {
      Waits.sleep(POLL_INTERVAL);
    }
  }
}
