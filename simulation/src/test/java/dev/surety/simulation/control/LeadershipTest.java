package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.Groups;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipTest {
  private ModelCluster cluster;

  @ParameterizedTest
  @CsvSource({
    "STUTTERING,round trip",
    "STARVED,stall 300 ms",
    "SLOW_SYNC,sync 200 ms",
    "PROVIDER_UNREACHABLE,provider 'payments'",
    "CLOCK_OUTLIER,clock",
    "DISK_FULL,disk"
  })
  void unhealthyMetadataLeaderLosesEveryRole(NodeFault fault, String expectedReason) {
    for (int nodeCount : List.of(3, 6)) {
      startCluster(nodeCount);
      String id = cluster.getGroup(Groups.METADATA).leaderId;
      cluster.getNode(id).setFault(fault);
      cluster.runFor(2.5);

      assertThat(cluster.groups)
          .extracting(group -> group.leaderId)
          .doesNotContain(id)
          .doesNotContainNull();
      Map<String, String> reasons =
          cluster.getNode(id.equals("n0") ? "n1" : "n0").controller.getUnhealthyReasons();
      assertThat(reasons).containsOnlyKeys(id);
      assertThat(reasons.get(id)).contains(expectedReason);

      cluster.getNode(id).setFault(NodeFault.NONE);
      cluster.runFor(40);
      assertThat(cluster.countLedPartitions(id)).isBetween(3L, 5L);
    }
  }

  @Test
  void stutteringNodeAloneLosesItsLeadersAndOnlyOnce() {
    startCluster(3);
    cluster.getNode("n0").setFault(NodeFault.STUTTERING);
    cluster.runFor(300);

    assertThat(listLeaderCounts()).containsExactly(0L, 6L, 6L);
    assertThat(cluster.transferCount).isLessThanOrEqualTo(5);
  }

  @Test
  void groupsKeepTheirLeadersIfEveryNodeIsUnhealthy() {
    startCluster(3);
    cluster.nodes.values().forEach(node -> node.setFault(NodeFault.DISK_FULL));
    cluster.runFor(1); // Each node learns of its own fault before those of the others.
    cluster.transferCount = 0;
    cluster.runFor(60);

    assertThat(cluster.transferCount).isZero();
  }

  @Test
  void shortStallsMoveNoLeader() {
    startCluster(3);
    repeatFault(NodeFault.STARVED, 0.6, 10, 20);

    assertThat(cluster.transferCount).isZero();
  }

  @Test
  void flappingNodeWaitsLongerEachTime() {
    startCluster(3);
    repeatFault(NodeFault.SLOW_SYNC, 5, 25, 20);

    assertThat(cluster.transferCount).isLessThan(40);
  }

  @Test
  void nodeThatCannotReachAProviderIsTriedWithOneLeaderAndEverLessOften() {
    startCluster(3);
    cluster.getNode("n0").setFault(NodeFault.PROVIDER_UNREACHABLE);
    cluster.runFor(3);

    assertThat(cluster.runUntil(3600, () -> cluster.countLedPartitions("n0") > 1)).isFalse();
    assertThat(cluster.transferCount).isBetween(10, 35);
  }

  @Test
  void returningNodeGetsOneLeaderAtATimeWhileItKeepsUp() {
    startCluster(3);
    setLoad(2000);
    ModelNode node = cluster.getNode("n0");
    node.setFault(NodeFault.KILLED);
    cluster.runFor(10);
    node.setFault(NodeFault.NONE);
    node.speed = 0.04;
    cluster.runFor(4.5);
    assertThat(cluster.countLedPartitions("n0")).isZero();
    cluster.runFor(30);
    assertThat(cluster.countLedPartitions("n0")).isOne();

    node.speed = 1;
    for (long count = 2; count <= 4; count++) {
      long expectedCount = count;
      assertThat(cluster.runUntil(5, () -> cluster.countLedPartitions("n0") >= expectedCount))
          .isTrue();
      cluster.runFor(0.9);
      assertThat(cluster.countLedPartitions("n0")).isEqualTo(expectedCount);
    }
  }

  @Test
  void slowerMachineGetsFewerLeadersOnlyAtSaturation() {
    startCluster(6);
    cluster.getNode("n0").speed = 0.4;
    setLoad(1000);
    cluster.runFor(120);
    assertThat(cluster.transferCount).isZero();

    setLoad(6000);
    cluster.runFor(60);
    cluster.transferCount = 0;
    cluster.runFor(600);

    assertThat(cluster.countLedPartitions("n0")).isEqualTo(2);
    assertThat(cluster.transferCount).isZero();
  }

  @Test
  void machineWithSaturatedThreadsGivesLeadersToNodesThatHaveTwiceAsMany() {
    startCluster(6);
    cluster.getNode("n0").speed = 0.5;
    cluster.getNode("n0").threadShare = 0.35;
    setLoad(7000);
    cluster.runFor(120);

    assertThat(cluster.countLedPartitions("n0")).isOne();
  }

  @Test
  void leaderOfAHotPartitionGetsFewerOthers() {
    startCluster(3);
    setLoad(2000);
    cluster.getGroup(0).commandsPerSecond = 8000;
    cluster.runFor(120);
    assertThat(cluster.countLedPartitions(cluster.getGroup(0).leaderId)).isLessThanOrEqualTo(3);

    setLoad(2000);
    cluster.runFor(120);
    assertThat(listLeaderCounts()).containsOnly(4L);
  }

  @Test
  void hourOnABusyOrSkewedClusterMovesNoLeader() {
    for (double hotRatio : List.of(1.0, 1.5, 2.5)) {
      startCluster(3);
      cluster.roundTripMs = hotRatio == 1.5 ? 300 : 1;
      for (int seconds = -600; seconds < 3600; seconds += 10) {
        if (seconds == 0) {
          cluster.transferCount = 0;
        }
        cluster.groups.forEach(
            group ->
                group.commandsPerSecond =
                    (group.index == 0 ? hotRatio : 1) * cluster.random.nextDouble(7500, 9500));
        cluster.runFor(10);
      }
      assertThat(cluster.transferCount).as("hotRatio %s", hotRatio).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12})
  void balancesLeadersFromAnyStartAndThenStops(int nodeCount) {
    int partitionCount = 4 * nodeCount;
    for (int seed = 0; seed < 200; seed++) {
      cluster = new ModelCluster(seed, nodeCount, 0, partitionCount);
      cluster.runFor(50);
      int transferCount = cluster.transferCount;
      assertThat(listLeaderCounts()).as("seed %d", seed).containsOnly(4L);

      assertThat(transferCount).as("seed %d", seed).isLessThan(3 * partitionCount);
      cluster.runFor(5);
      assertThat(cluster.transferCount).as("seed %d", seed).isEqualTo(transferCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersEndWithAnyPenalties(boolean hasRandomLoads) {
    startCluster(12);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      cluster.nodes.values().forEach(node -> node.fixedPenalty = random.nextInt(5));
      if (hasRandomLoads) {
        cluster.nodes.values().forEach(node -> node.speed = random.nextDouble(0.2, 1));
        cluster.groups.forEach(group -> group.commandsPerSecond = random.nextDouble(3000));
      }
      cluster.transferCount = 0;
      runUntilTransfersEnd(96);

      assertThat(cluster.transferCount).as("round %d", round).isLessThan(96);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesOneLeaderForEachStepOfAPenaltyAndBack(boolean hasLoad) {
    startCluster(12);
    if (hasLoad) {
      setLoad(2000);
      cluster.getNode("n0").speed = 0.5;
    }
    cluster.groups.stream()
        .skip(1)
        .forEach(
            group ->
                group.startElection(
                    cluster.metadata.getPartitions(group.index).getReplicaIds(0), cluster.nowMs));
    runUntilTransfersEnd(1);
    for (int penalty = 2; penalty <= 4; penalty++) {
      cluster.getNode("n0").fixedPenalty = penalty;
      runUntilTransfersEnd(100);
      assertThat(cluster.transferCount).isEqualTo(penalty - 1);
      assertThat(cluster.countLedPartitions("n0")).isEqualTo(5 - penalty);
    }
    cluster.getNode("n0").fixedPenalty = 0;
    runUntilTransfersEnd(100);
    assertThat(cluster.transferCount).isEqualTo(6);
    assertThat(listLeaderCounts()).containsOnly(4L);
  }

  /** Returns after 5 s without a transfer, or at {@code maxTransferCount}. */
  private void runUntilTransfersEnd(int maxTransferCount) {
    int previousCount;
    do {
      previousCount = cluster.transferCount;
      cluster.runFor(5);
    } while (cluster.transferCount > previousCount && cluster.transferCount < maxTransferCount);
  }

  /** Returns once the leaders are balanced. */
  private void startCluster(int nodeCount) {
    cluster = new ModelCluster(1, nodeCount, 0, 4 * nodeCount);
    cluster.runFor(60);
    cluster.transferCount = 0;
  }

  private void repeatFault(NodeFault fault, double seconds, double healthySeconds, int count) {
    for (int index = 0; index < count; index++) {
      cluster.getNode("n0").setFault(fault);
      cluster.runFor(seconds);
      cluster.getNode("n0").setFault(NodeFault.NONE);
      cluster.runFor(healthySeconds);
    }
  }

  private void setLoad(double commandsPerSecond) {
    cluster.groups.forEach(group -> group.commandsPerSecond = commandsPerSecond);
  }

  private List<Long> listLeaderCounts() {
    return cluster.nodes.keySet().stream().map(cluster::countLedPartitions).toList();
  }
}
