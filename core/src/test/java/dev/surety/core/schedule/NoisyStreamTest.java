package dev.surety.core.schedule;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One stream's slow calls, and failing targets, leave the provider's limits to the others. */
class NoisyStreamTest extends SchedulingFixture {
  private static final Reply APPLIED = new Reply(EVIDENCE_KIND_APPLIED, 0.01);
  private static final Reply SLOW = new Reply(EVIDENCE_KIND_APPLIED, 8);
  private static final Reply SERVER_ERROR = new Reply(EVIDENCE_KIND_UNKNOWN, 0.01);

  enum InnerLimit {
    NONE,
    ACCOUNT_RATE,
    ACCOUNT_CONCURRENCY,
    TARGET_RATE;

    ProviderDefinition.Builder applyTo(ProviderDefinition.Builder provider) {
      return switch (this) {
        case NONE -> provider;
        case ACCOUNT_RATE -> provider.setAccountLimit(createRateLimit(2000, 1000));
        case ACCOUNT_CONCURRENCY -> provider.setAccountLimit(createConcurrencyLimit(2000));
        case TARGET_RATE -> provider.setTargetLimit(createRateLimit(1, 1000));
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void slowCallsLeaveDefaultPermitsToStreamsThatStartLater(InnerLimit innerLimit) {
    startCluster(1, innerLimit.applyTo(createProvider()));
    addSlowStream(innerLimit == InnerLimit.NONE ? 100_000 : 10_000);
    time.runFor(20);
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(DefaultPermitLimit.MIN_PERMIT_COUNT);

    List<Lane> quiet = lanes.addArrivals(200, 20, 1);
    CallLog calls = runFor(24);

    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(0.1);
    assertThat(selectSlowCalls(calls).countCalls()).isGreaterThan(2900);
  }

  @ParameterizedTest
  @CsvSource({"100,1,true", "100,3,true", "100,1,false", "100,3,false", "4,1,true", "4,3,false"})
  void slowCallsUseAConfiguredConcurrencyAloneAndLeaveSomeToOthers(
      int concurrency, int nodeCount, boolean isProviderLimit) {
    var limit = createConcurrencyLimit(concurrency);
    startCluster(
        nodeCount,
        isProviderLimit
            ? createProvider().setLimit(limit)
            : createProvider().setAccountLimit(limit));
    addSlowStream(5000);
    assertThat(runFor(10).getPeakConcurrency()).isEqualTo(concurrency);

    // The first of the other streams waits for a call to end. They all are on the last node.
    addQuietLanes(nodeCount - 1, 10);
    List<Lane> quiet = addQuietLanes(nodeCount - 1, 30);
    time.runFor(1);
    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(0.2);
    assertThat(selectSlowCalls(runFor(8)).getPeakConcurrency())
        .isGreaterThanOrEqualTo(concurrency * 3 / 4);

    time.runFor(10);
    assertThat(runFor(9).getPeakConcurrency()).isEqualTo(concurrency);
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(concurrency);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,1,1",
    "NONE,3,3",
    "NONE,3,1",
    "ACCOUNT_RATE,3,3",
    "ACCOUNT_CONCURRENCY,1,1",
    "ACCOUNT_CONCURRENCY,3,1",
    "TARGET_RATE,3,3"
  })
  void failingTargetsTakeATenthOfTheRateLimitWhileHealthyWorkWaits(
      InnerLimit innerLimit, int nodeCount, int healthyNodeCount) {
    startCluster(nodeCount, innerLimit.applyTo(createProvider(200)));
    lanes.maxBackoffSeconds = 1;
    lanes.provider = request -> request.target().startsWith("failing") ? SERVER_ERROR : APPLIED;
    // Failures in a row, without any other call, would be an outage of the provider.
    lanes.addArrivals(120, 30, nodeCount);
    for (int index = 0; index < 300; index++) {
      lanes.addLane(index % nodeCount, "failing-" + index).account = "tenant-" + index % 100;
      time.runFor(0.1);
    }
    // Few streams give their nodes no more weight than a node with only retries has.
    for (int index = 0; index < 5000; index++) {
      Lane lane = lanes.addLane(index % healthyNodeCount, "backlog-" + index % healthyNodeCount);
      lane.target = "t" + index;
      lane.streamOpenCount = 5000;
    }
    time.runFor(2);
    CallLog calls = runFor(20);

    assertThat(calls.countCalls()).isGreaterThan(3900);
    assertThat(calls.countCalls(EVIDENCE_KIND_UNKNOWN)).isBetween(150, 400);
    time.runFor(15);
    assertThat(runFor(5).countCalls(EVIDENCE_KIND_UNKNOWN)).isGreaterThan(250);
  }

  @Test
  @ExpectedToFail(
      value = "Their failures in a row open the provider's breaker",
      withExceptions = AssertionError.class)
  void targetsThatBeginToFailTogetherDelayNoOtherStreamForLong() {
    startCluster(3, createProvider(200));
    lanes.provider = request -> request.target().startsWith("failing") ? SERVER_ERROR : APPLIED;
    List<Lane> quiet = lanes.addArrivals(10, 30, 3);
    time.runFor(1);
    for (int index = 0; index < 300; index++) {
      lanes.addLane(index % 3, "failing-" + index);
    }
    time.runFor(120);

    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void throttledRepliesWithoutAScopeInOneStreamDelayNoOther(int targetCount) {
    startCluster(1, createProvider());
    Evidence throttled =
        Evidence.newBuilder()
            .setKind(EVIDENCE_KIND_THROTTLED)
            .setScope(RefusalScope.REFUSAL_SCOPE_TARGET)
            .setScopeUnknown(true)
            .setRetryAfterMs(2000)
            .build();
    lanes.provider =
        request -> request.stream().equals("noisy") ? new Reply(throttled, 0.01) : APPLIED;
    List<Lane> quiet = lanes.addArrivals(50, 20, 1);
    time.runFor(1);
    for (int index = 0; index < targetCount; index++) {
      lanes.addLane(0, "noisy").target = "t" + index;
    }
    CallLog calls = runFor(20);

    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(0.05);
    assertThat(calls.filterCalls(call -> call.request().target().equals("t0")).getPeakCount(2))
        .isOne();
  }

  @Test
  void throttledRepliesWithoutAScopeSlowAStreamThatIsAlone() {
    startCluster(1, createProvider(200));
    var provider = new TokenBucketProvider(time, 50, 1000);
    provider.namesScope = false;
    lanes.provider = provider;
    for (int index = 0; index < 64; index++) {
      Lane lane = lanes.addLane(0, "busy");
      lane.target = "t" + index;
      lane.remainingCount = 1000;
    }
    time.runFor(10);
    CallLog calls = runFor(60);

    assertThat(calls.countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan((int) (0.9 * 60 * 50));
    assertThat(calls.countCalls(EVIDENCE_KIND_THROTTLED)).isLessThan(calls.countCalls() / 40);
  }

  private void addSlowStream(int targetCount) {
    lanes.provider = request -> request.stream().equals("slow") ? SLOW : APPLIED;
    for (int index = 0; index < targetCount; index++) {
      Lane lane = lanes.addLane(0, "slow");
      lane.target = "t" + index;
      lane.streamOpenCount = targetCount;
    }
  }

  /** Adds ten new streams a second, and advances the time by {@code seconds}. */
  private List<Lane> addQuietLanes(int nodeIndex, int seconds) {
    return IntStream.range(0, 10 * seconds)
        .mapToObj(
            unused -> {
              time.runFor(0.1);
              return lanes.addLane(nodeIndex, "quiet-" + time.getSeconds());
            })
        .toList();
  }

  private static CallLog selectSlowCalls(CallLog calls) {
    return calls.filterCalls(call -> call.request().stream().equals("slow"));
  }
}
