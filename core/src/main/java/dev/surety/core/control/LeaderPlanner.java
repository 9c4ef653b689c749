package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Plans the changes of leader for the whole cluster, and returns those that this node starts.
 *
 * <p>A node's load is its penalty plus the weights of the partitions that it leads. Each transfer
 * for balance lowers the sum of the squared loads, or keeps it and passes a surplus leader one step
 * along a shortest path to a node that lacks one. Once neither is possible, a transfer that keeps
 * the sum may reach the placement's first node. So transfers end while weights and penalties are
 * constant.
 */
final class LeaderPlanner {
  /** An unhealthy leader has one run of its controller to hand over, which loses no proposal. */
  private static final long HAND_OVER_NS = ClusterController.INTERVAL.toNanos();

  private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The status of a follower is up to one gossip interval older than the leader's own. */
  static final long MAX_LAG_ENTRY_COUNT = 500;

  /** A node whose leaders each take less of the time is no bottleneck. */
  private static final double MIN_BOTTLENECK_SHARE = 0.1;

  /**
   * A new leader serves nothing until its replay ends, at 2 MB/s in a JVM that has just started.
   */
  static final long MAX_REPLAY_BYTES = 256 << 10;

  /** Covers the noise of the busy shares. */
  private static final double MIN_RELIEF_RATIO = 1.1;

  /**
   * @param isPreferred the target is the placement's first node, whose event loops expect the
   *     leader
   */
  private record Transfer(
      int partition, String sourceId, String targetId, int gain, boolean isPreferred) {}

  private final String nodeId;
  private final HealthTracker health;
  private final LoadTracker loads;
  private final CommitWindows commits = new CommitWindows();
  private final Map<Integer, Long> nextAttemptsNs = new HashMap<>();

  private boolean isHandOverPending;

  LeaderPlanner(String nodeId, HealthTracker health, LoadTracker loads) {
    this.nodeId = nodeId;
    this.health = health;
    this.loads = loads;
  }

  List<ControlAction> planLeaders(ClusterMetadata metadata, ObservedStatus observed, long nowNs) {
    commits.recordStatus(metadata, observed, nowNs);
    var plan = new Plan(metadata, observed, nowNs);
    Groups.listGroups(metadata).forEach(plan::replaceIneligibleLeader);
    plan.balanceLeaders();
    isHandOverPending =
        plan.hasSuccessor || Groups.listGroups(metadata).stream().anyMatch(plan::needsOwnVote);
    return plan.actions;
  }

  boolean isHandOverPending() {
    return isHandOverPending;
  }

  private final class Plan {
    final List<ControlAction> actions = new ArrayList<>();
    boolean hasSuccessor;

    private final ClusterMetadata metadata;
    private final ObservedStatus observed;
    private final long nowNs;
    private final Map<String, Integer> nodeLoads = new HashMap<>();

    /** The nodes that give or get a leader in this plan. */
    private final Set<String> involvedIds = new HashSet<>();

    Plan(ClusterMetadata metadata, ObservedStatus observed, long nowNs) {
      this.metadata = metadata;
      this.observed = observed;
      this.nowNs = nowNs;
      observed
          .nodes()
          .forEach((id, node) -> nodeLoads.put(id, node.getControl().getLeaderPenalty()));
      observed
          .leaderIds()
          .forEach((group, id) -> nodeLoads.merge(id, loads.getWeight(group), Integer::sum));
    }

    void replaceIneligibleLeader(int group) {
      String leaderId = observed.leaderIds().get(group);
      List<String> finalIds = Groups.getFinalIds(Groups.getPlacement(metadata, group));
      if (leaderId == null || (isFit(leaderId, group) && finalIds.contains(leaderId))) {
        return;
      }
      // For a leader that is about to stop, any successor is better than an election.
      boolean isStopping = observed.getNode(leaderId).getStopping();
      String successorId =
          finalIds.stream()
              .filter(id -> canLead(id, group) && (isStopping || isFit(id, group)))
              .min(
                  Comparator.<String, Boolean>comparing(id -> !isFit(id, group))
                      .thenComparing(id -> !acceptsLeader(id))
                      .thenComparingInt(this::getLoad))
              .orElse(null);
      if (successorId == null) {
        return;
      }
      nodeLoads.merge(successorId, loads.getWeight(group), Integer::sum);
      involvedIds.addAll(List.of(leaderId, successorId));
      if (leaderId.equals(nodeId)) {
        hasSuccessor = true;
        addAttempt(group, new ControlAction.TransferLeadership(group, successorId));
      } else if (successorId.equals(nodeId)
          && health.getUnhealthyDurationNs(leaderId, nowNs) >= HAND_OVER_NS
          && Objects.requireNonNull(observed.findReplica(nodeId, group))
              .getLeaderId()
              .equals(leaderId)) {
        addAttempt(group, new ControlAction.TakeLeadership(group));
      }
    }

    boolean needsOwnVote(int group) {
      return !observed.leaderIds().containsKey(group)
          && observed.canVote(nodeId, group)
          && Groups.getPlacement(metadata, group).getReplicaIdsList().stream()
              .anyMatch(id -> observed.isRunning(id) && observed.canVote(id, group));
    }

    /** Takes the best transfers that share no node, so that no node gets two leaders at once. */
    void balanceLeaders() {
      int loadSpread =
          nodeLoads.isEmpty()
              ? 0
              : Collections.max(nodeLoads.values()) - Collections.min(nodeLoads.values());
      List<Transfer> possible = new ArrayList<>();
      for (int partition = 0; partition < metadata.getPartitionsCount(); partition++) {
        // Only a path needs transfers between equal loads, and its ends differ by two.
        listTransfers(partition, loadSpread >= 2 ? -1 : 0, possible);
      }
      List<Transfer> transfers = findPathSteps(possible);
      possible.stream().filter(transfer -> transfer.gain() > 0).forEach(transfers::add);
      if (transfers.isEmpty()) {
        possible.stream().filter(it -> it.gain() == 0 && it.isPreferred()).forEach(transfers::add);
      }
      transfers.removeIf(it -> !commits.allowsTransfer(it.sourceId(), it.targetId()));
      transfers.sort(
          Comparator.comparingInt(Transfer::gain)
              .thenComparing(it -> it.isPreferred() && getPenalty(it.sourceId()) == 0)
              .reversed()
              .thenComparingDouble(it -> loads.getBusyShare(it.targetId())));
      for (Transfer transfer : transfers) {
        List<String> ids = List.of(transfer.sourceId(), transfer.targetId());
        if (Collections.disjoint(involvedIds, ids)) {
          involvedIds.addAll(ids);
          if (transfer.sourceId().equals(nodeId)) {
            ids.forEach(commits::restartWindow);
            actions.add(
                new ControlAction.TransferLeadership(transfer.partition(), transfer.targetId()));
          }
        }
      }
    }

    /**
     * Returns the transfers without a gain that bring a surplus leader closer to one with a gain.
     * Without them, neighbors could differ by one leader each, and the ends of a chain by many.
     */
    private List<Transfer> findPathSteps(List<Transfer> transfers) {
      List<Transfer> ordinary =
          transfers.stream().filter(it -> loads.getWeight(it.partition()) == 1).toList();
      List<Transfer> steps = new ArrayList<>();
      for (int load : new TreeSet<>(nodeLoads.values())) {
        // A breadth-first search backwards, from the nodes below load through those at it.
        Set<String> reachedIds = new HashSet<>();
        Set<String> frontierIds = new HashSet<>();
        nodeLoads.keySet().stream().filter(id -> getLoad(id) < load).forEach(frontierIds::add);
        Set<String> servedIds = new HashSet<>();
        while (!frontierIds.isEmpty()) {
          reachedIds.addAll(frontierIds);
          Set<String> targetIds = Set.copyOf(frontierIds);
          frontierIds.clear();
          for (Transfer transfer : ordinary) {
            String sourceId = transfer.sourceId();
            if (!targetIds.contains(transfer.targetId()) || reachedIds.contains(sourceId)) {
              continue;
            }
            if (getLoad(sourceId) == load) {
              frontierIds.add(sourceId);
            } else if (getLoad(sourceId) == load + 1
                && servedIds.add(sourceId)
                && transfer.gain() == 0) {
              steps.add(transfer);
            }
          }
        }
      }
      return steps;
    }

    private void listTransfers(int partition, int minGain, List<Transfer> transfers) {
      Placement placement = metadata.getPartitions(partition);
      String leaderId = observed.leaderIds().get(partition);
      if (leaderId == null || Groups.isMoving(placement)) {
        return;
      }
      int weight = loads.getWeight(partition);
      for (String id : placement.getReplicaIdsList()) {
        int gain = weight * (getLoad(leaderId) - getLoad(id) - weight);
        if (gain >= minGain
            && !id.equals(leaderId)
            && !shiftsBottleneck(leaderId, id, weight)
            && acceptsLeader(id)
            && canLead(id, partition)
            && isFit(id, partition)
            && !isCatchingUp(id, partition)) {
          transfers.add(
              new Transfer(partition, leaderId, id, gain, id.equals(placement.getReplicaIds(0))));
        }
      }
    }

    /**
     * Whether only a penalty calls for the transfer, and each of the target's leaders would then be
     * about as busy as the source's. Sums would hide that one thread limits each leader.
     */
    private boolean shiftsBottleneck(String sourceId, String targetId, int weight) {
      int sourceCount = getLoad(sourceId) - getPenalty(sourceId);
      int targetCount = getLoad(targetId) - getPenalty(targetId) + weight;
      return getPenalty(sourceId) > 0
          && targetCount > sourceCount
          && !LeaderLoad.isStalled(
              commits.getMeanCommitMs(sourceId) * 1e6, commits.getMeanCommitMs(targetId) * 1e6)
          && loads.getBusyShare(targetId) >= MIN_BOTTLENECK_SHARE
          && MIN_RELIEF_RATIO * loads.getBusyShare(targetId) * targetCount
              > loads.getBusyShare(sourceId) * (targetCount - weight);
    }

    private int getPenalty(String id) {
      return observed.getNode(id).getControl().getLeaderPenalty();
    }

    private void addAttempt(int group, ControlAction action) {
      if (nowNs >= nextAttemptsNs.getOrDefault(group, nowNs)) {
        nextAttemptsNs.put(group, nowNs + RETRY_NS);
        actions.add(action);
      }
    }

    private int getLoad(String id) {
      return nodeLoads.getOrDefault(id, 0);
    }

    /** Whether the node should keep the group if it leads it. */
    private boolean isFit(String id, int group) {
      ReplicaStatus replica = observed.findReplica(id, group);
      return !health.isUnhealthy(id)
          && !observed.getNode(id).getStopping()
          && (replica == null || replica.getDamage().isEmpty());
    }

    private boolean acceptsLeader(String id) {
      boolean awaitsCall =
          observed.getNode(id).getControl().getProviderUnverified()
              && observed.getNode(id).getReplicasList().stream()
                  .anyMatch(ReplicaStatus::getLeading);
      boolean isReplaying =
          observed.getNode(id).getReplicasList().stream()
              .anyMatch(replica -> replica.getReplayBytes() > MAX_REPLAY_BYTES);
      return health.isSteady(id, nowNs) && !awaitsCall && !isReplaying;
    }

    private boolean canLead(String id, int group) {
      ReplicaStatus leader = observed.findLeaderReplica(group);
      ReplicaStatus follower = observed.findReplica(id, group);
      return leader != null
          && follower != null
          && observed.isRunning(id)
          && observed.canVote(id, group)
          && leader.getVoterIdsList().contains(id)
          && leader.getAppliedIndex() - follower.getAppliedIndex() <= MAX_LAG_ENTRY_COUNT;
    }

    /** A change of leader would cancel a download, or add to the work of a node that has one. */
    private boolean isCatchingUp(String targetId, int partition) {
      return Stream.concat(
              observed.getNode(targetId).getReplicasList().stream(),
              metadata.getPartitions(partition).getReplicaIdsList().stream()
                  .map(id -> observed.findReplica(id, partition)))
          .anyMatch(replica -> replica != null && !replica.getQuarantineReason().isEmpty());
    }
  }
}
