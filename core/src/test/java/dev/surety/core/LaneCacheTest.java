package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.PROVIDER;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRequest;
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
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More lanes than a leader can cache. */
class LaneCacheTest {
  private static final int CAPACITY = 400;
  private static final int SMALL_BACKLOG_COUNT = 1_000;

  /** Each blocked lane is on a stream of its own, so that only its account or target is large. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 300", "300, 1", "300, 1000000", "1000000, 1000000"})
  void queuesANewLaneHoweverManyAccountsAndTargetsAreBlocked(int accountCount, int targetCount) {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.permitsAvailable = false;
    for (int index = 0; index < 2 * CAPACITY; index++) {
      recordLanes(small, "s" + index, "a" + index % accountCount, "t" + index % targetCount, 1);
    }
    recordLanes(small, "live", "a0", "live", 1);
    var queued = Set.copyOf(small.queuedRequests.keySet());
    assertThat(countQueued(small, request -> request.stream().equals("live"))).isOne();

    small.advanceTime(Duration.ofSeconds(40));
    assertThat(small.queuedRequests).hasSize(CAPACITY);
    assertThat(countQueued(small, request -> request.stream().equals("live"))).isOne();
    assertThat(small.queuedRequests.keySet()).as("rescans replace no lane").isEqualTo(queued);

    small.grantPermits();
    small.advanceTime(Duration.ofSeconds(1));
    assertThat(getCounts(small).getFulfilledCount()).isEqualTo(2L * CAPACITY + 1);
  }

  @ParameterizedTest
  @CsvSource({"payments, a, blocked-2", "payments, b, blocked", "chat, a, blocked"})
  void twoBacklogsShareTheCacheEqually(String provider, String account, String stream) {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("chat")));
    small.permitsAvailable = false;
    recordLanes(small, "blocked", "a", "first", SMALL_BACKLOG_COUNT);
    assertThat(small.queuedRequests).hasSize(CAPACITY);
    Predicate<PermitRequest> isSecond = request -> request.target().startsWith("second");

    recordLanes(
        small,
        stream,
        SMALL_BACKLOG_COUNT,
        index -> createObligation("second" + index).setProvider(provider).setAccount(account));
    assertThat(countQueued(small, isSecond)).isBetween(CAPACITY / 2 - 4, CAPACITY / 2 + 4);
    small.restart();
    small.advanceTime(Duration.ofMillis(50));
    assertThat(countQueued(small, isSecond)).isBetween(CAPACITY / 2 - 4, CAPACITY / 2 + 4);

    for (int round = 0; round < 6; round++) {
      small.grantPermits(isSecond, CAPACITY);
      small.advanceTime(Duration.ofMillis(150));
    }
    assertThat(getFulfilledCount(small, provider)).isEqualTo(SMALL_BACKLOG_COUNT);
    assertThat(small.queuedRequests).hasSize(CAPACITY);
  }

  @Test
  void newLeaderQueuesAnotherAccountBehindManyStreamsOfABlockedOne() {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.permitsAvailable = false;
    IntStream.range(0, 10 * CAPACITY)
        .forEach(index -> recordLanes(small, "s" + index, "a", "t", 1));
    recordLanes(small, "last-in-key-order", "z", "t", 1);

    small.restart();

    assertThat(countQueued(small, request -> request.account().equals("z"))).isOne();
  }

  @Test
  void newLeaderQueuesAnotherStreamBehindOneWithALaneInEachOfManyAccounts() {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.permitsAvailable = false;
    recordLanes(
        small,
        "s",
        SMALL_BACKLOG_COUNT,
        index -> createObligation("t" + index).setAccount("a" + index));
    recordLanes(small, "quiet", "last-in-key-order", "t", 1);

    small.restart();
    small.advanceTime(Duration.ofMillis(50));

    assertThat(countQueued(small, request -> request.stream().equals("quiet"))).isOne();
    assertThat(small.getStatistics().getRecovered()).isTrue();
    small.grantPermits();
    small.advanceTime(Duration.ofSeconds(2));
    assertThat(getCounts(small).getFulfilledCount()).isEqualTo(SMALL_BACKLOG_COUNT + 1);
  }

  @Test
  void chargesALaneToTheAccountOfItsNextHead() {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.permitsAvailable = false;
    recordLanes(
        small,
        "s",
        CAPACITY,
        index -> createObligation("t" + index).setAccount("a").setTtlMs(1_000));
    recordLanes(small, "s", "b", "t", CAPACITY);
    recordLanes(small, "other", "b", "t", SMALL_BACKLOG_COUNT);
    assertThat(countQueued(small, request -> request.account().equals("a")))
        .isBetween(CAPACITY / 2 - 4, CAPACITY / 2 + 4);
    small.advanceTime(Duration.ofSeconds(2));

    recordLanes(small, "third", "a", "t", SMALL_BACKLOG_COUNT);

    assertThat(countQueued(small, request -> request.account().equals("a")))
        .isBetween(CAPACITY / 2 - 4, CAPACITY / 2 + 4);
  }

  @Test
  void streamWithManyDoubtsLeavesRoomForOthers() {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.stallsCall = call -> true;
    recordLanes(small, "doubts", "", "t", CAPACITY);
    small.permitsAvailable = false;
    small.restart();
    small.advanceTime(Duration.ofSeconds(1));

    recordLanes(small, "other", "", "t", 100);

    assertThat(countQueued(small, request -> request.stream().equals("other"))).isEqualTo(100);
  }

  /** Without a rescan, only the cursors can bring back what the cache has refused or evicted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void sendsEveryLaneOnceWithoutARescan(int seed) {
    var random = new SplittableRandom(seed);
    var settings = new PartitionSettings(Duration.ofDays(1), () -> false);
    var small = new PartitionFixture(KEYS_ONLY, settings.withMaxLaneCount(4 << seed));
    small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("chat")));
    small.permitsAvailable = false;
    int obligationCount = 0;
    for (int step = 0; step < 300; step++) {
      int count = 1 << random.nextInt(7);
      obligationCount += count;
      recordLanes(
          small,
          "s" + random.nextInt(1 << random.nextInt(7)),
          count,
          index ->
              createObligation("t" + random.nextInt(200))
                  .setProvider(random.nextInt(4) == 0 ? "chat" : PROVIDER)
                  .setAccount("a" + random.nextInt(1 << random.nextInt(seed % 2 == 0 ? 4 : 12)))
                  .setNotBeforeMs(
                      random.nextInt(4) > 0 ? 0 : small.getWallMs() + random.nextInt(200_000)));
      String account = "a" + random.nextInt(3);
      small.grantPermits(request -> !request.account().equals(account), random.nextInt(30));
      small.advanceTime(Duration.ofMillis(1L << random.nextInt(13)));
      if (random.nextInt(100) == 0) {
        small.changeLeader();
      }
    }

    small.advanceTime(Duration.ofSeconds(200));
    small.grantPermits();
    small.advanceTime(Duration.ofSeconds(20));

    assertThat(small.calls)
        .extracting(ProviderCall::id)
        .hasSize(obligationCount)
        .doesNotHaveDuplicates();
  }

  @Test
  void exceedsItsFixedPartWhileTheNodeHasMemoryAndReturnsIt() {
    var memory = new PartitionMemory(64 << 20);
    memory.setReplicaCount(100);
    var small = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    small.permitsAvailable = false;
    recordLanes(small, "s", "", "t", 9_000);
    long usedBytes = memory.extraLanes.getUsed();
    int cachedCount = small.queuedRequests.size();
    assertThat(usedBytes).isBetween(memory.extraLanes.getLimit() / 2, memory.extraLanes.getLimit());
    assertThat(cachedCount)
        .isEqualTo(memory.scaleLimit(8_192) + usedBytes / 1_024)
        .isLessThan(9_000);

    small.changeLeader();
    small.advanceTime(Duration.ofSeconds(1));
    assertThat(memory.extraLanes.getUsed()).isEqualTo(usedBytes);

    small.grantPermits();
    small.advanceTime(Duration.ofSeconds(5));
    assertThat(small.calls.size()).isEqualTo(9_000);
    assertThat(memory.extraLanes.getUsed()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 90", "20, 3, 90", "200, 3, 90", "1600, 3, 90", "1, 2, 120"})
  void pendingJobsTakeTurnsInAFullCache(int streamCount, int featureVersion, int roundSeconds) {
    int jobCount = 4 * CAPACITY;
    var small =
        new PartitionFixture(
            EffectTestBase.KEYS_AND_LOOKUP,
            PartitionSettings.DEFAULT.withMaxLaneCount(CAPACITY),
            featureVersion);
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    for (int index = 0; index < streamCount; index++) {
      recordLanes(small, "s" + index, "", "t", jobCount / streamCount);
    }

    for (int round = 0; round < 3; round++) {
      small.advanceTime(Duration.ofSeconds(roundSeconds));
      assertThat(small.calls.stream().map(ProviderCall::id).distinct().count()).isEqualTo(jobCount);
      small.calls.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "s9", "zzzzzzzz"})
  void newLeaderQueuesADoubtBesideAFullCache(String stream) {
    var small = createSmallFixture(KEYS_ONLY);
    small.processor = event -> List.of(createObligation("t").build());
    small.stallsCall = call -> true;
    small.append(stream, createEvent("a", "t"));
    small.permitsAvailable = false;
    for (int index = 0; index < 4 * CAPACITY; index++) {
      small.append("s-" + index, createEvent("a", "t"));
    }

    small.restart();
    small.advanceTime(Duration.ofSeconds(10));

    assertThat(small.queuedRequests.values())
        .extracting(each -> each.request().stream())
        .contains(stream);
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
  void uncachedAcceptedLanesArePolledBesideABacklogOfSends() {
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
  void pausedAccountDoesNotStopThePollsOfOthers() {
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
  void refusalTimeoutCountsTheTimeOutsideTheCache() {
    PartitionFixture small = createSmallFixture();
    small.changeProvider(provider -> provider.setRefusalTimeoutMs(600_000));
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_REFUSED;
    small.append("s", createEvent("a", "t"));

    small.advanceTime(Duration.ofSeconds(590));
    assertThat(getCounts(small).getOpenCount()).isEqualTo(SMALL_BACKLOG_COUNT);
    small.advanceTime(Duration.ofSeconds(310));

    assertThat(getCounts(small).getOpenCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, CAPACITY})
  void fullCacheKeepsThePauseOfResendsAfterAnEarlyDenial(int capacity) {
    PartitionFixture small = createSmallFixture(EffectTestBase.LOOKUP, capacity);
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

    small.advanceTime(Duration.ofSeconds(10));
    IntStream.range(0, 4).forEach(index -> recordLanes(small, "new-" + index, "", "t", 1));
    small.advanceTime(Duration.ofSeconds(34)); // The attempt lapses after 15 s.
    assertThat(small.getObligation("denied", 1).getOpen().getHistory().getAttemptCount()).isOne();
    small.advanceTime(Duration.ofSeconds(2));

    assertThat(small.getObligation("denied", 1).getOpen().getHistory().getAttemptCount())
        .isEqualTo(2);
  }

  @Test
  void resolutionWaitsForAFormerLeaderBesideAFullCache() {
    var small = createSmallFixture(EffectTestBase.LOOKUP);
    small.processor = event -> List.of(createObligation("t").build());
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    small.append("zzzzzzzz", createEvent("a", "t"));
    for (int index = 0; index < 4 * CAPACITY; index++) {
      small.append("s-" + index, createEvent("a", "t"));
    }
    small.advanceTime(Duration.ofSeconds(30));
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

  /** The jobs may be aborted only from 90 s on, and an abort after 105 s proves nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsUncachedJobsBeforeTheProviderForgetsThem(boolean changesLeader) {
    PartitionFixture small = createSmallFixture(Contract.newBuilder().setAbort(true).build(), 8);
    small.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_SEND
                ? EvidenceKind.EVIDENCE_KIND_PENDING
                : EvidenceKind.EVIDENCE_KIND_ABORTED;
    IntStream.range(0, 40).forEach(index -> recordLanes(small, "s" + index, "a", "t", 1));
    small.advanceTime(Duration.ofSeconds(50));
    // These jobs are not due until after the others' retention, and come first in the index.
    IntStream.range(0, 16).forEach(index -> recordLanes(small, "n" + index, "a", "t", 1));
    assertThat(small.calls).hasSize(56);

    for (int second = 50; second < 110; second++) {
      small.advanceTime(Duration.ofSeconds(1));
      if (changesLeader) {
        small.changeLeader();
      }
    }

    assertThat(small.calls).filteredOn(call -> call.kind() == CallKind.CALL_KIND_ABORT).hasSize(40);
    assertThat(getCounts(small).getFailedCount()).isEqualTo(40);
  }

  @Test
  @ExpectedToFail(
      value = "A lane that RetentionScanner has loaded is evicted while it waits for a permit",
      withExceptions = AssertionError.class)
  void abortsUncachedJobsThatWaitForPermitsWithinTheRetention() {
    assertRateLimitedAbortsWithinRetention(8);
  }

  /** The control of the test above: the same rate of permits suffices if no lane is evicted. */
  @Test
  void abortsCachedJobsThatWaitForPermitsWithinTheRetention() {
    assertRateLimitedAbortsWithinRetention(CAPACITY);
  }

  /**
   * No term is long enough for a cached lane to expire, and a lookup after 105 s proves nothing.
   */
  @Test
  void pollsUncachedAcceptedJobsBeforeTheProviderForgetsThem() {
    PartitionFixture small = createSmallFixture(Contract.newBuilder().setLookupLagMs(0).build(), 8);
    small.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    IntStream.range(0, 40).forEach(index -> recordLanes(small, "s" + index, "a", "t", 1));
    assertThat(small.calls).filteredOn(call -> call.kind() == CallKind.CALL_KIND_SEND).hasSize(40);
    small.calls.clear();

    for (int second = 0; second < 104; second++) {
      small.changeLeader();
      small.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(small.calls.stream().map(call -> call.id().stream()).distinct()).hasSize(40);
  }

  @Test
  void evictedLanesLeaveNoWaiterDuringAnOutageOfTheArchive() {
    PartitionFixture small = createSmallFixture(KEYS_ONLY);
    small.uploadsStalled = true;
    small.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));

    for (int index = 0; index < 20 * CAPACITY; index++) {
      recordLanes(small, "s" + index, "a", "t", 1);
    }
    small.advanceTime(Duration.ofSeconds(10));

    assertThat(FieldSupport.EXTRACTION.fieldValue("leader", Object.class, small.partition))
        .extracting("context.barrier.waiters", InstanceOfAssertFactories.COLLECTION)
        .hasSizeBetween(1, 2 * CAPACITY);
    small.uploadsStalled = false;
    small.uploadLog();
    small.advanceTime(Duration.ofMinutes(2));
    assertThat(small.calls).hasSize(20 * CAPACITY);
  }

  /**
   * The abort of an evicted job is allowed from 90 s on, and proves nothing after 105 s. For a job
   * that stays cached, both times are 11.25 s later. Either interval has 75 permits for 30 aborts.
   */
  private static void assertRateLimitedAbortsWithinRetention(int capacity) {
    int jobCount = 30;
    List<String> otherProviders = List.of("chat", "mail", "search", "storage");
    PartitionFixture small =
        createSmallFixture(Contract.newBuilder().setAbort(true).build(), capacity);
    for (String name : otherProviders) {
      small.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName(name)));
    }
    small.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_SEND
                ? EvidenceKind.EVIDENCE_KIND_PENDING
                : EvidenceKind.EVIDENCE_KIND_ABORTED;
    IntStream.range(0, jobCount).forEach(index -> recordLanes(small, "s" + index, "a", "t", 1));
    small.advanceTime(Duration.ofSeconds(50));
    // These jobs compete for the cache, but need no call before 140 s.
    for (int index = 0; index < 16; index++) {
      recordLanes(small, "n" + index, "a", "t", 1);
      String provider = otherProviders.get(index % otherProviders.size());
      recordLanes(small, "other" + index, 1, unused -> createObligation("t").setProvider(provider));
    }
    small.permitsAvailable = false;

    for (int timeMs = 50_000; timeMs < 120_000; timeMs += 200) {
      small.advanceTime(Duration.ofMillis(200));
      small.grantPermits(request -> true, 1);
    }
    small.grantPermits();
    small.advanceTime(Duration.ofMinutes(30));

    assertThat(IntStream.range(0, jobCount))
        .extracting(
            index -> small.getObligation("s" + index, 1).getSettled().getOutcome().getCause())
        .containsOnly(Cause.CAUSE_DECLINED);
  }

  private static PartitionFixture createSmallFixture() {
    return createSmallFixture(EffectTestBase.KEYS_AND_LOOKUP);
  }

  private static PartitionFixture createSmallFixture(Contract contract) {
    return createSmallFixture(contract, CAPACITY);
  }

  /** Returns a partition whose cache holds a fraction of the lanes that each event records. */
  private static PartitionFixture createSmallFixture(Contract contract, int capacity) {
    var small =
        new PartitionFixture(contract, PartitionSettings.DEFAULT.withMaxLaneCount(capacity));
    small.processor =
        event ->
            IntStream.range(0, SMALL_BACKLOG_COUNT)
                .mapToObj(index -> createObligation("t" + index).build())
                .toList();
    return small;
  }

  private static void recordLanes(
      PartitionFixture fixture, String stream, String account, String targetPrefix, int count) {
    recordLanes(
        fixture,
        stream,
        count,
        index -> createObligation(targetPrefix + index).setAccount(account));
  }

  private static void recordLanes(
      PartitionFixture fixture,
      String stream,
      int count,
      IntFunction<ObligationRequest.Builder> createRequest) {
    fixture.processor =
        event ->
            IntStream.range(0, count)
                .mapToObj(index -> createRequest.apply(index).build())
                .toList();
    fixture.append(stream, createEvent("e" + fixture.entryCount, "t"));
  }

  private static int countQueued(PartitionFixture fixture, Predicate<PermitRequest> filter) {
    return (int)
        fixture.queuedRequests.values().stream()
            .filter(queued -> filter.test(queued.request()))
            .count();
  }

  private static long getFulfilledCount(PartitionFixture fixture, String provider) {
    return fixture.getStatistics().getProvidersOrThrow(provider).getCounts().getFulfilledCount();
  }

  private static ProviderCounts getCounts(PartitionFixture fixture) {
    return fixture.getStatistics().getProvidersOrThrow(PROVIDER).getCounts();
  }
}
