package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.RestoreRecord;
import dev.surety.raft.proto.KnownRuns;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes with empty disks, whose runs reach each other through the peer b. */
class RunFenceTest {
  private long wallClockMs = 3_000;
  private boolean requiresRunIds;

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
  void runThatAPeerKeptDuringARollbackEndsNoLaterProcess() {
    KnownRuns kept = passThroughPeer(createFence("a", 2, 1_000));

    assertThat(createFence("a", 1, 2_000).isSupersededIn(kept)).isFalse();
  }

  @Test
  void processWithoutARunIdIsRefusedOnceRunIdsAreRequired() {
    RunFence fence = createFence("b", 3, 0);
    fence.resetInformedPeers(Set.of("a"));
    assertThat(fence.acceptsMessages("a", 0)).isTrue();

    requiresRunIds = true;

    assertThat(fence.acceptsMessages("a", 0)).isFalse();
    assertThat(fence.isFromNewestRun("a", KnownRuns.getDefaultInstance())).isFalse();
  }

  @Test
  @ExpectedToFail("A resumed process without a run id looks like a node that has gone back")
  void replacedProcessWithoutARunIdIsRefusedBeforeRunIdsAreRequired() {
    RunFence fence = createFence("b", 3, 0);

    fence.mergeRuns("a", createFence("a", 1, 2_000).describeRuns());

    assertThat(fence.acceptsMessages("a", 0)).isFalse();
  }

  private KnownRuns passThroughPeer(RunFence... senders) {
    RunFence peer = createFence("b", 3, 0);
    for (RunFence sender : senders) {
      peer.mergeRuns("a", sender.describeRuns());
    }
    return peer.describeRuns();
  }

  private RunFence createFence(String nodeId, long runId, long startTimeMs) {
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
                  case "getState" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new RunFence(nodeId, (DiskCheckPorts) ports);
  }
}
