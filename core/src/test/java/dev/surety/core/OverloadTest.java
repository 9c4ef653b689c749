package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.Permit;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProviderCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More appends than a partition commits, in virtual time. An entry takes 100 ms to commit. */
class OverloadTest {
  private static final Duration COMMIT_TIME = Duration.ofMillis(100);

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final List<Reply> replies = new ArrayList<>();
  private final Random random = new Random(1);
  private int eventCount;

  private record Reply(String stream, boolean refused, long latencyMs, int retryAfterMs) {}

  @BeforeEach
  void finishInitialDeploy() {
    fixture.advanceTime(Duration.ofSeconds(20));
  }

  @Test
  void refusesNoAppendOfABurstAfterADeploy() {
    replaceWorker();
    // It takes the partition 4 s, and each effect is late.
    for (int index = 0; index < 10_000; index++) {
      submitAppend("burst-" + index);
    }
    for (int step = 0; step < 45; step++) {
      grantPermits(100);
      submitAppend("busy");
      runCommits(1);
    }
    runCommits(2);

    assertThat(replies).hasSize(eventCount).noneMatch(Reply::refused);
  }

  @ParameterizedTest
  @ValueSource(strings = {"no worker", "hung worker", "no permit", "hung calls", "no upload"})
  void refusesNoAppendWhileWorkCannotFinishNorWhileItCatchesUp(String outage) {
    switch (outage) {
      case "no worker" -> fixture.partition.removeWorker(fixture);
      case "hung worker" -> fixture.workerResponds = false;
      case "no permit" -> fixture.permitsAvailable = false;
      case "hung calls" -> fixture.stallsCall = call -> true;
      default -> {
        fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
        fixture.uploadLog();
        fixture.uploadsStalled = true;
      }
    }
    offerAppends(150, 100, () -> {});
    assertThat(countFulfilled()).isZero();

    fixture.workerResponds = true;
    fixture.stallsCall = call -> false;
    fixture.finishStalledCalls();
    if (outage.endsWith("worker")) {
      replaceWorker();
    } else if (outage.equals("no upload")) {
      fixture.uploadsStalled = false;
      fixture.uploadLog();
    }
    offerAppends(150, 100, () -> grantPermits(250));
    runCommits(20);

    assertThat(replies).hasSize(eventCount).noneMatch(Reply::refused);
    assertThat(countFulfilled()).isGreaterThan(15_000);
  }

  @Test
  void refusesNoAppendWhileTheBacklogOfADeployDrainsSlowly() {
    fixture.partition.removeWorker(fixture);
    offerAppends(300, 120, () -> {});
    fixture.partition.addWorker(fixture);

    offerAppends(250, 120, () -> grantPermits(130));

    assertThat(replies).noneMatch(Reply::refused);
  }

  /** On starved cores, the backlog takes a minute, and leaders change meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNoAppendOfABurstLateInASlowDeploy(boolean changesLeader) {
    fixture.partition.removeWorker(fixture);
    offerAppends(100, 100, () -> {});
    fixture.partition.addWorker(fixture);
    offerAppends(150, 10, () -> grantPermits(20));
    if (changesLeader) {
      fixture.resumeCommits();
      fixture.changeLeader();
    }
    offerAppends(50, 10, () -> grantPermits(20));

    offerAppends(1, 10_000, () -> grantPermits(20));
    offerAppends(50, 10, () -> grantPermits(20));
    runCommits(2);

    assertThat(countFulfilled()).as("outcomes of the backlog").isBetween(4000L, 6000L);
    assertThat(replies).hasSize(eventCount).noneMatch(Reply::refused);
  }

  @Test
  void keepsTheQueueShortOnceTheBacklogOfADeployHasDrained() {
    replaceWorker();
    offerAppends(300, 560, () -> {});
    replies.clear();
    offerAppends(50, 560, () -> {});

    assertThat(replies).anyMatch(Reply::refused).allMatch(reply -> reply.latencyMs() <= 1500);
  }

  @Test
  void refusesNoAppendWhileTheBacklogOfAnOutageDrainsSlowly() {
    offerAppends(100, 120, () -> grantPermits(0));

    offerAppends(100, 120, () -> grantPermits(130));

    assertThat(replies).noneMatch(Reply::refused);
  }

  /** Each call that starts needs a connection, and an append waits for its whole round. */
  @Test
  void startsFewCallsOfABacklogInEachRoundBesideAppends() {
    offerAppends(100, 120, () -> grantPermits(0));
    offerAppends(55, 20, () -> grantPermits(0));
    int initialEntryCount = fixture.entries.size();
    replies.clear();

    offerAppends(3, 20, () -> grantPermits(3000));
    assertThat(countAttempts(initialEntryCount)).isBetween(500L, 2000L);

    offerAppends(60, 20, () -> grantPermits(3000));
    assertThat(replies).allMatch(reply -> !reply.refused() && reply.latencyMs() <= 200);
    assertThat(countOpen()).isLessThan(200);
  }

  @Test
  void keepsFewCallsOfABacklogInFlightBesideAppends() {
    offerAppends(50, 120, () -> grantPermits(0));
    offerAppends(55, 2, () -> grantPermits(0));
    int initialEntryCount = fixture.entries.size();
    fixture.stallsCall = call -> true;

    offerAppends(10, 2, () -> grantPermits(500));

    assertThat(countAttempts(initialEntryCount)).isBetween(400L, 600L);
  }

  @Test
  void startsAllCallsOfABacklogAtOnceWithoutAppends() {
    offerAppends(50, 120, () -> grantPermits(0));
    runCommits(55);
    int initialEntryCount = fixture.entries.size();

    grantPermits(3000);
    runCommits(1);

    assertThat(countAttempts(initialEntryCount)).isGreaterThanOrEqualTo(3000);
  }

  /** The appends and their commits alone keep the log above the limit for a backlog. */
  @Test
  void drainsABacklogWhileAppendsKeepTheLogBusy() {
    offerAppends(70, 300, () -> grantPermits(0));
    long initialOpenCount = countOpen();

    offerAppends(40, 300, () -> grantPermits(1000));

    assertThat(countOpen()).isLessThan(initialOpenCount - 1000);
  }

  @Test
  void asksProducersToWaitLongerTheMoreItRefuses() {
    fixture.processor = event -> List.of();
    offerAppends(50, 425, () -> {});
    assertThat(replies)
        .filteredOn(Reply::refused)
        .isNotEmpty()
        .allMatch(reply -> reply.retryAfterMs() == 1000);

    offerAppends(100, 1700, () -> {});
    assertThat(replies.stream().filter(Reply::refused).toList().getLast().retryAfterMs())
        .isEqualTo(5000);
  }

  @Test
  void refusesTheWaitingAppendsOfAStalledLogBeforeTheirClientsTimeOut() {
    fixture.commitsStalled = true;
    for (int index = 0; index < 1000; index++) {
      submitAppend("s" + index);
    }
    fixture.advanceTime(Duration.ofSeconds(6));
    List<Reply> refusals = List.copyOf(replies);
    fixture.resumeCommits();

    assertThat(refusals).hasSizeGreaterThan(700).allMatch(Reply::refused);
    assertThat(replies).hasSize(1000);
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .filteredOn(Command::hasAppend)
        .hasSize(1000 - refusals.size());
  }

  /** On starved cores, one round of the log can take that long while new workers catch up. */
  @Test
  void refusesNoAppendOfADeployWhileTheLogStallsForLessThanTheLongestWait() {
    replaceWorker();
    offerAppendsToStalledLog(45);
    runCommits(10);

    assertThat(replies).hasSize(eventCount).noneMatch(Reply::refused);
  }

  /** Each round of the log takes 2 s, and the commits of the backlog need several. */
  @Test
  void refusesNoAppendOfADeployWhoseCommitsDelayTheLog() {
    fixture.partition.removeWorker(fixture);
    for (int index = 0; index < 30_000; index++) {
      fixture.append("s" + index, createEvent("1", "t"));
    }
    fixture.commitsStalled = true;
    fixture.partition.addWorker(fixture);

    for (int round = 0; round < 10; round++) {
      submitAppend("live");
      fixture.advanceTime(Duration.ofSeconds(2));
      fixture.applyStalledCommits();
    }

    assertThat(replies).hasSizeGreaterThanOrEqualTo(9).noneMatch(Reply::refused);
  }

  /** The base window would admit 2,400 and 800 appends a second. */
  @ParameterizedTest
  @CsvSource({"100, 3000", "300, 1500"})
  void admitsMoreAppendsAtATimeWhileCommitsAreSlow(int commitMs, int appendsPerSecond) {
    fixture.processor = event -> List.of();
    fixture.commitsStalled = true;
    for (int timeMs = 0; timeMs < 12_000; timeMs += commitMs) {
      for (int index = 0; index < appendsPerSecond * commitMs / 1000; index++) {
        submitAppend("s" + random.nextInt(20_000));
      }
      fixture.advanceTime(Duration.ofMillis(commitMs));
      fixture.applyStalledCommits();
    }

    assertThat(replies).hasSize(eventCount).noneMatch(Reply::refused);
    assertThat(replies.getLast().latencyMs()).isEqualTo(commitMs);
  }

  /** Three entries are in flight, and the appends of the next 2 s are in the log's queue. */
  @Test
  void keepsAppendsOutOfAStalledLogAndRefusesThemAtOnceAfterTheLongestWait() {
    offerAppendsToStalledLog(120);

    assertThat(replies)
        .hasSize(120 - 3 - 20)
        .allMatch(reply -> reply.refused() && reply.latencyMs() <= 5250);
    assertThat(replies).filteredOn(reply -> reply.latencyMs() == 0).hasSize(120 - 3 - 50);
    fixture.resumeCommits();
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .filteredOn(Command::hasAppend)
        .hasSize(3 + 20);
    assertThat(fixture.append("s", createEvent("later", "t")).hasAppend()).isTrue();
  }

  @Test
  void refusesTheHeaviestStreamAndServesTheOthersAtOnce() {
    for (int step = 0; step < 100; step++) {
      for (int index = 0; index < 1000; index++) {
        submitAppend("heavy");
      }
      for (int index = 0; index < 20; index++) {
        submitAppend("light-" + index);
      }
      runCommits(1);
    }
    runCommits(200);

    assertThat(replies).hasSize(eventCount).anyMatch(Reply::refused);
    assertThat(replies)
        .filteredOn(reply -> !reply.stream().equals("heavy"))
        .allMatch(reply -> !reply.refused() && reply.latencyMs() <= 300);
  }

  @Test
  void keepsTheQueueShortUnderUniformOverload() {
    fixture.processor = event -> List.of();
    offerAppends(100, 1000, () -> {});
    replies.clear();
    offerAppends(100, 1000, () -> {});

    assertThat(replies).allMatch(reply -> reply.latencyMs() <= 1500);
    assertThat(replies.stream().filter(reply -> !reply.refused())).hasSizeBetween(30_000, 40_000);
    fixture.resumeCommits();
    assertThat(fixture.entries)
        .allMatch(
            entry -> entry.getCommandsList().stream().filter(Command::hasAppend).count() <= 362);
  }

  @Test
  void admitsNoMoreThanTheOutcomesCanFollow() {
    runWithPermits(120);

    assertThat(replies.stream().filter(reply -> !reply.refused())).hasSizeBetween(10_000, 14_000);
    assertThat(fixture.queuedRequests).as("lanes that wait").hasSizeLessThan(2000);
  }

  @Test
  void stopsTheGrowthOfTheBacklogAfterADeployDuringOverload() {
    assertThat(measureBacklogGrowth(() -> {})).isLessThan(10_000);
  }

  @Test
  void stopsTheGrowthOfTheBacklogWhileWorkersKeepChanging() {
    assertThat(measureBacklogGrowth(this::replaceWorker)).isLessThan(10_000);
  }

  @Test
  void admitsFewerAppendsIfEachHasManyObligations() {
    fixture.processor =
        event ->
            IntStream.range(0, 10)
                .mapToObj(index -> PartitionFixture.createObligation("t" + index).build())
                .toList();

    offerAppends(200, 100, () -> grantPermits(200));
    long initialCount = countFulfilled();
    offerAppends(100, 100, () -> grantPermits(200));

    assertThat(countFulfilled() - initialCount).isGreaterThan(18_000);
    assertThat(fixture.queuedRequests.size()).as("lanes that wait").isLessThan(4000);
  }

  @Test
  void admitsAtTheFullRateBesideADeclaredLimit() {
    fixture.configure(
        configuration -> {
          configuration.getProvidersBuilder(0).setVersion(2).getLimitBuilder().setConcurrency(120);
          return configuration;
        });
    runWithPermits(120);

    assertThat(replies.stream().filter(reply -> !reply.refused())).hasSizeGreaterThan(20_000);
  }

  @Test
  void admitsAtTheFullRateWhileUploadsTakeHalfASecond() {
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    fixture.uploadsStalled = true;
    for (int uploadCount = 0; uploadCount < 30; uploadCount++) {
      fixture.uploadLog();
      offerAppends(5, 200, () -> {});
    }

    assertThat(replies).noneMatch(Reply::refused);
    assertThat(countFulfilled()).isGreaterThan(25_000);
  }

  @Test
  void admitsAtTheFullRateBesideASlowProvider() {
    runWithPermits(5);

    assertThat(replies.stream().filter(reply -> !reply.refused())).hasSizeGreaterThan(20_000);
  }

  @ParameterizedTest
  @CsvSource({"large, 58, 62", "other, 10, 22"})
  void largeAppendsLeaveTheLogIdleOnlyWhileAnotherStreamUsesIt(
      String smallStream, int minCount, int maxCount) {
    Event large =
        createEvent("", "t").toBuilder().setData(ByteString.copyFrom(new byte[1 << 20])).build();
    fixture.processor = event -> List.of();
    fixture.workerResponds = false;
    for (int step = 0; step < 30; step++) {
      for (int index = 0; index < 2; index++) {
        submitAppend("large", large);
      }
      submitAppend(smallStream);
      runCommits(1);
    }

    assertThat(
            fixture.entries.stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .filter(command -> command.getSerializedSize() > 1 << 20)
                .count())
        .isBetween((long) minCount, (long) maxCount);
  }

  /** Returns the growth of the open obligations from 40 to 70 s after a deploy during overload. */
  private long measureBacklogGrowth(Runnable after40Seconds) {
    runWithPermits(120);
    replaceWorker();
    offerAppends(400, 400, () -> grantPermits(120));
    long initialOpenCount = countOpen();
    after40Seconds.run();
    offerAppends(300, 400, () -> grantPermits(120));
    return countOpen() - initialOpenCount;
  }

  private long countAttempts(int firstEntryIndex) {
    return fixture.entries.stream()
        .skip(firstEntryIndex)
        .flatMap(entry -> entry.getCommandsList().stream())
        .filter(Command::hasStartAttempt)
        .count();
  }

  private long countOpen() {
    return fixture.partition.getState().getProviderCounts().values().stream()
        .mapToLong(ProviderCounts::getOpenCount)
        .sum();
  }

  /** Offers 4,000 appends a second for 30 s, and keeps the replies of the last 10 s. */
  private void runWithPermits(int permitsPerCommit) {
    offerAppends(200, 400, () -> grantPermits(permitsPerCommit));
    replies.clear();
    offerAppends(100, 400, () -> grantPermits(permitsPerCommit));
  }

  private void offerAppends(int commitCount, int appendsPerCommit, Runnable beforeCommit) {
    for (int step = 0; step < commitCount; step++) {
      beforeCommit.run();
      for (int index = 0; index < appendsPerCommit; index++) {
        submitAppend("s" + random.nextInt(20_000));
      }
      runCommits(1);
    }
  }

  private void offerAppendsToStalledLog(int appendCount) {
    fixture.commitsStalled = true;
    for (int index = 0; index < appendCount; index++) {
      submitAppend("s" + index);
      fixture.advanceTime(COMMIT_TIME);
    }
  }

  private void replaceWorker() {
    fixture.partition.removeWorker(fixture);
    fixture.partition.addWorker(fixture);
  }

  private long countFulfilled() {
    return fixture.partition.getState().getProviderCounts().values().stream()
        .mapToLong(ProviderCounts::getFulfilledCount)
        .sum();
  }

  private void grantPermits(int count) {
    fixture.permitsAvailable = true;
    List<Runnable> grants = new ArrayList<>();
    for (var ticket : fixture.queuedRequests.keySet().stream().limit(count).toList()) {
      var queued = fixture.queuedRequests.remove(ticket);
      Permit permit = fixture.tryAcquire(queued.request());
      grants.add(() -> queued.onGrant().accept(permit));
    }
    fixture.permitsAvailable = false;
    grants.forEach(Runnable::run);
  }

  private void submitAppend(String stream) {
    submitAppend(stream, createEvent("", "t"));
  }

  private void submitAppend(String stream, Event event) {
    long startMs = fixture.getWallMs();
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setAppend(
                AppendRequest.newBuilder().addEvents(event.toBuilder().setId("e" + eventCount++)))
            .build(),
        response ->
            replies.add(
                new Reply(
                    stream,
                    response.getError().getCode() == ErrorCode.ERROR_CODE_OVERLOADED,
                    fixture.getWallMs() - startMs,
                    response.getError().getRetryAfterMs())));
  }

  private void runCommits(int count) {
    for (int index = 0; index < count; index++) {
      fixture.commitsStalled = true;
      fixture.advanceTime(COMMIT_TIME);
      fixture.applyStalledCommits();
    }
  }
}
