package dev.surety.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** A TCP proxy that, on request, flips one bit in the padding of a {@link TestCluster} entry. */
final class CorruptingProxy implements AutoCloseable {
  /** An entry needs at least this much padding to be recognized. */
  static final int PADDING_BYTES = 32;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicBoolean isCorruptionPending = new AtomicBoolean();
  private volatile String stallingText;

  /** Returns a new address whose connections are forwarded to {@code target}. */
  InetSocketAddress addRoute(InetSocketAddress target) throws IOException {
    InetSocketAddress address = TestCluster.findFreeAddress();
    var listener = new ServerSocket(address.getPort(), 0, address.getAddress());
    executor.submit(
        () -> {
          try (listener) {
            while (true) {
              Socket client = listener.accept();
              executor.submit(() -> forwardConnection(client, target));
            }
          }
        });
    return address;
  }

  /**
   * From now on, a connection forwards nothing more in a direction that has carried {@code text}.
   */
  void stallAt(String text) {
    stallingText = text;
  }

  void corruptNextEntry() {
    isCorruptionPending.set(true);
  }

  boolean isCorruptionPending() {
    return isCorruptionPending.get();
  }

  private Void forwardConnection(Socket client, InetSocketAddress target) throws IOException {
    try (client;
        var server = new Socket(target.getAddress(), target.getPort())) {
      executor.submit(() -> copyBytes(server, client));
      return copyBytes(client, server);
    }
  }

  private Void copyBytes(Socket source, Socket destination) throws IOException {
    try (destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[8192];
      int paddingLength = 0;
      boolean isStalled = false;
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        for (int i = 0; i < length; i++) {
          paddingLength = buffer[i] == 'x' ? paddingLength + 1 : 0;
          if (paddingLength == PADDING_BYTES && isCorruptionPending.getAndSet(false)) {
            buffer[i] ^= 1;
          }
        }
        isStalled |=
            stallingText != null
                && new String(buffer, 0, length, ISO_8859_1).contains(stallingText);
        if (!isStalled) {
          destination.getOutputStream().write(buffer, 0, length);
        }
      }
      return null;
    }
  }

  /** Interrupts the virtual threads, which closes their sockets. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
