package dev.surety.node.cluster;

import dev.surety.core.metadata.LeaderLoad;
import dev.surety.core.metadata.LeaderPenalty;
import dev.surety.core.metadata.LeaderPolicy;
import dev.surety.protocol.NodeStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives each node's load from its gossiped counters, and this node's penalty from those. */
final class LoadMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LoadMonitor.class);

  private final String nodeId;
  private final ClusterView view;
  private final LeaderPenalty penaltyRule = new LeaderPenalty();
  private final Map<String, NodeStatus> sampledStatuses = new HashMap<>();
  private final Map<String, LeaderLoad> otherLoads = new HashMap<>();
  private long sampledNs;
  private volatile int penalty;

  LoadMonitor(String nodeId, ClusterView view) {
    this.nodeId = nodeId;
    this.view = view;
  }

  /** Thread-safe, unlike the other methods. */
  int getPenalty() {
    return penalty;
  }

  /** Even this node's penalty is read from the view, so that it counts only once it is gossiped. */
  Function<String, LeaderPolicy.Weight> getWeights() {
    // A node that ignores penalties would return each leader that it gets, once a second.
    boolean supported = view.listReachable().stream().allMatch(NodeStatus::hasLeaderPenalty);
    return id -> {
      NodeStatus node = view.getStatus(id);
      LeaderLoad load = otherLoads.get(id);
      return new LeaderPolicy.Weight(
          node == null || !supported ? 0 : node.getLeaderPenalty(),
          load == null ? 0 : load.busyShare());
    };
  }

  /** Does nothing until an interval has passed since the last sample. */
  void sampleLoads(int partitionCount, long nowNs) {
    if (!sampledStatuses.isEmpty() && nowNs - sampledNs < LeaderPenalty.INTERVAL_NS) {
      return;
    }
    Map<String, NodeStatus> previous = Map.copyOf(sampledStatuses);
    sampledStatuses.clear();
    otherLoads.clear();
    for (NodeStatus node : view.listReachable()) {
      String id = node.getNodeId();
      NodeStatus before = previous.getOrDefault(id, NodeStatus.getDefaultInstance());
      otherLoads.put(id, LeaderLoad.measureInterval(before, node, nowNs - sampledNs));
      sampledStatuses.put(id, node);
    }
    sampledNs = nowNs;
    LeaderLoad own = otherLoads.remove(nodeId);
    if (own != null) {
      setPenalty(penaltyRule.recordInterval(own, otherLoads.values(), partitionCount), own);
    }
  }

  private void setPenalty(int next, LeaderLoad own) {
    if (next != penalty) {
      penalty = next;
      LOG.atInfo()
          .addKeyValue("penalty", next)
          .addKeyValue("leader_count", own.leaderCount())
          .addKeyValue("commit_ms", Math.round(own.commitNs() / 1e6))
          .log("The node's leader penalty changed");
    }
  }
}
