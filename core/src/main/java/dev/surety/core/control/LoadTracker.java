package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the gossiped counters what each leader costs and how much this node can carry. Both
 * are whole numbers of ordinary partitions, so that noise moves no leader.
 */
final class LoadTracker {
  /** A partition with fewer commands a second is ordinary, however idle the others are. */
  private static final double MIN_ORDINARY_RATE = 1000;

  private static final double SMOOTHING_FACTOR = 0.25;

  /** A weight changes once the rate differs from it by half a partition and this share. */
  private static final double WEIGHT_TOLERANCE = 0.25;

  private final String nodeId;

  private final Map<Integer, Integer> weights = new HashMap<>();
  private final Map<Integer, Double> commandRates = new HashMap<>();
  private final Map<String, LeaderLoad> nodeLoads = new HashMap<>();
  private LeaderPenalty penaltyRule = new LeaderPenalty();
  private @Nullable ObservedStatus sample;
  private long sampleNs;
  private int penalty;

  LoadTracker(String nodeId) {
    this.nodeId = nodeId;
  }

  int getPenalty() {
    return penalty;
  }

  int getWeight(int group) {
    return group == Groups.METADATA ? 0 : weights.getOrDefault(group, 1);
  }

  /** Returns the share of the time that an ordinary leader took on the node, or 0 without one. */
  double getBusyShare(String id) {
    LeaderLoad load = nodeLoads.get(id);
    return load == null ? 0 : load.busyShare();
  }

  Map<Integer, Integer> getHotWeights() {
    return Map.copyOf(weights);
  }

  void sampleLoads(int partitionCount, ObservedStatus observed, long nowNs) {
    // Each partition's leader decides its weight, so that all controllers use the same.
    observed
        .leaderIds()
        .forEach(
            (group, leaderId) -> {
              if (!leaderId.equals(nodeId) && observed.isRunning(leaderId)) {
                setWeight(
                    group,
                    observed.getNode(leaderId).getControl().getPartitionWeightsOrDefault(group, 1));
              }
            });
    if (sample != null) {
      if (nowNs - sampleNs < LeaderPenalty.INTERVAL_NS) {
        return;
      }
      updateWeights(sample, observed, nowNs - sampleNs, partitionCount);
      updatePenalty(sample, observed, nowNs - sampleNs, partitionCount);
    }
    sample = observed;
    sampleNs = nowNs;
  }

  private void updateWeights(
      ObservedStatus before, ObservedStatus after, long intervalNs, int partitionCount) {
    double[] rates = new double[partitionCount];
    for (int partition = 0; partition < partitionCount; partition++) {
      ReplicaStatus start = before.findLeaderReplica(partition);
      ReplicaStatus end = after.findLeaderReplica(partition);
      rates[partition] = commandRates.getOrDefault(partition, 0.0);
      if (start != null && end != null && start.getTerm() == end.getTerm()) {
        double rate = (end.getCommandCount() - start.getCommandCount()) * 1e9 / intervalNs;
        rates[partition] += SMOOTHING_FACTOR * (rate - rates[partition]);
        commandRates.put(partition, rates[partition]);
      }
    }
    double ordinaryRate =
        Math.max(MIN_ORDINARY_RATE, Arrays.stream(rates).sorted().toArray()[partitionCount / 2]);
    for (int partition = 0; partition < partitionCount; partition++) {
      double weight = Math.clamp(rates[partition] / ordinaryRate, 1, partitionCount);
      double tolerance = 0.5 + WEIGHT_TOLERANCE * Math.min(weight, getWeight(partition));
      if (after.isLeader(nodeId, partition)
          && Math.abs(weight - getWeight(partition)) > tolerance) {
        setWeight(partition, (int) Math.round(weight));
      }
    }
  }

  private void updatePenalty(
      ObservedStatus before, ObservedStatus after, long intervalNs, int partitionCount) {
    Function<NodeStatus, LeaderLoad> measureLoad =
        node ->
            LeaderLoad.measureInterval(
                before.getNode(node.getNodeId()), node, intervalNs, this::getWeight);
    // A penalty that cost a small cluster's node one leader of eight could later cost it all.
    // A repair only adds replicas, and work, so the penalty stays.
    if (before.getNode(nodeId).getReplicasCount() > after.getNode(nodeId).getReplicasCount()) {
      penaltyRule = new LeaderPenalty();
    }
    nodeLoads.clear();
    after.nodes().forEach((id, node) -> nodeLoads.put(id, measureLoad.apply(node)));
    penalty =
        penaltyRule.recordInterval(
            measureLoad.apply(after.getNode(nodeId)),
            after.listOtherNodes(nodeId).stream().map(measureLoad).toList(),
            partitionCount);
  }

  private void setWeight(int partition, int weight) {
    weights.compute(partition, (unused, previous) -> weight > 1 ? weight : null);
  }
}
