package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.LeaderPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.ReplicatedLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives this node's leaderships away: one at a time for balance, and all of them at shutdown. */
final class LeaderBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

  /** A node gets no leadership until it was healthy this long, so a flapping one gets none. */
  private static final long MIN_HEALTHY_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long TRANSFER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** The status of a follower is up to one gossip interval older than the leader's own. */
  private static final long MAX_LAG_ENTRY_COUNT = 500;

  private record HealthyRun(long bootId, long sinceNs) {}

  private final String nodeId;
  private final ClusterView view;
  private final ReplicaSet replicas;
  private final LoadMonitor loads;
  private final Map<String, HealthyRun> healthyRuns = new HashMap<>();
  private long intervalStartNs;
  private long handOverStartNs;

  LeaderBalancer(String nodeId, ClusterView view, ReplicaSet replicas, LoadMonitor loads) {
    this.nodeId = nodeId;
    this.view = view;
    this.replicas = replicas;
    this.loads = loads;
  }

  void balanceLeaders(ClusterMetadata metadata, long nowNs) {
    pollTransfer(metadata, nowNs)
        .ifPresent(transfer -> transferLeadership(transfer.partition(), transfer.nodeId()));
  }

  /** Gives away each group that this node leads with a full disk or a damaged replica. */
  void handOverImpairedGroups(long nowNs) {
    NodeStatus own = view.getStatus(nodeId);
    if (own == null || nowNs - handOverStartNs < TRANSFER_INTERVAL_NS) {
      return;
    }
    for (ReplicaStatus replica : ClusterView.listReplicas(own)) {
      if (replica.getLeading() && isImpaired(own, replica)) {
        handOverStartNs = nowNs;
        handOverGroup(replica.getPartition(), replica.getVoterIdsList());
      }
    }
  }

  private static boolean isImpaired(NodeStatus node, ReplicaStatus replica) {
    return node.getDiskFull() || !replica.getDamage().isEmpty();
  }

  /** Returns the transfer that is due at {@code nowNs}, which the caller must start. */
  Optional<LeaderPolicy.Transfer> pollTransfer(ClusterMetadata metadata, long nowNs) {
    trackHealth(nowNs);
    loads.sampleLoads(metadata.getPartitionsCount(), nowNs);
    if (nowNs - intervalStartNs < TRANSFER_INTERVAL_NS) {
      return Optional.empty();
    }
    Map<Integer, String> leaderIds = new HashMap<>();
    for (int partition = 0; partition < metadata.getPartitionsCount(); partition++) {
      leaderIds.put(partition, view.getLeaderId(partition));
    }
    Optional<LeaderPolicy.Transfer> transfer =
        LeaderPolicy.planTransfer(
            nodeId,
            metadata.getPartitionsList(),
            leaderIds,
            loads.getWeights(),
            (id, partition) ->
                isSteady(id, nowNs)
                    && canLead(id, partition)
                    && !isCatchingUp(metadata, partition));
    if (transfer.isPresent()) {
      intervalStartNs = nowNs;
    }
    return transfer;
  }

  /** Starts a transfer of each group that this node leads. Returns whether it started any. */
  boolean handOverAll() {
    Map<String, Integer> givenCounts = new HashMap<>();
    for (ReplicaStatus replica : replicas.listStatuses()) {
      if (replica.getLeading()) {
        Optional<String> successor =
            replica.getVoterIdsList().stream()
                .filter(id -> !id.equals(nodeId) && canLead(id, replica.getPartition()))
                .min(Comparator.comparingInt(id -> givenCounts.getOrDefault(id, 0)));
        if (successor.isPresent()) {
          givenCounts.merge(successor.get(), 1, Integer::sum);
          transferLeadership(replica.getPartition(), successor.get());
        }
      }
    }
    return !givenCounts.isEmpty();
  }

  /** Starts a transfer to the first of {@code candidateIds} that can lead, if there is one. */
  boolean handOverGroup(int group, List<String> candidateIds) {
    Optional<String> successor = candidateIds.stream().filter(id -> canLead(id, group)).findFirst();
    successor.ifPresent(id -> transferLeadership(group, id));
    return successor.isPresent();
  }

  /** Whether a group has no leader yet, so that a successor may still need this node's vote. */
  boolean isElectionPending() {
    return replicas.listStatuses().stream()
        .filter(replica -> view.getLeader(replica.getPartition()) == null)
        .anyMatch(
            replica ->
                replica.getVoterIdsList().stream()
                    .anyMatch(id -> canLead(id, replica.getPartition())));
  }

  private void transferLeadership(int group, String successorId) {
    ReplicatedLog log = replicas.getLog(group);
    if (log != null) {
      LOG.atDebug()
          .addKeyValue("group", Groups.getName(group))
          .addKeyValue("to", successorId)
          .log("Transferring leadership");
      log.transferLeadership(successorId);
    }
  }

  private void trackHealth(long nowNs) {
    Map<String, HealthyRun> previous = Map.copyOf(healthyRuns);
    List<String> steadyIds = previous.keySet().stream().filter(id -> isSteady(id, nowNs)).toList();
    healthyRuns.clear();
    for (NodeStatus node : view.listReachable()) {
      if (isHealthy(node)) {
        HealthyRun run = previous.get(node.getNodeId());
        if (run == null || run.bootId() != node.getBootId()) {
          run = new HealthyRun(node.getBootId(), nowNs);
        }
        healthyRuns.put(node.getNodeId(), run);
      }
    }
    if (!healthyRuns.keySet().containsAll(steadyIds)) {
      // A transfer during a failover would interrupt the same requests a second time.
      intervalStartNs = nowNs;
    }
  }

  /** Unlike readiness, this ignores the moment without a leader that each transfer causes. */
  private static boolean isHealthy(NodeStatus node) {
    return node.getJoined()
        && !node.getStopping()
        && node.getReplicasList().stream().allMatch(each -> each.getQuarantineReason().isEmpty());
  }

  /** A change of leader would cancel the replica's download of a snapshot. */
  private boolean isCatchingUp(ClusterMetadata metadata, int partition) {
    return metadata.getPartitions(partition).getReplicaIdsList().stream()
        .map(id -> view.findReplica(id, partition))
        .anyMatch(replica -> replica != null && !replica.getQuarantineReason().isEmpty());
  }

  private boolean isSteady(String id, long nowNs) {
    HealthyRun run = healthyRuns.get(id);
    return run != null && nowNs - run.sinceNs() >= MIN_HEALTHY_NS;
  }

  private boolean isStopping() {
    NodeStatus own = view.getStatus(nodeId);
    return own != null && own.getStopping();
  }

  private boolean canLead(String id, int group) {
    NodeStatus node = view.getStatus(id);
    ReplicaStatus follower = view.findReplica(id, group);
    ReplicaStatus own = view.findReplica(nodeId, group);
    return node != null
        && !node.getStopping()
        && follower != null
        && own != null
        && follower.getQuarantineReason().isEmpty()
        // Any successor is better than an election.
        && (!isImpaired(node, follower) || isStopping())
        && own.getAppliedIndex() - follower.getAppliedIndex() <= MAX_LAG_ENTRY_COUNT;
  }
}
