package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowMachineTest {
  @Test
  void leaderGoesToTheFastestReplica() {
    ModelCluster cluster = startCluster(3, 12);
    cluster.getNode("n0").speed = 0.6;
    cluster.getNode("n2").speed = 1.5;
    cluster.groups.forEach(group -> group.commandsPerSecond = 5800);
    cluster.runFor(60);

    assertThat(cluster.nodes.keySet()).map(cluster::countLedPartitions).containsExactly(3L, 4L, 5L);
    int transferCount = cluster.transferCount;
    cluster.runFor(20);
    assertThat(cluster.transferCount).isEqualTo(transferCount);
  }

  @Test
  void leaderStaysIfItsSuccessorWouldBeBusierStill() {
    ModelCluster cluster = startCluster(6, 12);
    cluster.getNode("n0").speed = 0.72;
    cluster.groups.forEach(group -> group.commandsPerSecond = 14_000);
    cluster.runFor(120);

    assertThat(cluster.getNode("n0").controller.getStatus().getLeaderPenalty()).isPositive();
    assertThat(cluster.transferCount).isZero();
  }

  @Test
  void penaltyOfASmallClusterEndsWhenItGrows() {
    ModelCluster cluster = startCluster(3, 24);
    cluster.getNode("n0").speed = 0.4;
    cluster.groups.forEach(group -> group.commandsPerSecond = 3000);
    cluster.runFor(60);
    assertThat(cluster.countLedPartitions("n0")).isLessThan(6);

    IntStream.range(0, 9).forEach(_ -> cluster.addNode());
    cluster.runFor(60);

    assertThat(cluster.nodes.keySet()).map(cluster::countLedPartitions).containsOnly(2L);
  }

  @Test
  void slowMachineKeepsItsPenaltyWhileARepairGivesItReplicas() {
    ModelCluster cluster = startCluster(6, 24);
    ModelNode slowNode = cluster.getNode("n0");
    slowNode.speed = 0.4;
    cluster.groups.forEach(group -> group.commandsPerSecond = 5000);
    cluster.runFor(60);
    int replicaCount = slowNode.replicas.size();
    assertThat(slowNode.controller.getStatus().getLeaderPenalty()).isPositive();

    cluster.getNode("n1").setFault(NodeFault.KILLED);

    assertThat(cluster.runUntil(60, () -> slowNode.controller.getStatus().getLeaderPenalty() == 0))
        .isFalse();
    assertThat(slowNode.replicas).hasSizeGreaterThan(replicaCount);
  }

  @Test
  void slowMachineThatCannotCarryOneLeaderGetsNoneAndIsRarelyTried() {
    ModelCluster cluster = startCluster(6, 24);
    cluster.getNode("n0").speed = 0.4;
    cluster.groups.forEach(group -> group.commandsPerSecond = 5000);
    cluster.getNode("n0").commitDelayMs = 200;

    assertThat(cluster.runUntil(60, () -> cluster.countLedPartitions("n0") == 0)).isTrue();
    cluster.transferCount = 0;
    cluster.runFor(1200);
    assertThat(cluster.transferCount).isLessThan(15);
  }

  @Test
  void onlyLeaderOfANodeWithoutAPenaltyStaysHoweverSlowlyItCommits() {
    ModelCluster cluster = startCluster(6, 6);
    cluster.groups.forEach(group -> group.commandsPerSecond = 5000);
    cluster.getNode("n0").commitDelayMs = 200;
    cluster.runFor(120);

    assertThat(cluster.transferCount).isZero();
  }

  private static ModelCluster startCluster(int nodeCount, int partitionCount) {
    var cluster = new ModelCluster(1, nodeCount, 0, partitionCount);
    cluster.runFor(60);
    cluster.transferCount = 0;
    return cluster;
  }
}
