package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.Zones;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes in three zones. */
class ZoneTest {
  private static final int PARTITION_COUNT = 24;

  private ModelCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void repairsALostZoneAndSpreadsAgainWhenItReturns(int replicaCount) {
    startCluster(replicaCount);
    assertSpreadEvenly(replicaCount);

    setZoneFault(NodeFault.KILLED);
    cluster.runFor(3);
    cluster.runUntil(90, createRepairCheck());

    assertThat(cluster.groups).allMatch(group -> countRunning(group) == Math.min(replicaCount, 4));
    assertThat(cluster.nodes.keySet()).map(cluster::countLedPartitions).containsOnly(0L, 6L);

    setZoneFault(NodeFault.NONE);
    cluster.runFor(150);

    assertSpreadEvenly(replicaCount);
  }

  @Test
  void repairFillsNoDisk() {
    startCluster(3);
    cluster.nodes.values().forEach(node -> node.diskCapacity = 16);

    setZoneFault(NodeFault.KILLED);

    assertThat(
            cluster.runUntil(
                90,
                () ->
                    cluster.nodes.values().stream()
                        .anyMatch(node -> node.replicas.size() >= node.diskCapacity)))
        .isFalse();
    assertThat(cluster.groups).filteredOn(group -> countRunning(group) == 3).hasSizeGreaterThan(4);
  }

  @Test
  void repairsALostZoneWithOneLargeCopyForEachNode() {
    startCluster(3);
    cluster.nodes.values().stream()
        .flatMap(node -> node.replicas.values().stream())
        .forEach(replica -> replica.setStoredBytes(200 << 20));
    cluster.nodes.values().forEach(node -> node.diskCapacity = Long.MAX_VALUE / 2);
    cluster.nodes.values().forEach(node -> node.initialReplayBytes = 12 << 20);

    setZoneFault(NodeFault.KILLED);

    assertThat(cluster.runUntil(90, () -> countMaxIncoming() > 1)).isFalse();
    assertThat(cluster.groups).allMatch(group -> countRunning(group) == 3);
    assertThat(cluster.metadata.getPartitionsList())
        .flatMap(Placement::getReplicaIdsList)
        .as("replicas after repairs that wait for no replay")
        .noneMatch(id -> cluster.getNode(id).fault.isSilent());
  }

  @Test
  void movesNoFurtherReplicaToANewNodeWhileItReplaysEntries() {
    startCluster(3);
    cluster.addNode();
    ModelNode node = cluster.getNode("n6");
    node.initialReplayBytes = 12 << 20;
    cluster.runFor(60);
    assertThat(node.replicas).hasSize(1);

    node.initialReplayBytes = 0;
    node.replicas.values().forEach(ReplicaStatus.Builder::clearReplayBytes);
    cluster.runFor(60);
    assertThat(node.replicas).hasSizeGreaterThanOrEqualTo(8);
  }

  @Test
  void changesToFiveReplicasAndBack() {
    startCluster(3);

    assertThat(cluster.setReplicaCount(5)).isTrue();
    assertThat(cluster.runUntil(150, () -> countMaxIncoming() > 1)).isFalse();
    assertSpreadEvenly(5);

    assertThat(cluster.setReplicaCount(3)).isTrue();
    cluster.runFor(90);
    assertSpreadEvenly(3);
  }

  @Test
  void groupBesideAStoppedVoterGetsNoFourth() {
    startCluster(3);
    cluster.getNode("n2").setFault(NodeFault.KILLED);
    cluster.runFor(2);

    assertThat(cluster.setReplicaCount(5)).isTrue();
    cluster.runFor(15);

    assertThat(cluster.groups)
        .anyMatch(group -> group.voterIds.size() > 3)
        .noneMatch(group -> group.voterIds.contains("n2") && group.voterIds.size() > 3);
  }

  @Test
  void fiveReplicasKeepTheirLeadersWithoutAnyTwoNodes() {
    startCluster(5);
    for (ModelNode first : cluster.nodes.values()) {
      for (ModelNode second : cluster.nodes.headMap(first.id).values()) {
        List.of(first, second).forEach(node -> node.setFault(NodeFault.KILLED));
        cluster.runFor(4);
        assertThat(cluster.groups).allMatch(group -> group.leaderId != null);
        List.of(first, second).forEach(node -> node.setFault(NodeFault.NONE));
        cluster.runFor(3);
      }
    }
  }

  private void startCluster(int replicaCount) {
    cluster = new ModelCluster(1, 6, 3, PARTITION_COUNT, replicaCount);
    cluster.runFor(40);
  }

  private void setZoneFault(NodeFault fault) {
    cluster.listZoneNodes("z2").forEach(node -> node.setFault(fault));
  }

  /** Never holds. Asserts that no group loses a running voter, and that the repair is paced. */
  private BooleanSupplier createRepairCheck() {
    Map<Integer, Long> runningCounts = new HashMap<>();
    return () -> {
      for (ModelGroup group : cluster.groups) {
        assertThat(countRunning(group))
            .isGreaterThanOrEqualTo(runningCounts.getOrDefault(group.index, 0L));
        runningCounts.put(group.index, countRunning(group));
      }
      assertThat(countMaxIncoming()).isLessThanOrEqualTo(4);
      return false;
    };
  }

  private long countRunning(ModelGroup group) {
    return group.voterIds.stream().filter(id -> !cluster.getNode(id).fault.isSilent()).count();
  }

  private long countMaxIncoming() {
    List<Placement> placements = cluster.metadata.getPartitionsList();
    return cluster.nodes.keySet().stream()
        .mapToLong(
            id ->
                placements.stream()
                    .filter(
                        each -> Groups.includes(each, id) && !each.getReplicaIdsList().contains(id))
                    .count())
        .max()
        .orElseThrow();
  }

  private void assertSpreadEvenly(int replicaCount) {
    var zones = new Zones(cluster.metadata.getMembersList());
    for (ModelGroup group : cluster.groups) {
      assertThat(group.voterIds).hasSize(replicaCount);
      assertThat(zones.findMajorityZone(List.copyOf(group.voterIds))).isEmpty();
    }
    for (ModelNode node : cluster.nodes.values()) {
      assertThat(node.replicas.keySet())
          .filteredOn(group -> group >= 0)
          .hasSize(replicaCount * PARTITION_COUNT / 6);
      assertThat(cluster.countLedPartitions(node.id)).isEqualTo(PARTITION_COUNT / 6);
    }
  }
}
