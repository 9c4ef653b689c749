package dev.surety.node.cluster;

import dev.surety.protocol.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides when a damaged replica is rebuilt. It still works, so it waits until it can copy from an
 * intact leader and costs the group no quorum. Several damaged replicas take turns by their node
 * ids.
 *
 * @param exchangeStatuses publishes this node's status, then updates {@code view} with those of its
 *     peers, and returns the peers that replied
 */
public record RebuildCheck(
    String nodeId, ClusterView view, Supplier<Set<String>> exchangeStatuses) {
  /**
   * The view may be old, so the replica first announces its rebuild and then asks again. Of two
   * replicas that do so at once, at least one sees the other's announcement.
   *
   * @param setAnnounced sets whether this replica's status reports a quarantine
   */
  boolean claimRebuild(int group, List<String> replicaIds, Consumer<Boolean> setAnnounced) {
    if (!mayRebuild(group, replicaIds)) {
      return false;
    }
    setAnnounced.accept(true);
    Set<String> currentIds = new HashSet<>(exchangeStatuses.get());
    currentIds.add(nodeId);
    boolean isClaimed = currentIds.containsAll(replicaIds) && mayRebuild(group, replicaIds);
    setAnnounced.accept(isClaimed);
    return isClaimed;
  }

  private boolean mayRebuild(int group, List<String> replicaIds) {
    ClusterView.Leader leader = view.getLeader(group);
    if (leader == null
        || leader.nodeId().equals(nodeId)
        || !leader.replica().getDamage().isEmpty()) {
      return false;
    }
    return replicaIds.stream()
        .filter(id -> !id.equals(nodeId))
        .allMatch(
            id -> {
              ReplicaStatus replica = view.findReplica(id, group);
              return replica != null
                  && replica.getQuarantineReason().isEmpty()
                  && (replica.getDamage().isEmpty() || id.compareTo(nodeId) > 0);
            });
  }
}
