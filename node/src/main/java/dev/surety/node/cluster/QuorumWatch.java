package dev.surety.node.cluster;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the partitions that have no quorum, as opposed to those that are electing a leader. One
 * thread updates it.
 */
public final class QuorumWatch {
  /** Nodes that start together connect within this time. */
  private static final Duration UNREACHABLE_GRACE = Duration.ofSeconds(2);

  /** Replicas that start together open and pass their disk check within this time. */
  private static final Duration NON_VOTING_GRACE = Duration.ofSeconds(5);

  private final ClusterView view;
  private final Map<Integer, Long> unreachableSinceNs = new HashMap<>();
  private final Map<Integer, Long> nonVotingSinceNs = new HashMap<>();

  public QuorumWatch(ClusterView view) {
    this.view = view;
  }

  /** Returns the reason for each partition that cannot elect a leader, and could not for a time. */
  public Map<Integer, String> findOutages(ClusterMetadata metadata, long nowNs) {
    Map<Integer, String> outages = new HashMap<>();
    for (int index = 0; index < metadata.getPartitionsCount(); index++) {
      int partition = index;
      Placement placement = metadata.getPartitions(partition);
      boolean hasLeader = view.getLeaderId(partition) != null;
      Predicate<String> mayVote = id -> mayVote(id, partition);
      boolean isReachable = hasLeader || hasQuorum(placement, id -> view.getStatus(id) != null);
      boolean canVote = hasLeader || hasQuorum(placement, mayVote);
      long unreachableNs = measureFailure(unreachableSinceNs, partition, isReachable, nowNs);
      long nonVotingNs = measureFailure(nonVotingSinceNs, partition, canVote, nowNs);
      if (unreachableNs >= UNREACHABLE_GRACE.toNanos()
          || nonVotingNs >= NON_VOTING_GRACE.toNanos()) {
        List<String> missingIds =
            placement.getReplicaIdsList().stream().filter(mayVote.negate()).toList();
        outages.put(
            partition,
            "Partition %d has no quorum: its replicas on %s are unreachable or may not vote yet"
                .formatted(partition, String.join(", ", missingIds)));
      }
    }
    return outages;
  }

  /** Returns for how long {@code isHealthy} has been false in every call. */
  private static long measureFailure(
      Map<Integer, Long> sinceNs, int partition, boolean isHealthy, long nowNs) {
    if (isHealthy) {
      sinceNs.remove(partition);
      return 0;
    }
    return nowNs - sinceNs.computeIfAbsent(partition, _ -> nowNs);
  }

  private boolean mayVote(String nodeId, int partition) {
    ReplicaStatus replica = view.findReplica(nodeId, partition);
    return replica != null && replica.getQuarantineReason().isEmpty();
  }

  /** The metadata does not say how far a move is, so a majority of either set may suffice. */
  private static boolean hasQuorum(Placement placement, Predicate<String> isAvailable) {
    return hasMajority(placement.getReplicaIdsList(), isAvailable)
        || hasMajority(placement.getTargetIdsList(), isAvailable);
  }

  private static boolean hasMajority(List<String> nodeIds, Predicate<String> isAvailable) {
    return nodeIds.stream().filter(isAvailable).count() > nodeIds.size() / 2;
  }
}
