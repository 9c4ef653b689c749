package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.RestoreRecord;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.KnownRuns;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Processes with empty disks, whose runs reach each other through the peer b. */
class RunFenceTest {
  private static final long OLD_DISK_ID = 100;
  private static final long DISK_ID = 200;

  private final Map<Long, DiskMarker> markers = new HashMap<>();
  private long wallClockMs = 3_000;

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
  void processThatHungBeforeOpeningAMovedReplicaExitsBesideItsImage() {
    RunFence earlier = createFence("a", 2, 1_000, /* isAdded= */ true, DISK_ID);
    RunFence later = createFence("a", 1, 2_000, /* isAdded= */ true, DISK_ID);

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
    DiskMarker marker =
        markers.compute(
            diskId,
            (_, stored) ->
                (stored == null ? DiskMarker.newBuilder().setDiskId(diskId) : stored.toBuilder())
                    .addStartIds(runId)
                    .build());
    Object ports =
        Proxy.newProxyInstance(
            DiskCheckPorts.class.getClassLoader(),
            new Class<?>[] {DiskCheckPorts.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getRunId" -> runId;
                  case "getStartTimeMs" -> startTimeMs;
                  case "getWallClockMs" -> wallClockMs;
                  case "getClusterId" -> "cluster";
                  case "getRestores" -> RestoreRecord.NONE;
                  case "getDisk" -> new NodeDisk(marker, "", false, true);

                  case "getState" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new RunFence(nodeId, (DiskCheckPorts) ports, isAdded);
  }
}
