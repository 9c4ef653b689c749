package dev.surety.node.cluster;

import dev.surety.core.control.ObservedStatus;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest status of each node, and the leaders that follow from them. They guide routing and
 * balancing; safety never depends on them. Thread-safe.
 */
public final class ClusterView {
  /** A node's claim to lead a group. */
  record Leader(String nodeId, ReplicaStatus replica) {}

  private static final int HUNG_SYNC_MS = 1000;

  final MetadataLease metadataLease;

  private final String nodeId;
  private final Predicate<String> isReachable;
  private final Map<String, NodeStatus> statuses = new ConcurrentHashMap<>();
  private final Map<Integer, Long> configurationVersions = new ConcurrentHashMap<>();
  private volatile Map<Integer, Leader> leaders = Map.of();

  public ClusterView(String nodeId, Predicate<String> isReachable) {
    this.nodeId = nodeId;
    metadataLease = new MetadataLease(nodeId);
    this.isReachable = isReachable;
  }

  public synchronized void recordStatus(NodeStatus status) {
    statuses.merge(
        status.getNodeId(),
        status,
        (old, next) ->
            old.getBootId() == next.getBootId()
                    && old.getSequenceNumber() > next.getSequenceNumber()
                ? old
                : next);
    Map<Integer, Leader> newLeaders = new HashMap<>();
    for (NodeStatus node : listReachable()) {
      if (!sharesHistory(node)) {
        continue;
      }
      for (ReplicaStatus replica : ObservedStatus.listReplicas(node)) {
        configurationVersions.merge(
            replica.getPartition(), replica.getConfigurationVersion(), Math::max);
        if (replica.getLeading()) {
          newLeaders.merge(
              replica.getPartition(),
              new Leader(node.getNodeId(), replica),
              (one, other) -> one.replica().getTerm() > other.replica().getTerm() ? one : other);
        }
      }
    }
    leaders = newLeaders;
  }

  /** Returns null for a node that is unreachable or has not reported yet. */
  public @Nullable NodeStatus getStatus(String id) {
    return isReachable.test(id) ? statuses.get(id) : null;
  }

  /** Like {@link #getStatus}, but also for a node with only one of its connections. */
  public @Nullable NodeStatus getLastStatus(String id) {
    return statuses.get(id);
  }

  /** Returns a test of whether a node's last status shows exactly the recoveries of {@code own}. */
  public Predicate<String> matchRecoveries(ClusterMetadata own) {
    int count = own.getConfiguration().getRecoveryCount();
    long historyId = RecoveryHistory.computeHistoryId(own);
    return id -> {
      NodeStatus other = statuses.get(id);
      return id.equals(nodeId)
          || (other != null
              && MetadataRules.getRecoveryCount(other.getMetadataVersion()) == count
              && (!other.hasRecoveryId() || other.getRecoveryId() == historyId));
    };
  }

  public boolean hasHungDisk(String id) {
    NodeStatus status = getStatus(id);
    return status != null && status.getSignals().getSyncMs() >= HUNG_SYNC_MS;
  }

  public List<NodeStatus> listReachable() {
    return statuses.values().stream().filter(node -> isReachable.test(node.getNodeId())).toList();
  }

  @Nullable Leader getLeader(int group) {
    return leaders.get(group);
  }

  public @Nullable String getLeaderId(int group) {
    Leader leader = leaders.get(group);
    return leader == null ? null : leader.nodeId();
  }

  /**
   * Returns a node that reaches the leader of {@code partition} while this node does not, or null.
   * A node of a release without {@code core_count} does not relay.
   */
  public @Nullable String findRelayId(int partition) {
    if (leaders.containsKey(partition)) {
      return null;
    }
    for (NodeStatus node : listReachable()) {
      ReplicaStatus replica = ObservedStatus.findReplica(node, partition);
      if (replica != null
          && !node.getNodeId().equals(nodeId)
          && !isReachable.test(replica.getLeaderId())
          && node.getSignals().containsRoundTripMs(replica.getLeaderId())
          && node.getSignals().getCoreCount() > 0
          && sharesHistory(node)) {
        return node.getNodeId();
      }
    }
    return null;
  }

  /** Returns the newest configuration version that the partition is known to have committed. */
  long getConfigurationVersion(int partition) {
    return configurationVersions.getOrDefault(partition, 0L);
  }

  /** Returns the replica of {@code group} on a reachable node, or null. */
  public @Nullable ReplicaStatus findReplica(String id, int group) {
    NodeStatus node = getStatus(id);
    return node == null ? null : ObservedStatus.findReplica(node, group);
  }

  synchronized ObservedStatus getObservedStatus() {
    SortedMap<String, NodeStatus> nodes = new TreeMap<>();
    listReachable().forEach(node -> nodes.put(node.getNodeId(), node));
    Map<Integer, String> leaderIds = new TreeMap<>();
    leaders.forEach((group, leader) -> leaderIds.put(group, leader.nodeId()));
    return new ObservedStatus(nodes, leaderIds);
  }

  /** A node of another cluster, or with another history of this one, leads none of its groups. */
  private boolean sharesHistory(NodeStatus other) {
    NodeStatus own = statuses.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
    return own.getMetadataVersion() == 0
        || other.getMetadataVersion() == 0
        || (other.getClusterId().equals(own.getClusterId())
            && other.getLastSoleStartId() == own.getLastSoleStartId()
            && !hasOtherRecovery(other, own)
            && (other.hasRecoveringFromCount()
                || MetadataRules.getRecoveryCount(other.getMetadataVersion())
                    >= MetadataRules.getRecoveryCount(own.getMetadataVersion())));
  }

  private static boolean hasOtherRecovery(NodeStatus other, NodeStatus own) {
    return other.hasRecoveryId()
        && other.getRecoveryId() != own.getRecoveryId()
        && MetadataRules.getRecoveryCount(other.getMetadataVersion())
            == MetadataRules.getRecoveryCount(own.getMetadataVersion());
  }
}
