package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.RestoreRecord;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.KnownRuns;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.lang.reflect.Proxy;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Processes with empty disks, whose runs reach each other through the peer b. */
class RunFenceTest {
  private static final long OLD_DISK_ID = 100;
  private static final long DISK_ID = 200;
  private static final long WITNESS_ID = 300;

  private long wallClockMs = 3_000;
  private boolean requiresRunIds;
  private final DiskReport.Builder legacyReport = DiskReport.newBuilder();

  @Test
  void earlierProcessThatIsStillInItsCheckExits() {
    RunFence earlier = createFence("a", 2, 1_000);
    RunFence later = createFence("a", 1, 2_000);
    KnownRuns held = passThroughPeer(later, earlier);

    assertThat(later.isSupersededIn(held)).isFalse();
    assertThatThrownBy(() -> earlier.advanceOwnRun("b", held))
        .isInstanceOf(SupersededRunException.class);
  }

  @Test
  void processWhoseClockIsBehindReplacesTheEarlierOne() {
    RunFence earlier = createFence("a", 2, 9_000);
    RunFence later = createFence("a", 1, 2_000);

    assertThat(later.advanceOwnRun("b", passThroughPeer(earlier))).isTrue();

    wallClockMs = 10_000;
    KnownRuns held = passThroughPeer(earlier, later);
    assertThat(later.advanceOwnRun("b", held)).isFalse();
    assertThat(earlier.isSupersededIn(held)).isTrue();
  }

  @Test
  void fastClockOfAnEarlierProcessDoesNotEndOneThatRegainsAReplica() {
    KnownRuns held = passThroughPeer(createFence("a", 2, 9_000));
    wallClockMs = 10_000;

    RunFence added = createFence("a", 1, 2_000, /* isAdded= */ true, DISK_ID);

    added.advanceOwnRun("b", held);

    assertThat(added.isSupersededIn(held)).isFalse();
    assertThat(added.isHeldBy(passThroughPeer(createFence("a", 2, 9_000), added))).isTrue();
  }

  @Test
  void fastClockOnAnEarlierDiskDoesNotEndAProcessThatRegainsAReplica() {
    wallClockMs = 1_000;
    KnownRuns held = passThroughPeer(createFence("a", 2, 9_000, /* isAdded= */ false, OLD_DISK_ID));
    wallClockMs = 10_000;
    RunFence added = createFence("a", 1, 2_000, /* isAdded= */ true, DISK_ID);

    assertThat(added.advanceOwnRun("b", held)).isTrue();
    RunFence laterPeer = createFence("c", 4, 0);
    laterPeer.mergeRuns("b", held);
    assertThat(
            createFence("a", 1, 2_000, /* isAdded= */ true, DISK_ID)
                .advanceOwnRun("c", laterPeer.describeRuns()))
        .isTrue();
  }

  @Test
  void processThatHungBeforeOpeningAMovedReplicaExits() {
    RunFence later = createFence("a", 1, 2_000, /* isAdded= */ true, DISK_ID);
    wallClockMs = 10_000;
    RunFence earlier = createFence("a", 2, 1_000, /* isAdded= */ true, OLD_DISK_ID);

    KnownRuns held = passThroughPeer(later, earlier);

    assertThat(later.isSupersededIn(held)).isFalse();
    assertThatThrownBy(() -> earlier.advanceOwnRun("b", held))
        .isInstanceOf(SupersededRunException.class);
  }

  @Test
  void runThatAPeerKeptDuringARollbackEndsNoLaterProcess() {
    KnownRuns kept = passThroughPeer(createFence("a", 2, 1_000));

    assertThat(createFence("a", 1, 2_000).isSupersededIn(kept)).isFalse();
  }

  @Test
  void processWithoutARunIdIsRefusedOnceRunIdsAreRequired() {
    RunFence fence = createFence("b", 3, 0);
    connectLegacyProcess(fence, -1, OLD_DISK_ID, 10, /* hasPassed= */ true);
    assertThat(fence.acceptsMessages("a", -1)).isTrue();

    requiresRunIds = true;

    assertThat(fence.acceptsMessages("a", -1)).isFalse();
    assertThat(fence.isFromNewestRun("a", KnownRuns.newBuilder().setConnectionId(-1).build()))
        .isFalse();
  }

  @Test
  void replacedProcessWithoutARunIdIsRefusedBeforeRunIdsAreRequired() {
    RunFence fence = createFence("b", 3, 0);
    connectLegacyProcess(fence, -1, OLD_DISK_ID, 10, /* hasPassed= */ true);

    fence.mergeRuns("a", createFence("a", 1, 2_000).describeRuns());
    assertThat(fence.acceptsMessages("a", -1)).isFalse();

    connectLegacyProcess(fence, -2, OLD_DISK_ID, 10, /* hasPassed= */ true);
    assertThat(fence.acceptsMessages("a", -2)).isFalse();
  }

  @Test
  void nodeThatWentBackWhileThePeerWasDownIsAdmitted() {
    RunFence fence = createFence("b", 3, 0);
    fence.mergeRuns("a", createFence("a", 1, 2_000).describeRuns());
    legacyReport.addEarlierDiskIds(1);

    connectLegacyProcess(fence, -1, DISK_ID, 10, /* hasPassed= */ true);

    assertThat(fence.acceptsMessages("a", -1)).isTrue();
    assertThat(fence.acceptsMessages("a", -2)).isFalse();
  }

  @Test
  void processThatWasReplacedDuringItsCheckIsRefused() {
    RunFence fence = createFence("b", 3, 0);
    connectLegacyProcess(fence, -1, OLD_DISK_ID, 10, /* hasPassed= */ false);
    connectLegacyProcess(fence, -2, DISK_ID, 20, /* hasPassed= */ false);

    connectLegacyProcess(fence, -3, OLD_DISK_ID, 10, /* hasPassed= */ false);

    assertThat(fence.acceptsMessages("a", -3)).isFalse();
    assertThat(fence.acceptsMessages("a", -2)).isTrue();
  }

  @Test
  void processThatWasReplacedFromItsImageDuringItsCheckIsRefused() {
    RunFence fence = createFence("b", 3, 0);
    legacyReport.setLastLog(LogPositions.of(1, 1));
    connectLegacyProcess(fence, -1, DISK_ID, 10, /* hasPassed= */ false);
    fence.mergeRuns("a", createFence("a", 1, 2_000).describeRuns());
    fence.recordToken("a", 20);

    connectLegacyProcess(fence, -2, DISK_ID, 10, /* hasPassed= */ false);

    assertThat(fence.acceptsMessages("a", -2)).isFalse();
  }

  @Test
  void nodeThatWentBackBeforeItsFirstCheckPassedIsAdmitted() {
    RunFence fence = createFence("b", 3, 0);
    fence.mergeRuns("a", createFence("a", 1, 2_000).describeRuns());

    connectLegacyProcess(fence, -1, DISK_ID, WITNESS_ID, /* hasPassed= */ true);

    assertThat(fence.acceptsMessages("a", -1)).isTrue();
  }

  @Test
  void runIdsDisplaceNoDiskId() {
    ReplicaState.Builder state = ReplicaState.newBuilder();
    assertThat(LegacyFence.recordOwnRun(state, 1).getCheckedDiskIdsList()).isEmpty();
    state.addCheckedDiskIds(OLD_DISK_ID);
    LongStream.rangeClosed(1001, 1200).forEach(runId -> LegacyFence.recordOwnRun(state, runId));

    DiskMarker copy = DiskMarker.newBuilder().setDiskId(DISK_ID).build();
    DiskProofs.recordCheck(state, copy, 10, LogPositions.of(0, 0));

    assertThat(state.getCheckedDiskIdsList()).endsWith(1199L, 1200L, OLD_DISK_ID, DISK_ID);
    assertThat(LegacyFence.recordOwnRun(state, 1200).getCheckedDiskIdsList())
        .hasSize(130)
        .startsWith(1073L)
        .endsWith(1199L, 1200L, OLD_DISK_ID, DISK_ID);
  }

  @Test
  void emptiedReplicaThatRepeatsItsFirstTokenIsAdmitted() {
    RunFence fence = createFence("b", 3, 0);
    connectLegacyProcess(fence, -1, DISK_ID, 10, /* hasPassed= */ false);
    connectLegacyProcess(fence, -2, DISK_ID, 20, /* hasPassed= */ false);

    connectLegacyProcess(fence, -2, DISK_ID, 10, /* hasPassed= */ false);

    assertThat(fence.acceptsMessages("a", -2)).isTrue();
  }

  /** Gives {@code fence} a request and a report of a process of a that runs release 0.2.0. */
  private void connectLegacyProcess(
      RunFence fence, long connectionId, long diskId, long token, boolean hasPassed) {
    KnownRuns runs = KnownRuns.newBuilder().setConnectionId(connectionId).build();
    fence.addLegacyRequest(
        "a",
        DiskReportRequest.newBuilder()
            .setKnownRuns(runs)
            .setToken(token)
            .setHasPassed(hasPassed)
            .build());
    fence.addLegacyReport(
        "a",
        legacyReport
            .setKnownRuns(runs)
            .setDiskId(diskId)
            .setVoters(Voters.newBuilder().addNodeIds("a").addNodeIds("b"))
            .build());
  }

  private KnownRuns passThroughPeer(RunFence... senders) {
    RunFence peer = createFence("b", 3, 0);
    for (RunFence sender : senders) {
      peer.mergeRuns("a", sender.describeRuns());
    }
    return peer.describeRuns();
  }

  private RunFence createFence(String nodeId, long runId, long startTimeMs) {
    return createFence(nodeId, runId, startTimeMs, /* isAdded= */ false, DISK_ID);
  }

  private RunFence createFence(
      String nodeId, long runId, long startTimeMs, boolean isAdded, long diskId) {
    Object ports =
        Proxy.newProxyInstance(
            DiskCheckPorts.class.getClassLoader(),
            new Class<?>[] {DiskCheckPorts.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getRunId" -> runId;
                  case "getStartTimeMs" -> startTimeMs;
                  case "getWallClockMs" -> wallClockMs;
                  case "requiresRunIds" -> requiresRunIds;
                  case "getClusterId" -> "cluster";
                  case "getRestores" -> RestoreRecord.NONE;
                  case "getDisk" ->
                      new NodeDisk(
                          DiskMarker.newBuilder()
                              .setDiskId(diskId)
                              .setWitnessId(WITNESS_ID)
                              .build(),
                          "",
                          false,
                          true);
                  case "getState" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new RunFence(nodeId, (DiskCheckPorts) ports, isAdded);
  }
}
