package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Voter a has lost its disk, and has stored a floor that no log reaches. */
class StoredFloorsTest {
  private static final LogPosition LAST_LOG = LogPositions.of(2, 10);
  private static final LogPosition FLOOR = LogPositions.of(2, 12);

  private final Map<String, DiskReport> reports = new TreeMap<>();

  @Test
  void threeVotersWaitForAFloorThatNoLogReaches() {
    createReports("a", "b", "c");

    assertThat(decideVerdict().logFloor()).isEqualTo(FLOOR);
  }

  @Test
  void fiveVotersGoOnWithTwoLostDisks() {
    createReports("a", "b", "c", "d", "e");
    loseDisk("b");

    assertThat(decideVerdict().logFloor()).isEqualTo(LAST_LOG);
    assertThat(UnprovedStarts.findStartIds(decideVerdict(), reports)).isEmpty();
  }

  @Test
  void fiveVotersWaitWithThreeLostDisks() {
    createReports("a", "b", "c", "d", "e");
    loseDisk("b");
    loseDisk("c");

    assertThat(decideVerdict().logFloor()).isEqualTo(FLOOR);
  }

  @Test
  void floorStaysWhileAVoterHasNotReported() {
    createReports("a", "b", "c", "d", "e");
    reports.remove("e");

    assertThat(decideVerdict().logFloor()).isEqualTo(FLOOR);
  }

  @Test
  void twoPossibleImagesBesideADroppedFloorAreRecorded() {
    createReports("a", "b", "c", "d", "e");
    changeReport("b", report -> report.setUnprovedStartId(7));
    changeReport("c", report -> report.setUnprovedStartId(8));

    assertThat(UnprovedStarts.findStartIds(decideVerdict(), reports)).containsOnlyKeys("b", "c");
  }

  private void createReports(String... voterIds) {
    DiskReport intact =
        DiskReport.newBuilder()
            .setVoters(Voters.newBuilder().addAllNodeIds(List.of(voterIds)))
            .setLastLog(LAST_LOG)
            .build();
    List.of(voterIds).forEach(id -> reports.put(id, intact));
    changeReport("a", report -> report.clearLastLog().setLogFloor(FLOOR));
  }

  private void loseDisk(String nodeId) {
    changeReport(
        nodeId,
        report -> report.clearLastLog().setCondition(DiskCondition.DAMAGED).setUnprovedStartId(9));
  }

  private void changeReport(String nodeId, UnaryOperator<DiskReport.Builder> change) {
    reports.compute(nodeId, (_, report) -> change.apply(report.toBuilder()).build());
  }

  private DiskVerdict decideVerdict() {
    return DiskVerdict.decideOnRestart("b", reports);
  }
}
