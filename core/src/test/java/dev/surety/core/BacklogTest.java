package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.PROVIDER;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many lanes that wait, for a permit or for their not_before time. */
class BacklogTest {
  /** More than a leader tracks for one provider. */
  private static final int EXCESSIVE_LANE_COUNT = 251_000;

  private static final int LANES_PER_EVENT = 1_000;
  private static final int SMALL_BACKLOG_COUNT = 1_000;

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void proposesNoLogEntryWhileLanesWaitForPermits() {
    fixture.permitsAvailable = false;
    recordLanes(50_000, 50, 0);
    int entryCount = fixture.entryCount;

    fixture.advanceTime(Duration.ofMinutes(2));
    fixture.restart();
    fixture.advanceTime(Duration.ofMinutes(2));

    assertThat(fixture.entryCount).isEqualTo(entryCount);
    assertThat(fixture.calls).isEmpty();
    assertThat(fixture.queuedRequests).hasSize(50_000);
    fixture.grantPermits();
    assertThat(fixture.calls.size()).isEqualTo(50_000);
    assertThat(getCounts().getFulfilledCount()).isEqualTo(50_000);
  }

  @Test
  void sendsADueObligationHoweverManyAreScheduledForLater() {
    recordLanes(EXCESSIVE_LANE_COUNT, 251, fixture.getWallMs() + Duration.ofDays(30).toMillis());

    recordOneLane("due");

    assertThat(fixture.calls).extracting(call -> call.id().stream()).containsExactly("due");
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/takeover-finds-due-obligations-behind-a-backlog.md",
      withExceptions = AssertionError.class)
  void newLeaderSendsDueObligationsBeforeItHasReadABacklog() {
    recordLanes(100_000, 1, fixture.getWallMs() + Duration.ofDays(30).toMillis());
    fixture.permitsAvailable = false;
    int dueCount = 16;
    IntStream.range(0, dueCount).forEach(index -> recordOneLane("due-" + index));

    fixture.permitsAvailable = true;
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.calls).hasSize(dueCount);
  }

  @Test
  void sendsADistantObligationAtItsTime() {
    recordLanes(LANES_PER_EVENT, 1, fixture.getWallMs() + 3_607_000);

    fixture.advanceTime(Duration.ofSeconds(1_000));
    assertThat(fixture.getObligation("stream-0", 1).getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_NOT_BEFORE);
    fixture.advanceTime(Duration.ofMillis(2_606_999));
    assertThat(fixture.calls).isEmpty();
    fixture.advanceTime(Duration.ofMillis(1));

    assertThat(getCounts().getFulfilledCount()).isEqualTo(LANES_PER_EVENT);
  }

  @Test
  void queuesASmallStreamForAPermitHoweverManyLanesALargeOneHas() {
    fixture.permitsAvailable = false;
    recordLanes(EXCESSIVE_LANE_COUNT, 1, 0);

    recordOneLane("small");

    assertThat(
            fixture.queuedRequests.values().stream()
                .map(queued -> queued.request().stream())
                .distinct())
        .containsExactly("stream-0", "small");
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(getCounts().getFulfilledCount()).isEqualTo(EXCESSIVE_LANE_COUNT + 1);
  }

  @Test
  void queuesAnotherAccountHoweverManyLanesWaitForOne() {
    fixture.permitsAvailable = false;
    recordLanes(260_000, 260, 0);
    fixture.processor =
        event -> List.of(createObligation("t").setAccount("other").setTtlMs(6_500).build());

    fixture.append("z-last-in-key-order", createEvent("a", "t"));
    assertThat(countQueuedRequests("other")).isEqualTo(1);
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(6));

    assertThat(countQueuedRequests("other")).isEqualTo(1);
    assertThat(countQueuedRequests("")).isEqualTo(249_999);

    // The lane's next head is of the full account, which is then charged for it.
    fixture.processor = event -> List.of(createObligation("t").build());
    fixture.append("z-last-in-key-order", createEvent("b", "t"));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(countQueuedRequests("other")).isZero();
    assertThat(countQueuedRequests("")).isEqualTo(250_000);
  }

  /** Each blocked lane is on a stream of its own, so that only its account or target is heavy. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 300", "300, 1", "300, 1000000", "1000000, 1000000"})
  void queuesAnotherLaneHoweverManyAccountsAndTargetsAreBlocked(int accountCount, int targetCount) {
    var memory = new PartitionMemory(2L << 20);
    memory.setReplicaCount(1);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    int maxLaneCount = memory.scaleLimit(125_000);
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.permitsAvailable = false;
    for (int index = 0; index < 2 * maxLaneCount; index++) {
      var request =
          createObligation("t" + index % targetCount)
              .setAccount("a" + index % accountCount)
              .build();
      small.processor = event -> List.of(request);
      small.append("s" + index, createEvent("a", "t"));
    }
    small.processor = event -> List.of(createObligation("live").setAccount("live").build());
    small.append("live", createEvent("a", "t"));
    small.advanceTime(Duration.ofSeconds(20));
    var queued = Set.copyOf(small.queuedRequests.keySet());

    assertThat(small.queuedRequests.values())
        .hasSize(maxLaneCount)
        .anyMatch(each -> each.request().stream().equals("live"));
    small.advanceTime(Duration.ofSeconds(20));
    assertThat(small.queuedRequests.keySet()).as("rescans replace no more lanes").isEqualTo(queued);

    small.grantPermits();
    small.advanceTime(Duration.ofSeconds(10));
    assertThat(small.getStatistics().getProvidersOrThrow(PROVIDER).getCounts().getFulfilledCount())
        .isEqualTo(2L * maxLaneCount + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "s9", "zzzzzzzz"})
  void newLeaderQueuesADoubtBesideAFullLaneTable(String stream) {
    var memory = new PartitionMemory(2L << 20);
    memory.setReplicaCount(1);
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.processor = event -> List.of(createObligation("t").build());
    small.stallsCall = call -> true;
    small.append(stream, createEvent("a", "t"));
    small.permitsAvailable = false;
    for (int index = 0; index < 2 * memory.scaleLimit(250_000); index++) {
      small.append("s-" + index, createEvent("a", "t"));
    }

    small.restart();
    small.advanceTime(Duration.ofSeconds(10));

    assertThat(small.queuedRequests.values())
        .extracting(each -> each.request().stream())
        .contains(stream);
  }

  @Test
  void dividesOneLimitOfLanesAmongTheProviders() {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(500);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    int limit = memory.scaleLimit(125_000);
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("chat")));
    small.permitsAvailable = false;
    small.processor =
        event ->
            IntStream.range(0, limit)
                .mapToObj(
                    index -> createObligation("t" + index).setProvider(event.getType()).build())
                .toList();

    small.append("s", createEvent("a", PartitionFixture.PROVIDER), createEvent("b", "chat"));

    assertThat(small.queuedRequests.size()).isBetween(limit - 2, limit);
    small.grantPermits();
    small.advanceTime(Duration.ofMinutes(5));
    assertThat(small.calls.size()).isEqualTo(2 * limit);
  }

  @Test
  void oneProviderExceedsItsPartWhileTheNodeHasMemoryAndReturnsIt() {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(500);
    int limit = memory.scaleLimit(250_000);
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("chat")));
    small.permitsAvailable = false;
    small.processor =
        event ->
            IntStream.range(0, limit + 100)
                .mapToObj(index -> createObligation("t" + index).build())
                .toList();
    small.append("s", createEvent("a", "t"));
    assertThat(small.queuedRequests.size()).isEqualTo(limit);
    long usedBytes = memory.extraLanes.getUsed();

    small.changeLeader();
    small.advanceTime(Duration.ofSeconds(10));
    assertThat(memory.extraLanes.getUsed()).isPositive().isEqualTo(usedBytes);

    small.grantPermits();
    small.advanceTime(Duration.ofMinutes(5));
    assertThat(small.calls.size()).isEqualTo(limit + 100);
    assertThat(memory.extraLanes.getUsed()).isZero();
  }

  @Test
  void pendingJobsTakeTurnsInAFullLaneTable() {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(3_000);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    int jobCount = 4 * memory.scaleLimit(125_000);
    var small =
        new PartitionFixture(
            EffectTestBase.KEYS_AND_LOOKUP, PartitionSettings.DEFAULT.withMemory(memory));
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.processor =
        event ->
            IntStream.range(0, jobCount)
                .mapToObj(index -> createObligation("t" + index).build())
                .toList();
    small.append("s", createEvent("a", "t"));

    for (int round = 0; round < 2; round++) {
      small.advanceTime(Duration.ofSeconds(90));
      assertThat(small.calls.stream().map(call -> call.id().offset()).distinct().count())
          .isEqualTo(jobCount);
      small.calls.clear();
    }
  }

  @Test
  void pollsThatWaitForPermitsYieldToUnsentLanes() {
    PartitionFixture small = createSmallFixture();
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.append("s", createEvent("a", "t"));
    small.permitsAvailable = false;

    for (int second = 0; second < 600; second++) {
      small.grantPermits(request -> true, 5);
      small.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(small.calls.stream().map(call -> call.id().offset()).distinct().count())
        .isEqualTo(SMALL_BACKLOG_COUNT);
  }

  @Test
  void untrackedAcceptedLanesArePolledBesideABacklogOfSends() {
    PartitionFixture small = createSmallFixture();
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.processor = event -> List.of(createObligation(event.getId()).build());
    int jobCount = 100;
    for (int index = 0; index < jobCount + SMALL_BACKLOG_COUNT; index++) {
      small.permitsAvailable = index < jobCount;
      small.append(
          (index < jobCount ? "waiting-job-" : "s") + index, createEvent("e" + index, "t"));
    }
    small.restart();
    small.calls.clear();

    for (int second = 0; second < 120; second++) {
      small.grantPermits(request -> request.stream().startsWith("waiting-job"), jobCount);
      small.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(small.calls.stream().map(call -> call.id().stream()).distinct().count())
        .isEqualTo(jobCount);
  }

  @Test
  void pausedAccountLeavesThePollReserveToOthers() {
    PartitionFixture small = createSmallFixture();
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.processor =
        event -> List.of(createObligation(event.getId()).setAccount(event.getType()).build());
    int jobCount = 20;
    for (int index = 0; index < 15 * jobCount; index++) {
      small.append("paused-job-" + index, createEvent("p" + index, "paused"));
    }
    for (int index = 0; index < jobCount + SMALL_BACKLOG_COUNT; index++) {
      if (index == jobCount) {
        small.advanceTime(Duration.ofMinutes(2));
        small.permitsAvailable = false;
      }
      small.append(
          (index < jobCount ? "running-job-" : "s") + index, createEvent("e" + index, "live"));
    }
    small.waitReason =
        request ->
            request.account().equals("paused")
                ? WaitReason.WAIT_REASON_PAUSED
                : WaitReason.WAIT_REASON_RATE_LIMIT;
    small.restart();
    small.calls.clear();

    for (int second = 0; second < 600; second++) {
      small.grantPermits(request -> request.stream().startsWith("running-job"), jobCount);
      small.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(small.calls.stream().map(call -> call.id().stream()).distinct().count())
        .isEqualTo(jobCount);
  }

  @Test
  void refusalTimeoutCountsTheTimeOutsideTheLaneTable() {
    PartitionFixture small = createSmallFixture();
    small.changeProvider(provider -> provider.setRefusalTimeoutMs(600_000));
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_REFUSED;
    small.append("s", createEvent("a", "t"));

    small.advanceTime(Duration.ofSeconds(590));
    assertThat(getCounts(small).getOpenCount()).isEqualTo(SMALL_BACKLOG_COUNT);
    small.advanceTime(Duration.ofSeconds(310));

    assertThat(getCounts(small).getOpenCount()).isZero();
  }

  @Test
  void fullLaneTableKeepsThePauseOfResendsAfterAnEarlyDenial() {
    PartitionFixture small = createSmallFixture(EffectTestBase.LOOKUP);
    var backlogProcessor = small.processor;
    small.processor = event -> List.of(createObligation("t").build());
    small.provider =
        call ->
            !call.id().stream().equals("denied")
                ? EvidenceKind.EVIDENCE_KIND_PENDING
                : call.kind() == CallKind.CALL_KIND_SEND
                    ? EvidenceKind.EVIDENCE_KIND_UNKNOWN
                    : EvidenceKind.EVIDENCE_KIND_ABSENT;
    small.append("denied", createEvent("a", "t"));
    var request = PartitionRequest.newBuilder().setStream("denied");
    request
        .getOperatorBuilder()
        .getResolveBuilder()
        .setOffset(1)
        .getOutcomeBuilder()
        .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
        .setCause(Cause.CAUSE_CANCELLED);
    small.partition.handleRequest(request.build(), response -> {});
    small.processor = backlogProcessor;
    small.append("s", createEvent("a", "t"));

    small.advanceTime(Duration.ofSeconds(44)); // The attempt lapses after 15 s.
    assertThat(small.getObligation("denied", 1).getOpen().getHistory().getAttemptCount()).isOne();
    small.advanceTime(Duration.ofSeconds(2));

    assertThat(small.getObligation("denied", 1).getOpen().getHistory().getAttemptCount())
        .isEqualTo(2);
  }

  @Test
  void queuesAnotherAccountAfterFurtherProvidersHaveLoweredTheLimit() {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(500);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.permitsAvailable = false;
    small.processor =
        event ->
            IntStream.range(0, memory.scaleLimit(125_000))
                .mapToObj(index -> createObligation("t" + index).setAccount("paused").build())
                .toList();
    small.append("s", createEvent("a", "t"));
    small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("chat")));

    small.processor = event -> List.of(createObligation("live").setAccount("live").build());
    small.append("live", createEvent("a", "t"));
    small.advanceTime(Duration.ofSeconds(5));

    assertThat(small.queuedRequests.values())
        .anyMatch(each -> each.request().stream().equals("live"));
  }

  @Test
  void manyProvidersStayWithinTheTotalLimit() {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(500);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.permitsAvailable = false;
    small.processor =
        event ->
            IntStream.range(0, 1_000)
                .mapToObj(
                    index -> createObligation("t" + index).setProvider(event.getType()).build())
                .toList();
    List<String> names = IntStream.range(0, 10).mapToObj(index -> "p" + index).toList();
    for (String name : names) {
      small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName(name)));
    }

    names.forEach(name -> small.append("s", createEvent(name, name)));

    assertThat(small.queuedRequests.size()).isBetween(1_000, memory.scaleLimit(125_000));
  }

  @Test
  void resolutionWaitsForAFormerLeaderBesideAFullLaneTable() {
    var memory = new PartitionMemory(2L << 20);
    memory.setReplicaCount(1);
    var small =
        new PartitionFixture(EffectTestBase.LOOKUP, PartitionSettings.DEFAULT.withMemory(memory));
    small.processor = event -> List.of(createObligation("t").build());
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.append("zzzzzzzz", createEvent("a", "t"));
    for (int index = 0; index < 2 * memory.scaleLimit(250_000); index++) {
      small.append("s-" + index, createEvent("a", "t"));
    }
    small.advanceTime(Duration.ofSeconds(30)); // Enough are accepted to fill the poll reserve too.
    small.permitsAvailable = false;
    small.restart();
    small.advanceTime(Duration.ofSeconds(1));

    var outcome = Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED);
    var request = PartitionRequest.newBuilder().setStream("zzzzzzzz");
    request
        .getOperatorBuilder()
        .setOperator("root")
        .getResolveBuilder()
        .setOffset(1)
        .setOutcome(outcome);
    List<PartitionResponse> responses = new ArrayList<>();
    small.partition.handleRequest(request.build(), responses::add);

    small.advanceTime(Duration.ofSeconds(1));
    assertThat(responses).isEmpty();
    small.advanceTime(Duration.ofSeconds(4));
    assertThat(responses).singleElement().matches(response -> !response.hasError());
  }

  /** Returns a partition whose table holds a fraction of the lanes that each event records. */
  private static PartitionFixture createSmallFixture() {
    return createSmallFixture(EffectTestBase.KEYS_AND_LOOKUP);
  }

  private static PartitionFixture createSmallFixture(Contract contract) {
    var memory = new PartitionMemory(2L << 30);
    memory.setReplicaCount(3_000);
    memory.extraLanes.forceReserve(memory.extraLanes.getLimit());
    assertThat(memory.scaleLimit(125_000)).isLessThan(SMALL_BACKLOG_COUNT / 2);
    var small = new PartitionFixture(contract, PartitionSettings.DEFAULT.withMemory(memory));
    small.processor =
        event ->
            IntStream.range(0, SMALL_BACKLOG_COUNT)
                .mapToObj(index -> createObligation("t" + index).build())
                .toList();
    return small;
  }

  private long countQueuedRequests(String account) {
    return fixture.queuedRequests.values().stream()
        .filter(queued -> queued.request().account().equals(account))
        .count();
  }

  private void recordLanes(int laneCount, int streamCount, long notBeforeMs) {
    fixture.processor =
        event ->
            IntStream.range(0, LANES_PER_EVENT)
                .mapToObj(
                    index ->
                        createObligation(event.getId() + "-" + index)
                            .setNotBeforeMs(notBeforeMs)
                            .build())
                .toList();
    for (int index = 0; index < laneCount / LANES_PER_EVENT; index++) {
      fixture.append("stream-" + index % streamCount, createEvent("e" + index, "t"));
    }
  }

  private void recordOneLane(String stream) {
    fixture.processor = event -> List.of(createObligation("t").build());
    fixture.append(stream, createEvent("a", "t"));
  }

  private ProviderCounts getCounts() {
    return getCounts(fixture);
  }

  private static ProviderCounts getCounts(PartitionFixture source) {
    return source.getStatistics().getProvidersOrThrow(PROVIDER).getCounts();
  }
}
