package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.LeaderPolicy.Transfer;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaderBalancerTest {
  private static final List<String> NODE_IDS = List.of("c", "b", "a");
  private static final Placement PLACEMENT =
      Placement.newBuilder().addAllReplicaIds(NODE_IDS).build();
  private static final ClusterMetadata METADATA =
      ClusterMetadata.newBuilder().addAllPartitions(Collections.nCopies(6, PLACEMENT)).build();

  private final Set<String> reachableIds = new HashSet<>(NODE_IDS);
  private final ClusterView view = new ClusterView("a", reachableIds::contains);
  private final LeaderBalancer balancer =
      new LeaderBalancer("a", view, null, new LoadMonitor("a", view));

  @Test
  void waitsASecondAfterAFailoverAndAfterATransfer() {
    recordLeaders("a", Set.of(0, 1));
    recordLeaders("b", Set.of(2, 3));
    recordLeaders("c", Set.of(4, 5));
    assertThat(pollSuccessor(0)).isEmpty();
    assertThat(pollSuccessor(9_900)).isEmpty();

    reachableIds.remove("c");
    recordLeaders("a", Set.of(0, 1, 4, 5));

    assertThat(pollSuccessor(10_000)).isEmpty();
    assertThat(pollSuccessor(10_999)).isEmpty();
    assertThat(pollSuccessor(11_000)).contains("b");
    assertThat(pollSuccessor(11_999)).isEmpty();
    assertThat(pollSuccessor(12_000)).contains("b");
  }

  @Test
  void doesNotWaitForAFlappingNode() {
    recordLeaders("a", Set.of(0, 1, 4, 5));
    recordLeaders("b", Set.of(2, 3));
    recordLeaders("c", Set.of());
    for (int nowMs = 0; nowMs < 5_000; nowMs += 500) {
      reachableIds.add("c");
      assertThat(pollSuccessor(nowMs)).isEmpty();
      reachableIds.remove("c");
      assertThat(pollSuccessor(nowMs + 250)).isEmpty();
    }

    assertThat(pollSuccessor(5_000)).contains("b");
  }

  private Optional<String> pollSuccessor(long nowMs) {
    return balancer
        .pollTransfer(METADATA, TimeUnit.MILLISECONDS.toNanos(nowMs))
        .map(Transfer::nodeId);
  }

  private void recordLeaders(String nodeId, Set<Integer> partitions) {
    NodeStatus.Builder status = NodeStatus.newBuilder().setNodeId(nodeId).setJoined(true);
    for (int partition = 0; partition < METADATA.getPartitionsCount(); partition++) {
      status
          .addReplicasBuilder()
          .setPartition(partition)
          .setLeading(partitions.contains(partition));
    }
    view.recordStatus(status.build());
  }
}
