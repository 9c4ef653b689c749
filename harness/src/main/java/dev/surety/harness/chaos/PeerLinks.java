package dev.surety.harness.chaos;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The network between the nodes: a proxy for each ordered pair. It needs no privileges. */
final class PeerLinks implements AutoCloseable {
  private record Direction(int from, int to) {}

  private final int nodeCount;
  private final Map<Direction, LinkProxy> proxies = new HashMap<>();
  private final Set<Direction> blocked = ConcurrentHashMap.newKeySet();

  /** Routes the peer traffic of a cluster that has not started through the proxies. */
  PeerLinks(LocalCluster cluster) throws IOException {
    nodeCount = cluster.getNodes().size();
    PortRange ports = cluster.getOptions().ports();
    for (int from = 0; from < nodeCount; from++) {
      int[] peerPorts = new int[nodeCount];
      for (int to = 0; to < nodeCount; to++) {
        peerPorts[to] = to == from ? ports.getPeerPort(to) : ports.getSparePort(proxies.size());
        if (to != from) {
          var forward = new Direction(from, to);
          var backward = new Direction(to, from);
          proxies.put(
              forward,
              new LinkProxy(
                  peerPorts[to],
                  ports.getPeerPort(to),
                  () -> blocked.contains(forward),
                  () -> blocked.contains(backward)));
        }
      }
      cluster.setPeerPorts(from, peer -> peerPorts[peer]);
    }
  }

  /** Blocks the bytes from one node to another, whichever of them opened the connection. */
  void blockLink(int from, int to) {
    blocked.add(new Direction(from, to));
  }

  void isolateNode(int node, boolean outbound, boolean inbound) {
    for (int peer = 0; peer < nodeCount; peer++) {
      if (outbound) {
        blockLink(node, peer);
      }
      if (inbound) {
        blockLink(peer, node);
      }
    }
  }

  /** Sets whether the bytes that {@code node} sends to its peers cross a {@link LossyLink}. */
  void setLossy(int node, boolean isLossy) {
    proxies.forEach(
        (dialed, proxy) ->
            proxy.setLossy(isLossy && dialed.from() == node, isLossy && dialed.to() == node));
  }

  /** Blocks both directions between {@code nodes} and all others. */
  void isolateNodes(List<Integer> nodes) {
    for (int peer = 0; peer < nodeCount; peer++) {
      for (int node : nodes.contains(peer) ? List.<Integer>of() : nodes) {
        blockLink(node, peer);
        blockLink(peer, node);
      }
    }
  }

  /**
   * Unblocks every link.
   *
   * @param reset whether to close all connections and drop the held bytes, not deliver them late
   */
  void healLinks(boolean reset) throws IOException {
    if (reset) {
      for (LinkProxy proxy : proxies.values()) {
        proxy.resetConnections();
      }
    }
    blocked.clear();
  }

  long getForwardedByteCount() {
    return proxies.values().stream().mapToLong(LinkProxy::getForwardedByteCount).sum();
  }

  @Override
  public void close() throws IOException {
    for (LinkProxy proxy : proxies.values()) {
      proxy.close();
    }
  }
}
