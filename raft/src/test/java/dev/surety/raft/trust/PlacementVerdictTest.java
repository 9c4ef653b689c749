package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Copies from before the group moved from a, b, c to a, b, d. */
class PlacementVerdictTest {
  private static final List<String> OLD_IDS = List.of("a", "b", "c");
  private static final List<String> NEW_IDS = List.of("a", "b", "d");
  private static final DiskReport COPY = createReport(DiskCondition.COPIED, 5, OLD_IDS);
  private static final DiskReport MOVED = createReport(DiskCondition.INTACT, 9, NEW_IDS);
  private static final DiskReport ABSENT =
      DiskReport.newBuilder()
          .setIsAbsent(true)
          .setCondition(DiskCondition.DAMAGED)
          .addAllPlacedIds(NEW_IDS)
          .build();

  @Test
  void restoreWaitsForAPlacedNodeThatNoCopyNames() {
    PlacementVerdict placed =
        PlacementVerdict.decideOnRestart("a", Map.of("a", COPY, "b", COPY, "c", COPY), NEW_IDS);

    assertThat(placed.awaitedIds()).containsExactly("d");
    assertThat(placed.verdict().quarantineReason()).contains("waiting for d");
    assertThat(placed.verdict().restoredDiskIds()).isEmpty();
  }

  @Test
  void absentVoterCountsOnlyOnceItsSuccessorHasReported() {
    DiskReport intact = createReport(DiskCondition.INTACT, 5, OLD_IDS);
    assertThat(decide(Map.of("a", intact, "b", intact, "c", ABSENT)).quarantineReason())
        .contains("waiting for d");
    assertThat(decide(Map.of("a", COPY, "b", COPY, "c", ABSENT, "d", MOVED)).logFloor())
        .isEqualTo(MOVED.getLastLog());

    DiskVerdict verdict =
        decide(
            Map.of(
                "a",
                COPY,
                "b",
                COPY,
                "c",
                ABSENT,
                "d",
                createReport(DiskCondition.EMPTY, 0, List.of())));

    assertThat(verdict.quarantineReason()).isNull();
    assertThat(verdict.restoredDiskIds()).containsOnlyKeys(OLD_IDS);
  }

  private static DiskVerdict decide(Map<String, DiskReport> reports) {
    return PlacementVerdict.decideOnRestart("a", reports, OLD_IDS).verdict();
  }

  private static DiskReport createReport(
      DiskCondition condition, long index, List<String> voterIds) {
    return DiskReport.newBuilder()
        .setCondition(condition)
        .setLastLog(LogPositions.of(index == 0 ? 0 : 1, index))
        .setVoters(Voters.newBuilder().addAllNodeIds(voterIds))
        .build();
  }
}
