package dev.surety.harness.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The 100 loopback ports of one local cluster, starting at {@code basePort}. */
public record PortRange(int basePort) {
  public static final String HOST = "127.0.0.1";
  public static final int MAX_NODE_COUNT = 20;
  private static final int PORT_COUNT = 100;

  public PortRange {
    if (basePort < 1 || basePort > 65_536 - PORT_COUNT) {
      throw new ClusterException("--port: expected 1 to 65436, actual " + basePort);
    }
  }

  /** Returns a range that is free now and lies below the kernel's ephemeral ports. */
  public static PortRange findFreeRange() {
    for (int attempt = 0; attempt < 200; attempt++) {
      int basePort = PORT_COUNT * ThreadLocalRandom.current().nextInt(200, 327);
      if (IntStream.range(basePort, basePort + PORT_COUNT).allMatch(PortRange::isFree)) {
        return new PortRange(basePort);
      }
    }
    throw new ClusterException("Found no 100 consecutive free ports between 20000 and 32700");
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

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
