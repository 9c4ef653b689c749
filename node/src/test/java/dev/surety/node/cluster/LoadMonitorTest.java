package dev.surety.node.cluster;

import static dev.surety.core.metadata.LeaderPenalty.INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.LeaderPolicy.Weight;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node "a" leads partitions 0 to 3, "b" 4 to 7, and "c" 8 to 11. */
class LoadMonitorTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");
  private static final long STEP_NS = INTERVAL_NS / 10;
  private static final Set<Integer> OWN_PARTITIONS = Set.of(0, 1, 2, 3);
  private static final ClusterMetadata METADATA =
      ClusterMetadata.newBuilder()
          .addAllPartitions(Collections.nCopies(12, Placement.getDefaultInstance()))
          .build();

  private final ClusterView view = new ClusterView("a", _ -> true);
  private final LoadMonitor monitor = new LoadMonitor("a", view);
  private final LeaderBalancer balancer = new LeaderBalancer("a", view, null, monitor);
  private final List<ReplicaStatus.Builder> leaders =
      IntStream.range(0, 12)
          .mapToObj(
              index -> ReplicaStatus.newBuilder().setPartition(index).setLeading(true).setTerm(1))
          .toList();
  private long nowNs = -100 * INTERVAL_NS;

  @Test
  void penalizesOnlyThisNodeAfterTwoSlowIntervals() {
    runIntervals(2, OWN_PARTITIONS);
    assertThat(monitor.getPenalty()).isZero();
    runIntervals(1, OWN_PARTITIONS);
    assertThat(monitor.getWeights().apply("a").penalty()).isEqualTo(2);
    assertThat(monitor.getWeights().apply("b")).isEqualTo(new Weight(0, 0.25));
  }

  @Test
  void penaltyDoesNotCountWhileAnotherNodeIgnoresIt() {
    runIntervals(3, OWN_PARTITIONS);
    view.recordStatus(NodeStatus.newBuilder().setNodeId("b").build());
    assertThat(monitor.getPenalty()).isPositive();
    assertThat(monitor.getWeights().apply("a").penalty()).isZero();
  }

  @Test
  void ignoresOneHotPartition() {
    runIntervals(5, Set.of(0));
    assertThat(monitor.getPenalty()).isZero();
  }

  @Test
  void ignoresTheCountersOfAnEarlierTerm() {
    for (int term = 1; term <= 5; term++) {
      for (int partition : OWN_PARTITIONS) {
        leaders.get(partition).setTerm(term);
      }
      runIntervals(1, OWN_PARTITIONS);
    }
    assertThat(monitor.getPenalty()).isZero();
  }

  @Test
  void removesThePenaltyOnceTheNodeIsFastAgain() {
    runIntervals(3, OWN_PARTITIONS);
    assertThat(monitor.getPenalty()).isPositive();
    runIntervals(40, Set.of());
    assertThat(monitor.getPenalty()).isZero();
  }

  private void runIntervals(int count, Set<Integer> slowPartitions) {
    for (long endNs = nowNs + count * INTERVAL_NS; nowNs < endNs; nowNs += STEP_NS) {
      for (ReplicaStatus.Builder leader : leaders) {
        boolean slow = slowPartitions.contains(leader.getPartition());
        leader
            .setBusyNs(leader.getBusyNs() + STEP_NS / (slow ? 2 : 4))
            .setCommitCount(leader.getCommitCount() + (slow ? 5 : 100))
            .setCommitNs(leader.getCommitNs() + STEP_NS);
      }
      NODE_IDS.forEach(this::recordStatus);
      balancer.balanceLeaders(METADATA, nowNs);
    }
  }

  private void recordStatus(String id) {
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setNodeId(id)
            .setLeaderPenalty(id.equals("a") ? monitor.getPenalty() : 0);
    leaders.stream().skip(4L * NODE_IDS.indexOf(id)).limit(4).forEach(status::addReplicas);
    view.recordStatus(status.build());
  }
}
