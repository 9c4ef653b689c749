package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QuorumWatchTest {
  private final Set<String> reachableIds = new HashSet<>();
  private final ClusterView view = new ClusterView("a", reachableIds::contains);
  private final QuorumWatch watch = new QuorumWatch(view);
  private final Placement.Builder placement =
      Placement.newBuilder().addAllReplicaIds(List.of("a", "b", "c"));

  @Test
  void reportsNoOutageHoweverLongAMajorityElects() {
    addVoters("a", "b");

    assertThat(findOutages(0)).isEmpty();
    assertThat(findOutages(60_000)).isEmpty();
  }

  @Test
  void reportsAnUnreachableMajorityFromTwoSecondsUntilOneReturns() {
    addVoters("a");

    assertThat(findOutages(0)).isEmpty();
    assertThat(findOutages(1999)).isEmpty();
    assertThat(findOutages(2000).get(0)).contains("b, c");
    addVoters("b");
    assertThat(findOutages(2001)).isEmpty();
    reachableIds.remove("b");
    assertThat(findOutages(4000)).isEmpty();
  }

  @Test
  void reportsAMajorityThatMayNotVoteAfterFiveSeconds() {
    addVoters("a");
    addReplica("b", ReplicaStatus.newBuilder().setQuarantineReason("its disk is empty"));

    assertThat(findOutages(0)).isEmpty();
    assertThat(findOutages(4999)).isEmpty();
    assertThat(findOutages(5000)).containsOnlyKeys(0);
  }

  @Test
  void reportsNoOutageOfAPartitionWithALeader() {
    addReplica("a", ReplicaStatus.newBuilder().setLeading(true));

    assertThat(findOutages(0)).isEmpty();
    assertThat(findOutages(60_000)).isEmpty();
  }

  @Test
  void reportsNoOutageWhileMostTargetsOfAMoveMayVote() {
    placement.addAllTargetIds(List.of("a", "b", "d"));
    addVoters("a", "d");

    assertThat(findOutages(0)).isEmpty();
    assertThat(findOutages(60_000)).isEmpty();
  }

  private void addVoters(String... ids) {
    List.of(ids).forEach(id -> addReplica(id, ReplicaStatus.newBuilder()));
  }

  private void addReplica(String id, ReplicaStatus.Builder replica) {
    reachableIds.add(id);
    view.recordStatus(NodeStatus.newBuilder().setNodeId(id).addReplicas(replica).build());
  }

  private Map<Integer, String> findOutages(long nowMs) {
    return watch.findOutages(
        ClusterMetadata.newBuilder().addPartitions(placement).build(),
        TimeUnit.MILLISECONDS.toNanos(nowMs));
  }
}
