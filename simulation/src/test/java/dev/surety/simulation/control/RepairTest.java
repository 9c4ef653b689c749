package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.Placement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RepairTest {
  private final ModelCluster cluster = new ModelCluster(1, 3, 0, 12);

  @Test
  void repairsAfterAReplacementDiesBeforeItsMoveEnds() {
    killAndWaitUntilDead("n2");
    cluster.onVoterAdded = node -> node.setFault(NodeFault.KILLED);
    cluster.addNode();
    cluster.runFor(10);
    assertThat(cluster.groups).anyMatch(group -> group.voterIds.contains("n3"));

    cluster.onVoterAdded = _ -> {};
    cluster.addNode();
    cluster.runFor(90);

    assertVoters("n0", "n1", "n4");
  }

  @ParameterizedTest
  @EnumSource(names = {"KILLED", "DISK_FULL"})
  void repairsAfterADestinationFailsBeforeItVotes(NodeFault fault) {
    killAndWaitUntilDead("n2");
    cluster.addNode();
    assertThat(cluster.runUntil(10, () -> countMoves() > 0)).isTrue();
    assertThat(countMoves()).isEqualTo(4);
    cluster.getNode("n3").setFault(fault);
    cluster.addNode();
    cluster.runFor(90);

    assertThat(countMoves()).isZero();
    assertThat(cluster.groups)
        .flatMap(group -> group.voterIds)
        .noneMatch(id -> cluster.getNode(id).fault.isSilent());
  }

  @Test
  void groupWithADeadVoterGivesUpNoRunningOne() {
    cluster.addNode();
    assertThat(cluster.runUntil(30, () -> countMoves() > 0)).isTrue();
    Placement moving =
        cluster.metadata.getPartitionsList().stream()
            .filter(Groups::isMoving)
            .findAny()
            .orElseThrow();
    String stayingId =
        moving.getReplicaIdsList().stream()
            .filter(moving.getTargetIdsList()::contains)
            .findAny()
            .orElseThrow();
    cluster.getNode("n3").setFault(NodeFault.FROZEN);
    cluster.getNode(stayingId).setFault(NodeFault.KILLED);
    cluster.runFor(3);
    cluster.getNode("n3").setFault(NodeFault.NONE);
    cluster.runFor(15);
    assertThat(cluster.groups).noneMatch(group -> group.voterIds.contains("n3"));

    cluster.runFor(60);

    assertVoters(
        cluster.nodes.keySet().stream().filter(id -> !id.equals(stayingId)).toArray(String[]::new));
  }

  @ParameterizedTest
  @EnumSource(names = {"FROZEN", "ISOLATED"})
  void longOutageOfAllNodesMakesNoneDead(NodeFault fault) {
    cluster.runFor(10);
    long version = cluster.metadata.getVersion();
    cluster.nodes.values().forEach(node -> node.setFault(fault));
    cluster.runFor(100);
    cluster.getNode("n0").setFault(NodeFault.NONE);
    cluster.getNode("n1").setFault(NodeFault.NONE);
    cluster.runFor(5);

    assertThat(cluster.metadata.getVersion()).isEqualTo(version);
  }

  @Test
  void growsFromThreeNodesToTwelve() {
    var growing = new ModelCluster(1, 3, 0, 48);
    IntStream.range(3, 12).forEach(_ -> growing.addNode());
    growing.runFor(200);

    for (ModelNode node : growing.nodes.values()) {
      assertThat(node.replicas.keySet()).filteredOn(group -> group >= 0).hasSize(12);
      assertThat(growing.countLedPartitions(node.id)).isBetween(3L, 5L);
    }
  }

  private void killAndWaitUntilDead(String id) {
    cluster.runFor(5);
    cluster.getNode(id).setFault(NodeFault.KILLED);
    cluster.runFor(ModelNode.REPLACE_AFTER.toSeconds() + 5.0);
  }

  private long countMoves() {
    return cluster.groups.stream()
        .filter(group -> Groups.isMoving(Groups.getPlacement(cluster.metadata, group.index)))
        .count();
  }

  private void assertVoters(String... expectedIds) {
    assertThat(countMoves()).isZero();
    assertThat(cluster.groups)
        .allSatisfy(group -> assertThat(group.voterIds).containsExactly(expectedIds));
  }
}
