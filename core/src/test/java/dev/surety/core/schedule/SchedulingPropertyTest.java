package dev.surety.core.schedule;

import static dev.surety.core.schedule.SchedulingFixture.createProvider;
import static dev.surety.core.schedule.SchedulingFixture.createRateLimit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random limits and faults. Every limit holds throughout, and every lane finishes afterwards. */
class SchedulingPropertyTest {
  private static final int CLUSTER_SIZE = 4;
  private static final int TRY_COUNT = 60;
  private static final List<EvidenceKind> FAILURES =
      List.of(
          EvidenceKind.EVIDENCE_KIND_UNKNOWN,
          EvidenceKind.EVIDENCE_KIND_NOT_SENT,
          EvidenceKind.EVIDENCE_KIND_THROTTLED,
          EvidenceKind.EVIDENCE_KIND_MISCONFIGURED);

  @Property(tries = TRY_COUNT, shrinking = ShrinkingMode.OFF)
  void limitsHoldThroughFailoversAndMessageLoss(@ForAll long seed) {
    var fixture = new SchedulingFixture();
    Random random = fixture.random;
    random.setSeed(seed);
    ProviderDefinition.Builder provider = drawProvider(random);
    fixture.startCluster(CLUSTER_SIZE, provider);
    fixture.lanes.commitSeconds = nodeIndex -> random.nextDouble(0.001, 0.05);
    fixture.lanes.commitFailureProbability = 0.05;
    List<Lane> lanes = new ArrayList<>();
    for (int step = 0; step < 15; step++) {
      lanes.addAll(addLanes(fixture));
      injectClusterFault(fixture);
      fixture.time.runFor(random.nextDouble(1.5));
    }

    assertAllLanesFinish(fixture, lanes);
    CallLog log = fixture.lanes.log;
    assertLimitHolds(log, provider.getLimit(), call -> "");
    assertLimitHolds(log, provider.getAccountLimit(), call -> call.request().account());
    assertLimitHolds(
        log, provider.getTargetLimit(), call -> call.request().account() + call.request().target());
  }

  @Property(tries = TRY_COUNT, shrinking = ShrinkingMode.OFF)
  void noLaneIsStrandedByAnyMixOfFaults(@ForAll long seed) {
    var fixture = new SchedulingFixture();
    Random random = fixture.random;
    random.setSeed(seed);
    fixture.startCluster(CLUSTER_SIZE, drawProvider(random));
    fixture.lanes.commitSeconds = nodeIndex -> random.nextInt(50) == 0 ? 2 : 0.002;
    List<Lane> lanes = new ArrayList<>();
    for (int step = 0; step < 15; step++) {
      lanes.addAll(addLanes(fixture));
      injectClusterFault(fixture);
      fixture.cluster.getNode(random.nextInt(CLUSTER_SIZE)).setPaused(random.nextInt(4) == 0);
      if (random.nextInt(3) == 0) {
        ProviderDefinition.Builder provider =
            drawProvider(random).setPaused(random.nextInt(5) == 0);
        fixture.cluster.setProvider(provider.addPausedAccounts("a" + random.nextInt(6)).build());
      }
      double failureProbability = random.nextInt(3) / 2.0;
      Reply failure = drawFailure(random);
      fixture.lanes.provider =
          request ->
              random.nextDouble() < failureProbability
                  ? failure
                  : new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.02);
      fixture.time.runFor(random.nextDouble(1.5));
    }
    fixture.cluster.setProvider(drawProvider(random).build());
    fixture.lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.02);

    assertAllLanesFinish(fixture, lanes);
  }

  private static ProviderDefinition.Builder drawProvider(Random random) {
    return createProvider()
        .setLimit(drawLimit(random, 200))
        .setAccountLimit(drawLimit(random, 60))
        .setTargetLimit(drawLimit(random, 5));
  }

  private static CallLimit.Builder drawLimit(Random random, int maxCount) {
    CallLimit.Builder limit =
        random.nextBoolean()
            ? createRateLimit(random.nextInt(1 + maxCount / 20, maxCount), 1000)
            : CallLimit.newBuilder();
    return limit.setConcurrency(random.nextInt(3) == 0 ? random.nextInt(1, 2 + maxCount / 10) : 0);
  }

  private static Reply drawFailure(Random random) {
    Evidence.Builder evidence =
        Evidence.newBuilder()
            .setKind(FAILURES.get(random.nextInt(FAILURES.size())))
            .setScope(RefusalScope.forNumber(random.nextInt(3)))
            .setRetryAfterMs(random.nextInt(3) * 1000L);
    evidence.setScopeUnknown(
        evidence.getKind() == EvidenceKind.EVIDENCE_KIND_THROTTLED
            && evidence.getScope() == RefusalScope.REFUSAL_SCOPE_TARGET
            && random.nextBoolean());
    return new Reply(evidence.build(), random.nextDouble(0.001, 0.5));
  }

  private static List<Lane> addLanes(SchedulingFixture fixture) {
    Random random = fixture.random;
    List<Lane> lanes = new ArrayList<>();
    // One stream with many lanes on one node reaches its share of a concurrency limit.
    int heavyNodeIndex = random.nextInt(3) == 0 ? random.nextInt(CLUSTER_SIZE) : -1;
    for (int count = random.nextInt(80); count > 0; count--) {
      Lane lane =
          heavyNodeIndex >= 0
              ? fixture.lanes.addLane(heavyNodeIndex, "heavy-" + heavyNodeIndex)
              : fixture.lanes.addLane(random.nextInt(CLUSTER_SIZE), "s" + random.nextInt(30));
      lane.account = random.nextInt(4) == 0 ? "" : "a" + random.nextInt(3);
      lane.target = "t" + random.nextInt(10);
      lane.remainingCount = random.nextInt(1, 4);
      lanes.add(lane);
    }
    return lanes;
  }

  private static void injectClusterFault(SchedulingFixture fixture) {
    Random random = fixture.random;
    switch (random.nextInt(6)) {
      case 0 -> fixture.cluster.electLeader(random.nextInt(-1, CLUSTER_SIZE));
      case 1 -> fixture.cluster.electLeader(random.nextInt(CLUSTER_SIZE));
      case 2 ->
          fixture.cluster.getNode(random.nextInt(CLUSTER_SIZE)).setIsolated(random.nextBoolean());
      case 3 -> fixture.cluster.lossProbability = random.nextBoolean() ? 0.02 : 0;
      default -> {}
    }
  }

  private static void assertAllLanesFinish(SchedulingFixture fixture, List<Lane> lanes) {
    fixture.cluster.lossProbability = 0;
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      fixture.cluster.getNode(index).setPaused(false);
      fixture.cluster.getNode(index).setIsolated(false);
    }
    if (!fixture.cluster.hasLeader()) {
      fixture.cluster.electLeader(0);
    }
    while (fixture.time.getSeconds() < 900
        && lanes.stream().anyMatch(lane -> lane.remainingCount > 0)) {
      fixture.time.runFor(5);
    }
    assertThat(lanes.stream().filter(lane -> lane.remainingCount > 0).count()).isZero();
    fixture.time.runFor(3);
    assertThat(fixture.getStatus(1).queueLength()).isZero();
    assertThat(fixture.getStatus(1).inFlightCount()).isZero();
  }

  private static void assertLimitHolds(
      CallLog log, CallLimit limit, Function<CallLog.Call, String> getScope) {
    for (var calls : log.calls().stream().collect(Collectors.groupingBy(getScope)).values()) {
      if (limit.hasRate()) {
        assertThat(new CallLog(calls).getPeakCount(1))
            .isLessThanOrEqualTo((int) limit.getRate().getRequestCount());
      }
      if (limit.getConcurrency() > 0) {
        assertThat(new CallLog(calls).getPeakConcurrency())
            .isLessThanOrEqualTo(limit.getConcurrency());
      }
    }
  }
}
