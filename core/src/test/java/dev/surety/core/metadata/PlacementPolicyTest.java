package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.FinishMove;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StartMove;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {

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
    assertThat(planMoves()).isEmpty();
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
    assertThat(planMoves()).isEmpty();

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
  void repairsInParallelButGivesANewNodeOneReplicaAtATime() {
    group = new MetadataFixture(3, 0, 12);
    addMember("n3", "");
    addMember("n4", "");
    assertThat(planMoves()).hasSize(2);

    unreachableIds.add("n0");
    group.setMemberState("n0", MemberState.MEMBER_STATE_DEAD);
    List<StartMove> repairs = planMoves();
    assertThat(repairs).extracting(StartMove::getGroup).hasSize(8).doesNotHaveDuplicates();
    repairs.forEach(move -> group.applyCommand(command -> command.setStartMove(move)));
    assertThat(planMoves()).isEmpty();
  }

  @Test
  void ignoresTheEndOfAMoveThatWasRedirected() {
    group = new MetadataFixture(3, 0, 12);
    addMember("n3", "");
    StartMove move = planMoves().getFirst();
    List<String> before = group.state.getPartitions(move.getGroup()).getReplicaIdsList();
    group.applyCommand(command -> command.setStartMove(move));
    StartMove reversal = MovePlanner.createMove(group.state, move.getGroup(), before);
    group.applyCommand(command -> command.setStartMove(reversal));

    finishMove(move);

    assertThat(Groups.isMoving(group.state.getPartitions(move.getGroup()))).isTrue();
  }

  private int runMoves() {
    int moveCount = 0;
    for (List<StartMove> moves = planMoves(); !moves.isEmpty(); moves = planMoves()) {
      for (StartMove move : moves) {
        assertThat(++moveCount).isLessThan(200);
        assertThat(move.getTargetIdsList()).doesNotHaveDuplicates();
        group.applyCommand(command -> command.setStartMove(move));
        finishMove(move);
      }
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

  private List<StartMove> planMoves() {
    Map<String, Long> spareBytes = new HashMap<>();
    listIds().stream()
        .filter(id -> !unreachableIds.contains(id))
        .forEach(id -> spareBytes.put(id, Long.MAX_VALUE));
    Map<Integer, Long> storedBytes = new HashMap<>();
    Groups.listGroups(group.state).forEach(index -> storedBytes.put(index, 0L));
    return MovePlanner.planMoves(group.state, new MovePlanner.Capacity(spareBytes, storedBytes));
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
