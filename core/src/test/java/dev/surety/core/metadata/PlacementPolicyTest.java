package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.FinishMove;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StartMove;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {
  private final Map<String, LeaderPolicy.Weight> weights = new HashMap<>();
  private final Set<String> unreachableIds = new HashSet<>();
  private MetadataFixture group;

  @ParameterizedTest
  @CsvSource({"1,0,12", "2,0,12", "3,0,12", "4,0,16", "5,0,20", "6,3,24", "12,0,48", "12,3,48"})
  void placesANewClusterEvenlyAndAcrossZones(int nodeCount, int zoneCount, int partitionCount) {
    group = new MetadataFixture(nodeCount, zoneCount, partitionCount);
    int replicaCount = Math.min(3, nodeCount);

    for (Placement placement : group.state.getPartitionsList()) {
      assertThat(placement.getReplicaIdsList()).hasSize(replicaCount).doesNotHaveDuplicates();
      assertThat(countZones(placement)).isEqualTo(Math.max(1, zoneCount));
    }
    assertThat(listIds().stream().map(this::countReplicas))
        .containsOnly((long) partitionCount * replicaCount / nodeCount);
    assertThat(planMove()).isEmpty();
  }

  @Test
  void givesANewNodeItsShareWithTheFewestMoves() {
    group = new MetadataFixture(3, 0, 12);
    addMember("n3", "");
    assertThat(runMoves()).isEqualTo(9);
    assertThat(listIds().stream().map(this::countReplicas)).containsOnly(9L);
  }

  @Test
  void growsFromOneReplicaToThree() {
    group = new MetadataFixture(1, 0, 4);
    addMember("n1", "");
    addMember("n2", "");
    runMoves();
    assertThat(listIds().stream().map(this::countReplicas)).containsOnly(4L);
    assertThat(group.state.getMetadataGroup().getReplicaIdsList()).hasSize(3);
  }

  @Test
  void emptiesADrainingNodeSoThatItCanBeRemoved() {
    group = new MetadataFixture(6, 3, 24);
    group.setMemberState("n0", MemberState.MEMBER_STATE_DRAINING);
    runMoves();
    group.applyCommand(command -> command.setRemoveMemberId("n0"));
    assertThat(group.state.getPartitionsList().stream().map(this::countZones)).containsOnly(3L);
  }

  @Test
  void replacesAnUnreachableNodeOnlyOnceItIsDead() {
    group = new MetadataFixture(4, 0, 16);
    unreachableIds.add("n1");
    assertThat(planMove()).isEmpty();

    group.setMemberState("n1", MemberState.MEMBER_STATE_DEAD);
    runMoves();
    assertThat(listIds().stream().map(this::countReplicas)).containsExactly(16L, 0L, 16L, 16L);
  }

  @Test
  void spreadsReplicasIntoANewZone() {
    group = new MetadataFixture(4, 2, 8);
    addMember("n4", "z2");
    runMoves();
    assertThat(group.state.getPartitionsList().stream().map(this::countZones)).containsOnly(3L);
  }

  @Test
  void runsOneMoveAtATimeAndRevertsOneWhoseDestinationDied() {
    group = new MetadataFixture(3, 0, 12);
    addMember("n3", "");
    StartMove move = planMove().orElseThrow();
    List<String> before = group.state.getPartitions(move.getGroup()).getReplicaIdsList();
    group.applyCommand(command -> command.setStartMove(move));
    assertThat(planMove()).isEmpty();

    group.setMemberState("n3", MemberState.MEMBER_STATE_DEAD);
    StartMove reversal = planMove().orElseThrow();
    assertThat(reversal.getTargetIdsList()).isEqualTo(before);
    group.applyCommand(command -> command.setStartMove(reversal));
    finishMove(move);
    assertThat(Groups.isMoving(group.state.getPartitions(move.getGroup()))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,12,0", "4,16,1", "12,48,1"})
  void balancesLeadersFromAnyStartAndThenStops(int nodeCount, int partitionCount, int tolerance) {
    group = new MetadataFixture(nodeCount, 0, partitionCount);
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      Map<Integer, String> leaderIds = new HashMap<>();
      for (int index = 0; index < partitionCount; index++) {
        leaderIds.put(index, group.state.getPartitions(index).getReplicaIds(random.nextInt(3)));
      }
      assertThat(runTransfers(leaderIds, 3 * partitionCount)).isLessThan(3 * partitionCount);
      for (String id : listIds()) {
        assertThat(Collections.frequency(leaderIds.values(), id))
            .isBetween(4 - tolerance, 4 + tolerance);
      }
    }
  }

  @Test
  void splitsTheLeadershipsOfAnUnreachableNodeEvenly() {
    group = new MetadataFixture(3, 0, 12);
    unreachableIds.add("n2");
    Map<Integer, String> leaderIds = new HashMap<>();
    Groups.listGroups(group.state).stream().skip(1).forEach(index -> leaderIds.put(index, "n0"));
    assertThat(runTransfers(leaderIds, 100)).isEqualTo(6);
    assertThat(Collections.frequency(leaderIds.values(), "n1")).isEqualTo(6);
  }

  @Test
  void movesLeadersOffAPenalizedNodeAndBack() {
    group = new MetadataFixture(12, 0, 48);
    Map<Integer, String> leaderIds = getPreferredLeaderIds();
    for (int penalty = 2; penalty <= 4; penalty++) {
      weights.put("n0", new LeaderPolicy.Weight(penalty, 0.4));
      assertThat(runTransfers(leaderIds, 100)).isEqualTo(1);
      assertThat(Collections.frequency(leaderIds.values(), "n0")).isEqualTo(5 - penalty);
    }
    weights.clear();
    assertThat(runTransfers(leaderIds, 100)).isEqualTo(3);
    assertThat(leaderIds).isEqualTo(getPreferredLeaderIds());
  }

  @ParameterizedTest
  @CsvSource({"n1", "n2"})
  void givesALeaderToTheLessBusyNode(String lessBusyId) {
    group = new MetadataFixture(3, 0, 12);
    Map<Integer, String> leaderIds = getPreferredLeaderIds();
    weights.put("n0", new LeaderPolicy.Weight(2, 0.4));
    weights.put(lessBusyId, new LeaderPolicy.Weight(0, 0.1));
    assertThat(runTransfers(leaderIds, 100)).isEqualTo(1);
    assertThat(Collections.frequency(leaderIds.values(), lessBusyId)).isEqualTo(5);
  }

  @Test
  void transfersEndWithAnyPenalties() {
    group = new MetadataFixture(12, 0, 48);
    Map<Integer, String> leaderIds = getPreferredLeaderIds();
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      listIds()
          .forEach(
              id ->
                  weights.put(id, new LeaderPolicy.Weight(random.nextInt(5), random.nextDouble())));
      assertThat(runTransfers(leaderIds, 96)).isLessThan(96);
    }
  }

  private Map<Integer, String> getPreferredLeaderIds() {
    Map<Integer, String> leaderIds = new HashMap<>();
    group
        .state
        .getPartitionsList()
        .forEach(each -> leaderIds.put(leaderIds.size(), each.getReplicaIds(0)));
    return leaderIds;
  }

  private int runTransfers(Map<Integer, String> leaderIds, int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      Optional<LeaderPolicy.Transfer> transfer =
          listIds().stream()
              .flatMap(
                  id ->
                      LeaderPolicy.planTransfer(
                          id,
                          group.state.getPartitionsList(),
                          leaderIds,
                          other -> weights.getOrDefault(other, new LeaderPolicy.Weight(0, 0.2)),
                          (other, partition) -> !unreachableIds.contains(other))
                          .stream())
              .findFirst();
      if (transfer.isEmpty()) {
        return count;
      }
      leaderIds.put(transfer.get().partition(), transfer.get().nodeId());
    }
    return maxCount;
  }

  private int runMoves() {
    int moveCount = 0;
    for (Optional<StartMove> next = planMove(); next.isPresent(); next = planMove()) {
      StartMove move = next.get();
      assertThat(++moveCount).isLessThan(200);
      assertThat(move.getTargetIdsList()).doesNotHaveDuplicates();
      group.applyCommand(command -> command.setStartMove(move));
      finishMove(move);
    }
    return moveCount;
  }

  private void finishMove(StartMove move) {
    group.applyCommand(
        command ->
            command.setFinishMove(
                FinishMove.newBuilder()
                    .setGroup(move.getGroup())
                    .setMoveCount(move.getExpectedMoveCount() + 1)));
  }

  private Optional<StartMove> planMove() {
    Set<String> reachableIds = new HashSet<>(listIds());
    reachableIds.removeAll(unreachableIds);
    return PlacementPolicy.planMove(
        group.state, reachableIds, Set.copyOf(Groups.listGroups(group.state)));
  }

  private void addMember(String id, String zone) {
    group.applyCommand(
        command -> command.setAnnounceMember(MetadataFixture.createMember(id, zone)));
  }

  private List<String> listIds() {
    return group.state.getMembersList().stream().map(Member::getId).toList();
  }

  private long countReplicas(String id) {
    return group.state.getPartitionsList().stream()
        .filter(each -> Groups.includes(each, id))
        .count();
  }

  private long countZones(Placement placement) {
    return group.state.getMembersList().stream()
        .filter(member -> Groups.includes(placement, member.getId()))
        .map(Member::getZone)
        .distinct()
        .count();
  }
}
