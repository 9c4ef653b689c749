package dev.surety.raft.replica;

import static dev.surety.raft.jraft.JRaftTypes.toPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskVerdictTest {
  private static final DiskReport EMPTY =
      createReport(0, 0, "a", "b", "c").toBuilder().setCondition(DiskCondition.EMPTY).build();

  private static DiskReport createReport(long term, long index, String... voterIds) {
    return DiskReport.newBuilder()
        .setTerm(term)
        .setLastLog(toPosition(term, index))
        .setVoters(Voters.newBuilder().addAllNodeIds(List.of(voterIds)))
        .build();
  }

  @Test
  void floorsAreTheHighestTermAndTheNewestLog() {
    DiskReport candidate = createReport(2, 90, "a", "b", "c").toBuilder().setTerm(7).build();
    DiskVerdict verdict =
        DiskVerdict.decideOnRestart(
            "a", Map.of("a", EMPTY, "b", candidate, "c", createReport(3, 50, "a", "b", "c")));
    assertThat(verdict.objection()).isNull();
    assertThat(verdict.termFloor()).isEqualTo(7);
    assertThat(verdict.logFloor()).isEqualTo(toPosition(3, 50));
  }

  @Test
  void floorOfReplicaThatHasNotCaughtUpIsPassedOn() {
    DiskReport catchingUp =
        createReport(0, 0, "a", "b", "c").toBuilder().setLogFloor(toPosition(3, 80)).build();
    assertThat(
            DiskVerdict.decideOnRestart(
                    "a",
                    Map.of("a", EMPTY, "b", catchingUp, "c", createReport(3, 50, "a", "b", "c")))
                .logFloor())
        .isEqualTo(toPosition(3, 80));
  }

  @Test
  void onlyUndamagedEmptyDisksStartNewGroup() {
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", EMPTY, "c", EMPTY))
                .objection())
        .isNull();
    DiskReport damaged = EMPTY.toBuilder().setCondition(DiskCondition.DAMAGED).build();
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", EMPTY, "c", damaged))
                .objection())
        .contains("missing or damaged");
  }

  @Test
  void votersOfTheNewestLogReplaceTheInitialOnes() {
    DiskReport moved = createReport(4, 10, "a", "b", "d");
    assertThat(
            DiskVerdict.decideOnRestart(
                    "a", Map.of("a", EMPTY, "b", moved, "c", createReport(1, 99, "a", "b", "c")))
                .objection())
        .contains("waiting for d");
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", moved, "d", moved))
                .objection())
        .isNull();
  }

  @Test
  void joiningReplicaNeedsMajority() {
    DiskReport joining = DiskReport.newBuilder().setCondition(DiskCondition.EMPTY).build();
    DiskReport voter = createReport(4, 10, "a", "b", "c");
    assertThat(DiskVerdict.decideOnRestart("d", Map.of("d", joining)).objection())
        .contains("leader to add");
    assertThat(DiskVerdict.decideOnRestart("d", Map.of("d", joining, "a", voter)).objection())
        .contains("waiting for b, c");
    assertThat(
            DiskVerdict.decideOnRestart("d", Map.of("d", joining, "a", voter, "b", voter))
                .objection())
        .isNull();
  }
}
