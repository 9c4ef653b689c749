package dev.surety.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.UploadSignals;
import dev.surety.protocol.WorkerStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The view of node b, which reaches c. */
class HealthTrackerTest {
  private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final ClusterMetadata METADATA =
      ClusterMetadata.newBuilder()
          .addMembers(Member.newBuilder().setId("a"))
          .addMembers(Member.newBuilder().setId("b"))
          .addMembers(Member.newBuilder().setId("c"))
          .setConfiguration(ClusterConfiguration.newBuilder().addProcessors(createProcessor(2)))
          .build();

  private static final UploadSignals FAILING_UPLOADS =
      UploadSignals.newBuilder().setFailing(true).build();

  private final HealthTracker tracker = new HealthTracker();
  private Map<String, Integer> workerVersions = Map.of();
  private final LinkDelays linksOfB = new LinkDelays();
  private UploadSignals otherUploads = UploadSignals.getDefaultInstance();
  private int otherWaitMillicores;
  private int syncMs;

  /** Each node has 8 cores. */
  private int usedMillicores;

  private HealthSignals signalsOfB = HealthSignals.getDefaultInstance();
  private long nowNs;

  @Test
  void nodeThatAloneHasNoWorkerOfTheRegisteredVersionIsUnhealthy() {
    workerVersions = Map.of("c", 2);
    observeFor(10, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
    assertThat(tracker.getUnhealthyReasons().get("b")).contains("billing");

    workerVersions = Map.of("b", 1, "c", 2);
    observeFor(10, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");

    workerVersions = Map.of("b", 2, "c", 2);
    observeFor(6, "a", "a");
    assertThat(tracker.isSteady("b", nowNs)).isTrue();
  }

  @Test
  void deployMakesNoNodeUnhealthyButOneWithoutAWorkerGetsNoLeader() {
    observeFor(60, "a", "a");
    assertThat(tracker.isSteady("b", nowNs)).isTrue();

    workerVersions = Map.of("c", 2);
    observeFor(1, "a", "a");

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
    assertThat(tracker.isSteady("b", nowNs)).isFalse();
  }

  private static ProcessorDefinition createProcessor(int version) {
    return ProcessorDefinition.newBuilder().setId("billing").setVersion(version).build();
  }

  private List<WorkerStatus> listWorkers(String nodeId) {
    return Stream.ofNullable(workerVersions.get(nodeId))
        .map(version -> WorkerStatus.newBuilder().addProcessors(createProcessor(version)).build())
        .toList();
  }

  @Test
  void nodeThatAloneCannotReachTheMetadataLeaderIsUnhealthy() {
    observeFor(10, "", "a");
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");

    observeFor(1, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @Test
  void electionMakesNoNodeUnhealthy() {
    observeFor(2, "", "a");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();

    observeFor(60, "", "");
    observeFor(2, "", "c");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @Test
  void nodeThatIsStarvedOfCpuIsUnhealthy() {
    observeCommits(/* stallMsOfB= */ 60, /* otherCommitMs= */ 5);

    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @Test
  void busyNodeWithSlowCommitsIsNotUnhealthy() {
    observeCommits(/* stallMsOfB= */ 0, /* otherCommitMs= */ 5);

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @Test
  void overloadOfAllNodesMakesNoneUnhealthy() {
    observeCommits(/* stallMsOfB= */ 60, /* otherCommitMs= */ 1_000);

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @Test
  void onlyActiveLeaderIsNotUnhealthyForASlownessOfAllNodes() {
    syncMs = 600;

    observeCommits(/* stallMsOfB= */ 60, /* otherCommitMs= */ 0);

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @Test
  void onlyActiveLeaderThatIsStarvedOfCpuIsUnhealthy() {
    observeCommits(/* stallMsOfB= */ 60, /* otherCommitMs= */ 0);

    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 300})
  void saturatedNodeIsNotUnhealthyWhileTheOthersHaveNoSpareCores(int stallMs) {
    usedMillicores = 4600;
    signalsOfB = HealthSignals.newBuilder().setUsedMillicores(3000).setSyncMs(stallMs).build();

    observeCommits(stallMs, /* otherCommitMs= */ 15);

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    // It gets under half of the others' CPU time.
    "4600, 2000, 60, 0",
    // The others have cores for its work.
    "2000, 2000, 60, 0",
    // It is paused, as by its garbage collector.
    "4600, 7000, 1500, 0",
    // Its disk is slow.
    "4600, 4600, 20, 200"
  })
  void slowNodeUnderLoadIsUnhealthy(
      int otherMillicores, int ownMillicores, int stallMs, int ownSyncMs) {
    usedMillicores = otherMillicores;
    signalsOfB =
        HealthSignals.newBuilder().setUsedMillicores(ownMillicores).setSyncMs(ownSyncMs).build();

    observeCommits(stallMs, /* otherCommitMs= */ 15);

    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @Test
  void workerGetsMoreTimeToConnectToANodeThatPollsLate() {
    workerVersions = Map.of("c", 2);
    signalsOfB = HealthSignals.newBuilder().setPollDelayMs(500).build();
    observeFor(5, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();

    observeFor(2, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @Test
  void nodeWhoseLinkHasDegradedIsUnhealthyWithinThreeSecondsAndUntilItRecovers() {
    observeLink(10, /* roundTripMs= */ 1);
    observeLink(3, /* roundTripMs= */ 51);
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
    assertThat(tracker.getUnhealthyReasons().get("b")).contains("network");

    observeLink(600, /* roundTripMs= */ 51);
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");

    observeLink(11, /* roundTripMs= */ 1);
    assertThat(tracker.isSteady("b", nowNs)).isTrue();
  }

  @Test
  void nodeWhoseRouteStaysLongerIsHealthyWithinTwentyOneMinutes() {
    observeLink(10, /* roundTripMs= */ 1);
    observeLink(21 * 60, /* roundTripMs= */ 31);
    assertThat(tracker.isSteady("b", nowNs)).isTrue();

    observeLink(3, /* roundTripMs= */ 81);
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @Test
  void nodeWhoseLinkStaysLossyStaysUnhealthy() {
    observeLink(10, /* roundTripMs= */ 1);
    observeLink(3, /* roundTripMs= */ 51);
    while (nowNs < TimeUnit.HOURS.toNanos(1)) {
      // One of 26 round trips includes a retransmission.
      for (String peerId : List.of("a", "c")) {
        linksOfB.recordRoundTrip(peerId, /* peerBootId= */ 1, /* roundTripMs= */ 300);
      }
      observeLink(5, /* roundTripMs= */ 51);
      assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
    }
  }

  /** Node b commits slowly whenever it leads, and has no symptom without leaders. */
  @Test
  @ExpectedToFail(
      value = "No signal shows the withheld CPU time of a node without leaders",
      withExceptions = AssertionError.class)
  void nodeThatStaysStarvedByItsHostRarelyGetsLeadersBack() {
    int returnCount = 0;
    while (nowNs < TimeUnit.HOURS.toNanos(1)) {
      observeFor(1, "a", "a");
      if (tracker.isSteady("b", nowNs)) {
        returnCount++;
        observeCommits(/* stallMsOfB= */ 60, /* otherCommitMs= */ 5);
      }
    }

    // A wait that doubles from 5 s allows 10 returns in an hour.
    assertThat(returnCount).isLessThanOrEqualTo(12);
  }

  @Test
  void nodeInADistantRegionIsUnhealthyOnlyIfItsCommitsAreSlow() {
    observeLink(60, /* roundTripMs= */ 51);
    assertThat(tracker.getUnhealthyReasons()).isEmpty();

    observeCommits(/* stallMsOfB= */ 0, /* otherCommitMs= */ 5);
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
  }

  @Test
  void burstsOfSlowRoundTripsMakeNoNodeUnhealthy() {
    observeLink(10, /* roundTripMs= */ 1);
    for (int round = 0; round < 20; round++) {
      observeLink(1, /* roundTripMs= */ 80);
      assertThat(tracker.getUnhealthyReasons()).isEmpty();
      observeLink(1, /* roundTripMs= */ 1);
    }
  }

  @Test
  void slowLinkToOnePeerMakesNoNodeUnhealthy() {
    observeLink(10, /* roundTripMs= */ 1);
    for (int index = 0; index < 10; index++) {
      linksOfB.recordRoundTrip("a", /* peerBootId= */ 1, /* roundTripMs= */ 80);
    }
    HealthSignals.Builder signals = HealthSignals.newBuilder();
    linksOfB.describeLinks(List.of("a", "c"), signals);
    signalsOfB = signals.build();
    observeFor(10, "a", "a");

    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    // A probe has found a free core, and no commit has ended yet.
    "200, 3000, 100, true",
    // The loops are busy, and not starved.
    "3000, 2000, 100, false",
    // The loops are nearly idle.
    "10, 200, 0, false",
    // All nodes share overloaded cores.
    "200, 3000, 3000, false"
  })
  void findsAStarvedNodeByItsRunQueueWithinASecond(
      int runMillicores, int waitMillicores, int otherWait, boolean isStarved) {
    otherWaitMillicores = otherWait;
    observeFor(1, "a", "a");
    signalsOfB =
        HealthSignals.newBuilder()
            .setLoopRunMillicores(runMillicores)
            .setLoopWaitMillicores(waitMillicores)
            .build();
    observeFor(1.1, "a", "a");

    assertThat(tracker.getUnhealthyReasons().keySet())
        .isEqualTo(isStarved ? Set.of("b") : Set.of());
  }

  @Test
  void nodeThatAloneCannotUploadIsUnhealthy() {
    otherUploads = UploadSignals.newBuilder().setLastAgeMs(1000).build();
    signalsOfB = HealthSignals.newBuilder().setUploads(FAILING_UPLOADS).build();
    observeFor(4, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).containsOnlyKeys("b");
    assertThat(tracker.getUnhealthyReasons().get("b")).contains("archive");

    signalsOfB = HealthSignals.getDefaultInstance();
    observeFor(6, "a", "a");
    assertThat(tracker.isSteady("b", nowNs)).isTrue();
  }

  @Test
  void outageOfTheStoreMakesNoNodeUnhealthy() {
    signalsOfB = HealthSignals.newBuilder().setUploads(FAILING_UPLOADS).build();
    // The upload of c hangs, then fails, and succeeds before the next attempt of b.
    for (int ageMs = 0; ageMs < 5000; ageMs += 1000) {
      otherUploads = UploadSignals.newBuilder().setLastAgeMs(ageMs).build();
      observeFor(1, "a", "a");
      assertThat(tracker.getUnhealthyReasons()).isEmpty();
    }
    otherUploads = FAILING_UPLOADS;
    observeFor(60, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();
    otherUploads = UploadSignals.newBuilder().setLastAgeMs(0).build();
    observeFor(2, "a", "a");
    assertThat(tracker.getUnhealthyReasons()).isEmpty();
  }

  /** Takes five round trips a second from b to each of its peers. */
  private void observeLink(int seconds, int roundTripMs) {
    List<String> peerIds = List.of("a", "c");
    for (int index = 0; index < 5 * seconds; index++) {
      peerIds.forEach(id -> linksOfB.recordRoundTrip(id, /* peerBootId= */ 1, roundTripMs));
      HealthSignals.Builder signals = HealthSignals.newBuilder();
      linksOfB.describeLinks(peerIds, signals);
      signalsOfB = signals.build();
      observeFor(0.2, "a", "a");
    }
  }

  private HealthSignals.Builder createSignals(String nodeId) {
    return HealthSignals.newBuilder()
        .setSyncMs(syncMs)
        .setCoreCount(8)
        .setLinkDelayMs(1)
        .setLoopRunMillicores(500)
        .setLoopWaitMillicores(otherWaitMillicores)
        .setUploads(otherUploads)
        .setUsedMillicores(usedMillicores)
        .mergeFrom(nodeId.equals("b") ? signalsOfB : HealthSignals.getDefaultInstance());
  }

  private void observeCommits(int stallMsOfB, long otherCommitMs) {
    for (int step = 1; step <= 100; step++) {
      var nodes = new TreeMap<String, NodeStatus>();
      nodes.put("a", createLeaderStatus("a", step, /* stallMs= */ 1, otherCommitMs));
      nodes.put("b", createLeaderStatus("b", step, stallMsOfB, /* commitMs= */ 2_000));
      nodes.put("c", createLeaderStatus("c", step, /* stallMs= */ 1, otherCommitMs));
      nowNs += STEP_NS;
      tracker.evaluateNodes(METADATA, new ObservedStatus(nodes, Map.of()), STEP_NS, nowNs);
    }
  }

  private NodeStatus createLeaderStatus(
      String nodeId, int commitCount, int stallMs, long commitMs) {
    return NodeStatus.newBuilder()
        .setNodeId(nodeId)
        .setJoined(true)
        .setMetadataLeaderId("a")
        .setSignals(createSignals(nodeId).setStallMs(stallMs))
        .addReplicas(
            ReplicaStatus.newBuilder()
                .setPartition(nodeId.charAt(0) - 'a')
                .setLeading(true)
                .setCommitCount(commitCount)
                .setCommitNs(commitCount * TimeUnit.MILLISECONDS.toNanos(commitMs)))
        .build();
  }

  private void observeFor(double seconds, String leaderIdOfB, String leaderIdOfC) {
    var nodes = new TreeMap<String, NodeStatus>();
    Map.of("b", leaderIdOfB, "c", leaderIdOfC)
        .forEach(
            (id, leaderId) ->
                nodes.put(
                    id,
                    NodeStatus.newBuilder()
                        .setNodeId(id)
                        .setJoined(true)
                        .setSignals(createSignals(id))
                        .addAllWorkers(listWorkers(id))
                        .setMetadataLeaderId(leaderId)
                        .build()));
    for (int step = 0; step < 10 * seconds; step++) {
      nowNs += STEP_NS;
      tracker.evaluateNodes(METADATA, new ObservedStatus(nodes, Map.of()), STEP_NS, nowNs);
    }
  }
}
