package dev.surety.node;

import dev.surety.core.control.ObservedStatus;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnhealthyNodeTest {
  @Test
  void metadataLeaderWithStalledLoopsLosesEveryRoleUntilItRecovers(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.appendEvents("a", 12);
      NodeContext unhealthy = cluster.getNode(cluster.getNode("a").metadata().getLeaderId());
      NodeContext observer = cluster.getNode(unhealthy.nodeId().equals("a") ? "b" : "a");
      // Each stall is shorter than the election timeout, so Raft alone would keep the leaders.
      List<? extends Future<?>> stalls =
          StreamSupport.stream(
                  ((VertxInternal) unhealthy.vertx()).eventLoopGroup().spliterator(), false)
              .map(
                  loop ->
                      loop.scheduleWithFixedDelay(
                          () -> LockSupport.parkNanos(500_000_000), 0, 10, TimeUnit.MILLISECONDS))
              .toList();

      cluster.waitUntil(
          "the node is unhealthy and leads nothing",
          () -> {
            NodeStatus status = observeNode(observer, unhealthy);
            return status.getSickReason().contains("event loop stall") && countLeaders(status) == 0;
          });
      cluster.appendEvents(observer.nodeId(), 12);
      stalls.forEach(stall -> stall.cancel(false));

      cluster.waitUntil(
          "the node leads again", () -> countLeaders(observeNode(observer, unhealthy)) > 0);
      cluster.checkEvents(unhealthy.nodeId());
    }
  }

  private static NodeStatus observeNode(NodeContext observer, NodeContext node) {
    return observer.status().collectStatuses().join().stream()
        .filter(status -> status.getNodeId().equals(node.nodeId()))
        .findAny()
        .orElseThrow();
  }

  private static long countLeaders(NodeStatus status) {
    return ObservedStatus.listReplicas(status).stream().filter(ReplicaStatus::getLeading).count();
  }
}
