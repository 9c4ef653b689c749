package dev.surety.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Allocates loopback ports for nodes that bind them later. The ports are below the ephemeral range,
 * which can start at 16384, because an outgoing connection could take one of those meanwhile.
 */
public final class TestPorts {
  private static final int PORT_COUNT = 250;

  /** Each test JVM that runs at the same time has its own range. */
  private static final int FIRST_PORT =
      14_000 + Integer.getInteger("test.forkNumber", 0) % 8 * PORT_COUNT;

  private static final AtomicInteger NEXT_INDEX =
      new AtomicInteger(new Random().nextInt(PORT_COUNT));

  private TestPorts() {}

  public static int findFreePort() {
    IOException lastError = null;
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (IOException e) {
        lastError = e;
      }
    }
    throw new AssertionError(
        "None of the %d ports from %d is free".formatted(PORT_COUNT, FIRST_PORT), lastError);
  }
}
