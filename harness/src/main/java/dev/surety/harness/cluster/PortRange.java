package dev.surety.harness.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The 100 loopback ports of one local cluster, starting at {@code basePort}. */
public record PortRange(int basePort) {
  public static final String HOST = "127.0.0.1";
  public static final int MAX_NODE_COUNT = 20;
  private static final int PORT_COUNT = 100;

  /** The unit tests and the scripts that bin/test runs at the same time use lower ports. */
  private static final int MIN_FREE_PORT = 16_000;

  private static final int LOCK_PORT_OFFSET = PORT_COUNT / 2 - 1;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<ServerSocket> LOCK_SOCKETS = new CopyOnWriteArrayList<>();

  public PortRange {
    if (basePort < 1 || basePort > 65_536 - PORT_COUNT) {
      throw new ClusterException("--port: expected 1 to 65436, actual " + basePort);
    }
  }

  /**
   * Returns a range that is free now, and that no other call in any process returns until this JVM
   * exits. It lies below the kernel's ephemeral ports if there is room, because any outgoing
   * connection could take one of those before its process listens.
   */
  public static PortRange findFreeRange() {
    int endPort = Math.max(readFirstEphemeralPort(), MIN_FREE_PORT + 20 * PORT_COUNT);
    for (int attempt = 0; attempt < 200; attempt++) {
      int basePort =
          PORT_COUNT
              * ThreadLocalRandom.current()
                  .nextInt(MIN_FREE_PORT / PORT_COUNT, endPort / PORT_COUNT);
      if (reserveRange(basePort)) {
        return new PortRange(basePort);
      }
    }
    throw new ClusterException(
        "Found no 100 consecutive free ports between %d and %d".formatted(MIN_FREE_PORT, endPort));
  }

  public int getHttpPort(int nodeIndex) {
    return basePort + nodeIndex;
  }

  public int getPeerPort(int nodeIndex) {
    return basePort + MAX_NODE_COUNT + nodeIndex;
  }

  public int getProviderPort() {
    return basePort + 2 * MAX_NODE_COUNT;
  }

  /** Returns one of the 50 ports that the cluster leaves to its caller, for proxies. */
  public int getSparePort(int index) {
    return basePort + PORT_COUNT / 2 + index;
  }

  void requireFree(int port) {
    if (!isFree(port)) {
      throw new ClusterException(
          "Port %d is in use. The cluster uses ports %d to %d: choose others with --port."
              .formatted(port, basePort, basePort + PORT_COUNT - 1));
    }
  }

  /**
   * Binds the lock port first, so that no probe takes a port that another cluster is about to bind.
   */
  static boolean reserveRange(int basePort) {
    int lockPort = basePort + LOCK_PORT_OFFSET;
    try {
      var lockSocket = new ServerSocket(lockPort, 1, InetAddress.ofLiteral(HOST));
      if (IntStream.range(basePort, basePort + PORT_COUNT)
          .allMatch(port -> port == lockPort || isFree(port))) {
        LOCK_SOCKETS.add(lockSocket);
        return true;
      }
      lockSocket.close();
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  private static int readFirstEphemeralPort() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      return Integer.parseInt(range.strip().split("\\s+", -1)[0]);
    } catch (IOException e) {
      return 32_768; // Not Linux. Other systems start at 49152.
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
