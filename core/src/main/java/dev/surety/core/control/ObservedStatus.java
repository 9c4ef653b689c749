package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the cluster.
 *
 * @param nodes by id, the latest status of this node and of each node that it reaches
 * @param leaderIds by group, for those that have a leader
 */
public record ObservedStatus(SortedMap<String, NodeStatus> nodes, Map<Integer, String> leaderIds) {
  /** Returns the default instance for an unreachable node. */
  NodeStatus getNode(String nodeId) {
    return nodes.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
  }

  List<NodeStatus> listOtherNodes(String nodeId) {
    return nodes.values().stream().filter(node -> !node.getNodeId().equals(nodeId)).toList();
  }

  /** Whether the node is reachable, has opened its replicas and is not shutting down. */
  boolean isRunning(String nodeId) {
    return getNode(nodeId).getJoined() && !getNode(nodeId).getStopping();
  }

  boolean isLeader(String nodeId, int group) {
    return nodeId.equals(leaderIds.get(group));
  }

  @Nullable ReplicaStatus findReplica(String nodeId, int group) {
    return findReplica(getNode(nodeId), group);
  }

  public static @Nullable ReplicaStatus findReplica(NodeStatus node, int group) {
    if (group == Groups.METADATA) {
      return node.hasMetadataReplica() ? node.getMetadataReplica() : null;
    }
    for (ReplicaStatus replica : node.getReplicasList()) {
      if (replica.getPartition() == group) {
        return replica;
      }
    }
    return null;
  }

  public static List<ReplicaStatus> listReplicas(NodeStatus node) {
    List<ReplicaStatus> replicas = new ArrayList<>(node.getReplicasList());
    if (node.hasMetadataReplica()) {
      replicas.add(node.getMetadataReplica());
    }
    return replicas;
  }

  @Nullable ReplicaStatus findLeaderReplica(int group) {
    String leaderId = leaderIds.get(group);
    return leaderId == null ? null : findReplica(leaderId, group);
  }

  boolean canVote(String nodeId, int group) {
    ReplicaStatus replica = findReplica(nodeId, group);
    return replica != null && replica.getQuarantineReason().isEmpty();
  }
}
