package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskVerdictTest {
  private static final DiskReport EMPTY =
      createReport(0, 0, "a", "b", "c").toBuilder().setCondition(DiskCondition.EMPTY).build();

  private static DiskReport createReport(long term, long index, String... voterIds) {
    return DiskReport.newBuilder()
        .setTerm(term)
        .setLastLog(LogPositions.of(term, index))
        .setVoters(Voters.newBuilder().addAllNodeIds(List.of(voterIds)))
        .build();
  }

  @Test
  void floorsAreTheHighestTermAndTheNewestLog() {
    DiskReport candidate = createReport(2, 90, "a", "b", "c").toBuilder().setTerm(7).build();
    DiskVerdict verdict =
        DiskVerdict.decideOnRestart(
            "a", Map.of("a", EMPTY, "b", candidate, "c", createReport(3, 50, "a", "b", "c")));
    assertThat(verdict.quarantineReason()).isNull();
    assertThat(verdict.termFloor()).isEqualTo(7);
    assertThat(verdict.logFloor()).isEqualTo(LogPositions.of(3, 50));
  }

  @Test
  void floorOfReplicaThatHasNotCaughtUpIsPassedOn() {
    DiskReport catchingUp =
        createReport(0, 0, "a", "b", "c").toBuilder().setLogFloor(LogPositions.of(3, 80)).build();
    assertThat(
            DiskVerdict.decideOnRestart(
                    "a",
                    Map.of("a", EMPTY, "b", catchingUp, "c", createReport(3, 50, "a", "b", "c")))
                .logFloor())
        .isEqualTo(LogPositions.of(3, 80));
  }

  @Test
  void onlyUndamagedEmptyDisksStartNewGroup() {
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", EMPTY, "c", EMPTY))
                .quarantineReason())
        .isNull();
    DiskReport damaged = EMPTY.toBuilder().setCondition(DiskCondition.DAMAGED).build();
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", EMPTY, "c", damaged))
                .quarantineReason())
        .contains("missing or damaged");
  }

  @Test
  void votersOfTheNewestLogReplaceTheInitialOnes() {
    DiskReport moved = createReport(4, 10, "a", "b", "d");
    assertThat(
            DiskVerdict.decideOnRestart(
                    "a", Map.of("a", EMPTY, "b", moved, "c", createReport(1, 99, "a", "b", "c")))
                .quarantineReason())
        .contains("waiting for d");
    assertThat(
            DiskVerdict.decideOnRestart("a", Map.of("a", EMPTY, "b", moved, "d", moved))
                .quarantineReason())
        .isNull();
  }

  @Test
  void joiningReplicaNeedsMajority() {
    DiskReport joining = DiskReport.newBuilder().setCondition(DiskCondition.EMPTY).build();
    DiskReport voter = createReport(4, 10, "a", "b", "c");
    assertThat(DiskVerdict.decideOnRestart("d", Map.of("d", joining)).quarantineReason())
        .contains("leader to add");
    assertThat(
            DiskVerdict.decideOnRestart("d", Map.of("d", joining, "a", voter)).quarantineReason())
        .contains("waiting for b, c");
    assertThat(
            DiskVerdict.decideOnRestart("d", Map.of("d", joining, "a", voter, "b", voter))
                .quarantineReason())
        .isNull();
  }

  @Test
  void proofNeedsATrustedMajorityOfTheNewestVoters() {
    DiskReport own = createReport(2, 9, "a", "b", "c").toBuilder().setClaimedToken(7).build();
    DiskReport.Builder peer =
        createReport(2, 10, "a", "b", "c").toBuilder()
            .setHeldToken(HeldToken.newBuilder().setReplacedToken(7));
    assertThat(findReason(Map.of("a", own, "b", peer.build()))).contains("waiting for c");
    assertThat(findReason(Map.of("a", own, "b", peer.setIsTrusted(true).build()))).isNull();

    peer.setVoters(
        Voters.newBuilder()
            .addAllOldNodeIds(List.of("a", "b", "c"))
            .addAllNodeIds(List.of("a", "c", "d")));
    assertThat(findReason(Map.of("a", own, "b", peer.build()))).contains("waiting for c, d");
  }

  @Test
  void copyAndLostDiskAreARestoreUnlessADamagedLogRemains() {
    DiskReport intact = createReport(2, 9, "a", "b", "c");
    DiskReport copied =
        intact.toBuilder()
            .setCondition(DiskCondition.COPIED)
            .setLogFloor(LogPositions.of(3, 80))
            .build();
    DiskVerdict verdict =
        DiskVerdict.decideOnRestart("a", Map.of("a", copied, "b", EMPTY, "c", intact));
    assertThat(verdict.restoredDiskIds()).containsOnlyKeys("a", "b");
    assertThat(verdict.logFloor()).isEqualTo(LogPositions.of(2, 9));

    DiskReport damaged = intact.toBuilder().setCondition(DiskCondition.DAMAGED).build();
    assertThat(findReason(Map.of("a", copied, "b", damaged, "c", intact)))
        .contains("force a recovery");
  }

  @Test
  void discardedLogsAreLostIfOnlyALearnerHasTheirEntries() {
    DiskReport discarded =
        EMPTY.toBuilder()
            .setCondition(DiskCondition.DAMAGED)
            .setDiscardedLog(LogPositions.of(2, 9))
            .build();
    DiskReport current = createReport(2, 9, "a", "b", "c");
    DiskReport lagging = createReport(2, 8, "a", "b", "c");

    assertThat(findReason(Map.of("a", discarded, "b", discarded, "c", current))).isNull();
    assertThat(findReason(Map.of("a", discarded, "b", discarded, "c", lagging, "d", current)))
        .contains("force a recovery");
  }

  @Test
  void voterOfEitherSetCoversDiscardedLogsDuringAChangeOfVoters() {
    DiskReport discarded =
        EMPTY.toBuilder()
            .setCondition(DiskCondition.DAMAGED)
            .setDiscardedLog(LogPositions.of(2, 9))
            .build();
    List<String> withDiscardedLogs = List.of("a", "b", "c");
    List<String> withCurrentLog = List.of("c", "d", "e");
    for (Voters voters :
        List.of(
            Voters.newBuilder()
                .addAllOldNodeIds(withDiscardedLogs)
                .addAllNodeIds(withCurrentLog)
                .build(),
            Voters.newBuilder()
                .addAllOldNodeIds(withCurrentLog)
                .addAllNodeIds(withDiscardedLogs)
                .build())) {
      DiskReport current = createReport(2, 9).toBuilder().setVoters(voters).build();
      DiskReport lagging = createReport(2, 8).toBuilder().setVoters(voters).build();
      Map<String, DiskReport> reports =
          new HashMap<>(
              Map.of("a", discarded, "b", discarded, "c", lagging, "d", lagging, "e", lagging));
      assertThat(findReason(reports)).contains("force a recovery");

      reports.put("d", current);

      DiskVerdict verdict = DiskVerdict.decideOnRestart("a", reports);
      assertThat(verdict.quarantineReason()).isNull();
      assertThat(verdict.logFloor()).isEqualTo(LogPositions.of(2, 9));
    }
  }

  @Test
  void diskThatARestoreReplacedStaysInQuarantine() {
    DiskReport.Builder own = createReport(2, 9, "a", "b", "c").toBuilder().setDiskId(1);
    DiskReport peer = own.clone().setRecoveryCount(1).putRestoredDiskIds("a", 3).build();
    assertThat(findReason(Map.of("a", own.build(), "b", peer, "c", peer)))
        .contains("another history");
    assertThat(findReason(Map.of("a", own.setDiskId(3).build(), "b", peer, "c", peer))).isNull();
  }

  @Test
  void replicaThatHasNotCaughtUpKeepsAProofOnlyIfItHadOne() {
    DiskReport own = createReport(2, 9, "a", "b", "c");
    DiskReport peer =
        createReport(2, 10, "a", "b", "c").toBuilder()
            .setIsTrusted(true)
            .setHeldToken(HeldToken.newBuilder().setReplacedToken(7))
            .build();
    assertThat(findNextClaim(own, peer)).isZero();
    assertThat(findNextClaim(own.toBuilder().setClaimedToken(7).build(), peer)).isEqualTo(8);
  }

  /** Passes the check with the token 8, and restarts with a witness before any entry arrives. */
  private static long findNextClaim(DiskReport own, DiskReport peer) {
    DiskVerdict verdict = DiskVerdict.decideOnRestart("a", Map.of("a", own, "b", peer, "c", peer));
    DiskMarker marker = DiskMarker.newBuilder().setWitnessId(1).build();
    ReplicaState state =
        DiskProofs.recordCheck(ReplicaState.newBuilder(), marker, 8, verdict.getTokenFloor())
            .build();
    return DiskProofs.findClaimedToken(state, marker, DiskCondition.INTACT, own.getLastLog());
  }

  private static String findReason(Map<String, DiskReport> reports) {
    return DiskVerdict.decideOnRestart("a", reports).quarantineReason();
  }
}
