package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RETRY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorBuild;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several versions or builds of one processor take turns at a stream. */
class MixedCodeTest extends OperatorTestBase {
  /** Stores the same entries for each event. Its build id is also its start time. */
  private final class Worker implements WorkerLink {
    final Deque<Delivery> deliveries = new ArrayDeque<>();
    final List<Long> replayedOffsets = new ArrayList<>();
    final ProcessorDefinition definition;
    final long buildId;
    final List<StateEntry> entries;
    boolean fails;
    boolean silent;
    boolean recordsObligations;

    Worker(int version, int stateVersion, long buildId, List<StateEntry> entries) {
      this.buildId = buildId;
      this.entries = entries;
      definition =
          fixture.partition.getConfiguration().getProcessors(0).toBuilder()
              .setVersion(version)
              .setStateVersion(stateVersion)
              .build();
    }

    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder()
          .setWorkerId("worker-" + buildId)
          .setSupportsRerun(true)
          .setStartedAtMs(buildId)
          .addProcessors(definition)
          .putBuildIds("main", buildId)
          .build();
    }

    @Override
    public boolean isSilent() {
      return silent;
    }

    @Override
    public void sendDeliveries(List<Delivery> batch) {
      deliveries.addAll(batch);
    }

    /** Processes one event, if it has a delivery. */
    void answerDelivery() {
      Delivery delivery = deliveries.pollFirst();
      if (delivery == null) {
        return;
      }
      DeliveredEvent event = delivery.getEvents(0);
      if (event.getOffset() < delivery.getRebuildUntilOffset()) {
        replayedOffsets.add(event.getOffset());
      }
      DeliveryResult.Builder result = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch());
      if (fails) {
        result.setError("failed");
      } else {
        result.setProcessedCount(1).addAllStateChanges(entries);
        if (recordsObligations) {
          recordCharge(
              event.getEvent(), result.addOutputsBuilder().setSourceOffset(event.getOffset()));
        }
      }
      fixture.partition.handleDeliveryResult(this, result.build());
      fixture.advanceTime(Duration.ofSeconds(2));
    }
  }

  private final List<Worker> connectedWorkers = new ArrayList<>();

  @BeforeEach
  void removeDefaultWorker() {
    fixture.partition.removeWorker(fixture);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 3000", "false, 3000"})
  void laterCodeKeepsAStateThatARerunHasReproduced(boolean raisesVersion, int keyCount) {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(keyCount)));
    deployWorker(new Worker(raisesVersion ? 2 : 1, 0, 2, createEntries(keyCount)));
    processEvents("usage1", "usage2");
    rerunEvents(deployWorker(first));

    Worker third = deployWorker(new Worker(raisesVersion ? 3 : 1, 0, 3, List.of()));
    processEvents("usage3");

    assertThat(third.replayedOffsets).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newerCodeKeepsTheRebuiltStateOfAStreamThatItHasNotChanged(boolean raisesVersion) {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(2)));
    processEvents("usage1");
    Worker second = deployWorker(new Worker(raisesVersion ? 2 : 1, 0, 2, List.of()));
    rerunEvents(deployWorker(new Worker(1, 0, first.buildId, createEntries(1))));

    deployWorker(second);
    processEvents("usage2");

    assertThat(second.replayedOffsets).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 3000", "false, 3000"})
  void retryRebuildsOnceIfARerunHasDroppedAKey(boolean raisesVersion, int keyCount) {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(keyCount)));
    Worker second =
        deployWorker(new Worker(raisesVersion ? 2 : 1, 0, 2, createEntries(keyCount + 1)));
    processEvents("usage1");
    rerunEvents(deployWorker(first));
    processEvents("usage2");
    rerunEvents(first); // Reproduces the state of the first rerun.

    deployWorker(second);
    processEvents("usage3", "usage4");
    assertStreamAwaitsDecision(second);
    runAction(BULK_ACTION_RETRY);
    runWorkers();

    assertThat(second.replayedOffsets).hasSize(2).startsWith(0L);
    assertStreamIsProcessed();
  }

  @Test
  void laterVersionKeepsAStateThatARerunHasCorrected() {
    deployWorker(new Worker(2, 0, 2, createEntries(2)));
    processEvents("usage1");
    rerunEvents(deployWorker(new Worker(1, 0, 1, createEntries(1))));

    Worker third = deployWorker(new Worker(3, 0, 3, createEntries(3)));
    processEvents("usage2");
    assertStreamAwaitsDecision(third);
    skipEvent(getFailure().getEventOffset());
    fixture.runUntilIdle();

    assertThat(third.deliveries.getFirst().getEvents(0).getEvent().getId()).isEqualTo("usage2");
    assertThat(third.deliveries.getFirst().getStateList())
        .extracting(StateEntry::getKey)
        .containsExactly("key-0");
    assertThat(listActions("skip_rebuild")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterCodeIsParkedIfARerunHasChangedOnlyAScalar(boolean raisesVersion) {
    Worker first = deployWorker(new Worker(1, 0, 1, createCounter(1)));
    processEvents("usage1");
    deployWorker(new Worker(raisesVersion ? 2 : 1, 0, 2, createCounter(2)));
    processEvents("usage2");
    rerunEvents(deployWorker(first));

    Worker third = deployWorker(new Worker(raisesVersion ? 3 : 1, 0, 3, List.of()));
    processEvents("usage3");
    assertStreamAwaitsDecision(third);
    skipEvent(getFailure().getEventOffset());
    runWorkers();

    assertThat(third.replayedOffsets).isEmpty();
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false", "false, false"})
  void laterCodeIsParkedIfACorrectedScalarCanRecordAnEffect(
      boolean raisesVersion, boolean isImported) {
    Worker first = deployWorker(new Worker(1, 0, 1, createCounter(1)));
    Worker second = deployWorker(new Worker(raisesVersion ? 2 : 1, 0, 2, createCounter(2)));
    second.recordsObligations = !isImported;
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setAppend(
                AppendRequest.newBuilder()
                    .setImported(isImported)
                    .addEvents(PartitionFixture.createEvent("usage1", "usage"))));
    runWorkers();
    second.recordsObligations = false;
    processEvents("usage2");
    rerunEvents(deployWorker(first));

    Worker third = deployWorker(new Worker(raisesVersion ? 3 : 1, 0, 3, List.of()));
    processEvents("usage3");

    assertStreamAwaitsDecision(third);
  }

  @Test
  void olderBuildContinuesAStreamThatAwaitsADecisionAfterARollingRollback() {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    Worker second = deployWorker(new Worker(1, 0, 2, createEntries(2)));
    processEvents("usage1");
    rerunEvents(deployWorker(first));
    deployWorker(second);
    processEvents("usage2");
    connectWorker(first);
    runWorkers();
    assertStreamAwaitsDecision(second);

    disconnectWorker(second);
    runWorkers();

    assertStreamIsProcessed();
    deployWorker(second);
    processEvents("usage3");
    assertStreamAwaitsDecision(second);
  }

  @Test
  void rolledBackCodeContinuesAStreamThatAwaitsADecision() {
    Worker second = deployWorker(new Worker(2, 0, 2, createEntries(2)));
    processEvents("usage1");
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    rerunEvents(first);
    deployWorker(second);
    processEvents("usage2");
    assertStreamAwaitsDecision(second);

    deployWorker(first);

    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondRerunDoesNotSilentlyDropTheStateOfTheFirst(boolean finishesFirstRerun) {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    processEvents("usage1", "usage2");
    Worker second = deployWorker(new Worker(2, 0, 2, createEntries(2)));
    runAction(BULK_ACTION_RERUN);
    second.answerDelivery();
    if (finishesFirstRerun) {
      runWorkers();
    }
    deployWorker(first, /* runsWorker= */ false);
    rerunEvents(first);
    second.replayedOffsets.clear();

    deployWorker(second);
    processEvents("usage3");

    assertStreamAwaitsDecision(second);
  }

  @Test
  void olderBuildGetsEventsWhileAFailedOneWaitsForTheCreditOfTheNewest() {
    Worker older = deployWorker(new Worker(1, 0, 1, List.of()));
    older.fails = true;
    processEvents("usage1");
    Worker newer = connectWorker(new Worker(1, 0, 2, List.of()));
    newer.fails = true;
    runWorkers();
    for (int index = 0; index < 1100; index++) {
      fixture.append("other-" + index, PartitionFixture.createEvent("usage1", "usage"));
    }
    runAction(BULK_ACTION_RETRY);
    // The event fails again at the older build, while the newest has no credit.
    for (int count = 0; count < 700; count++) {
      older.fails =
          !older.deliveries.isEmpty() && older.deliveries.getFirst().getStream().equals(STREAM);
      older.answerDelivery();
    }
    assertThat(getFailure().getFailureCount()).isEqualTo(1);

    fixture.append("last", PartitionFixture.createEvent("usage1", "usage"));

    assertThat(older.deliveries).extracting(Delivery::getStream).containsExactly("last");
    newer.fails = false;
    while (!newer.deliveries.isEmpty()) {
      newer.answerDelivery();
    }
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ordersTheBuildsAtTheUpgradeByTheStartOfTheirWorkers(boolean connectsInOrder) {
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND - 1));
    fixture.clearStore();
    fixture.restart();
    fixture.partition.removeWorker(fixture);
    for (long buildId : connectsInOrder ? List.of(1L, 2L) : List.of(2L, 1L)) {
      connectWorker(new Worker(1, 0, buildId, List.of()));
    }

    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(1L, 2L);
  }

  @Test
  void failingEventIsParkedAlthoughAStandbyRunsBetweenTheTries() {
    Worker newer = deployWorker(new Worker(2, 0, 2, List.of()));
    Worker standby = connectWorker(new Worker(1, 0, 1, List.of()));
    newer.fails = true;
    standby.fails = true;
    appendEvents("usage1");

    for (int count = 0; count < 4; count++) {
      answerOneDeliveryAndRestart(newer, standby);
    }

    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getProcessorVersion()).isEqualTo(2);
  }

  @Test
  void standbyRetriesAFailedEventOnceItIsRegistered() {
    Worker newer = deployWorker(new Worker(2, 0, 2, List.of()));
    Worker standby = connectWorker(new Worker(1, 0, 1, List.of()));
    newer.fails = true;
    appendEvents("usage1");
    newer.answerDelivery();
    disconnectWorker(newer);

    registerDefinition(standby.definition);
    runWorkers();

    assertThat(getCheckpoint().getCursor()).isEqualTo(1);
  }

  @Test
  void rebuildEndsAlthoughAStandbyRunsBetweenItsDeliveries() {
    deployWorker(new Worker(2, 0, 2, createEntries(1)));
    processEvents("usage1", "usage2", "usage3", "usage4", "usage5");
    Worker newer = deployWorker(new Worker(4, 1, 4, createEntries(1)), /* runsWorker= */ false);
    Worker standby = connectWorker(new Worker(3, 1, 3, createEntries(1)));

    for (int count = 0; count < 5; count++) {
      answerOneDeliveryAndRestart(newer, standby);
    }

    assertThat(newer.replayedOffsets).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void newestBuildTakesEveryRetryAndRebuild(long olderBuildId) {
    deployWorker(new Worker(1, 0, 9, createEntries(1)));
    processEvents("usage1", "usage2");
    disconnectWorker(connectedWorkers.getFirst());
    Worker older = connectWorker(new Worker(2, 1, olderBuildId, createEntries(1)));
    Worker newer = connectWorker(new Worker(2, 1, 5, createEntries(2)));
    registerDefinition(newer.definition);
    runWorkers();
    older.fails = true;

    processEvents("usage3", "usage4");

    assertThat(older.replayedOffsets).isEmpty();
    assertThat(newer.replayedOffsets).containsExactly(0L, 1L);
    assertThat(getCheckpoint().getCursor()).isEqualTo(4);
  }

  @Test
  void newestBuildRetriesWhatAnOlderOneHasParkedDuringItsSilence() {
    Worker older = deployWorker(new Worker(1, 0, 1, List.of()));
    Worker newer = connectWorker(new Worker(1, 0, 2, List.of()));
    older.fails = true;
    newer.silent = true;
    processEvents("usage1");
    assertThat(getFailure().getParked()).isTrue();

    newer.silent = false;
    runWorkers();

    assertThat(getCheckpoint().getCursor()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newerCodeIsNotParkedIfItHadOnlyBegunTheRebuildOfItsStateVersion(int interruptionCount) {
    deployWorker(new Worker(1, 0, 1, createCounter(1)));
    processEvents("usage1", "usage2", "usage3", "usage4", "usage5");
    var newest = new Worker(3, 1, 3, createCounter(3));
    var older = new Worker(2, 1, 2, createCounter(2));
    for (int count = 0; count < interruptionCount; count++) {
      deployWorker(newest, /* runsWorker= */ false).answerDelivery();
      deployWorker(older, /* runsWorker= */ false).answerDelivery();
    }
    runWorkers();

    deployWorker(newest);
    processEvents("usage6");

    assertStreamIsProcessed();
    // It has restarted the unfinished rebuild, and not the finished one.
    assertThat(newest.replayedOffsets).hasSize(interruptionCount).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newerCodeIsParkedIfItHadWrittenTheStateBeforeAnInterruptedRebuild(boolean isRerun) {
    Worker newest = deployWorker(new Worker(3, 1, 3, createCounter(3)));
    processEvents("usage1", "usage2", "usage3");
    if (isRerun) {
      runAction(BULK_ACTION_RERUN);
    } else {
      deployWorker(new Worker(1, 0, 1, createCounter(1)));
      deployWorker(newest, /* runsWorker= */ false);
    }
    newest.answerDelivery();
    deployWorker(new Worker(2, 1, 2, createCounter(2)), /* runsWorker= */ false);
    if (isRerun) {
      runAction(BULK_ACTION_RERUN);
    }
    runWorkers();
    newest.replayedOffsets.clear();

    deployWorker(newest);
    processEvents("usage4");

    assertStreamAwaitsDecision(newest);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacedVersionIsParkedIfARollbackHasPassedIt(int highestStateVersion) {
    Worker replaced = deployWorker(new Worker(2, 0, 2, createEntries(2)));
    processEvents("usage1");
    deployWorker(new Worker(3, highestStateVersion, 3, createEntries(2)));
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    if (highestStateVersion == 0) {
      rerunEvents(first);
    }

    deployWorker(replaced);
    processEvents("usage2");

    assertStreamAwaitsDecision(replaced);
  }

  @Test
  void newerCodeIsParkedIfARerunHasDroppedWhatItHadRebuilt() {
    deployWorker(new Worker(1, 0, 1, createCounter(1)));
    processEvents("usage1", "usage2");
    Worker newest = deployWorker(new Worker(3, 1, 3, createCounter(3)));
    rerunEvents(deployWorker(new Worker(2, 1, 2, createCounter(2))));
    newest.replayedOffsets.clear();

    deployWorker(newest);
    processEvents("usage3");

    assertStreamAwaitsDecision(newest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recognizesARollbackAfterManyBuilds(boolean staysConnected) {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    first.silent = true;
    if (!staysConnected) {
      disconnectWorker(first);
    }
    for (long buildId = 2; buildId < 70; buildId++) {
      Worker canary = connectWorker(new Worker(1, 0, buildId, createEntries(2)));
      processEvents("usage" + buildId);
      disconnectWorker(canary);
    }
    first.silent = false;
    if (!staysConnected) {
      restartPartition();
      connectWorker(first);
    }

    assertNextDeliveryIsRolledBack(first);
  }

  @Test
  void recognizesARollbackToABuildThatThePartitionHasMissed() {
    var newer = new Worker(1, 0, 2, createEntries(2));
    registerDefinition(newer.definition);
    fixture.partition.stopLeading();
    recordClusterBuilds(1, 2);
    connectWorker(newer);
    fixture.changeLeader();
    processEvents("usage1");

    assertNextDeliveryIsRolledBack(deployWorker(new Worker(1, 0, 1, createEntries(1))));
  }

  @Test
  void recognizesARollbackToAMissedBuildWhoseRecordArrivesLate() {
    deployWorker(new Worker(1, 0, 9, createEntries(1)));
    recordClusterBuilds(9);
    deployWorker(new Worker(1, 0, 3, createEntries(2)));
    processEvents("usage1");
    recordClusterBuilds(1, 2, 3);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .isSortedAccordingTo(Comparator.comparingInt(ProcessorBuild::getNumber))
        .extracting(ProcessorBuild::getId)
        .containsExactly(9L, 1L, 2L, 3L);
    assertNextDeliveryIsRolledBack(deployWorker(new Worker(1, 0, 2, createEntries(1))));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void ordersAMissedBuildAndAnUnrecordedOneByTheStartOfTheirWorkers(
      long missedId, boolean isRollback) {
    deployWorker(new Worker(1, 0, 2, createEntries(2)));
    processEvents("usage1");
    recordClusterBuilds(missedId);

    Worker missed = deployWorker(new Worker(1, 0, missedId, createEntries(1)));
    appendEvents("usage2");
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(missed.deliveries.getFirst().getRolledBack()).isEqualTo(isRollback);
  }

  @Test
  void missedBuildWithAFastClockPrecedesOneThatIsRecordedAfterIt() {
    deployWorker(new Worker(1, 0, 2, createEntries(2)));
    processEvents("usage1");
    recordClusterBuilds(9, 2);

    assertNextDeliveryIsRolledBack(deployWorker(new Worker(1, 0, 9, createEntries(1))));
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/late-record-reverses-two-builds.md",
      withExceptions = AssertionError.class)
  void missedBuildStaysNewerThanAnEarlierOneWhoseRecordFollowsIt() {
    deployWorker(new Worker(1, 0, 1, createEntries(1)));
    recordClusterBuilds(2, 1);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(1L, 2L);
  }

  @Test
  void missedBuildPrecedesItsSuccessorIfAnOlderWorkerHasConnectedLast() {
    deployWorker(new Worker(1, 0, 3, createEntries(2)));
    processEvents("usage1");
    connectWorker(new Worker(1, 0, 1, createEntries(1)));
    recordClusterBuilds(1, 2, 3);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsSubsequence(2L, 3L);
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/missed-rolling-deploy-reverses-two-recorded-builds.md",
      withExceptions = AssertionError.class)
  void recordedOrderOutweighsTheOrderOfConnections() {
    deployWorker(new Worker(1, 0, 2, createEntries(2)));
    connectWorker(new Worker(1, 0, 1, createEntries(1)));
    recordClusterBuilds(1, 2);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(1L, 2L);
  }

  @Test
  void keepsTheOrderOfConnectedBuildsIfTheOlderOneIsRecordedLast() {
    deployWorker(new Worker(1, 0, 1, createEntries(1)));
    recordClusterBuilds(1);
    Worker older = deployWorker(new Worker(1, 0, 2, createEntries(1)));
    connectWorker(new Worker(1, 0, 3, createEntries(2)));
    recordClusterBuilds(3, 2);
    disconnectWorker(older);
    processEvents("usage1");

    assertNextDeliveryIsRolledBack(deployWorker(new Worker(1, 0, 2, createEntries(1))));
  }

  @Test
  void recordedOrderOutweighsTheClocksOfWorkers() {
    deployWorker(new Worker(1, 0, 9, createEntries(1)));
    recordClusterBuilds(9, 2, 1);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(9L, 2L, 1L);
  }

  @Test
  void missedBuildStaysNewerThanAnOldOneThatTheConfigurationListsAgain() {
    deployWorker(new Worker(1, 0, 1, createEntries(1)));
    recordClusterBuilds(2);
    recordClusterBuilds(3, 1);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void missedBuildStaysNewerThanOneThatReturnsAfterAnotherVersion() {
    deployWorker(new Worker(1, 0, 1, createEntries(1)));
    changeConfiguration(
        next -> {
          next.addBuildsBuilder().setProcessorId("main").setVersion(2).setBuildId(2);
          return next;
        });
    recordClusterBuilds(3, 1);

    assertThat(fixture.partition.getState().getDeployment("main").getBuildsList())
        .extracting(ProcessorBuild::getId)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsTheOrderOfTheBuildsInABackup() {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    recordRestore();
    deployWorker(new Worker(1, 0, 2, createEntries(2)));
    processEvents("usage1");

    assertNextDeliveryIsRolledBack(deployWorker(first));
  }

  @Test
  void ordersForgottenBuildsThatConnectWhileTheProcessorIsPaused() {
    recordRestore();
    changeConfiguration(next -> next.addPausedProcessorIds("main"));
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    deployWorker(new Worker(1, 0, 2, createEntries(2)));
    changeConfiguration(ClusterConfiguration.Builder::clearPausedProcessorIds);
    processEvents("usage1");

    assertNextDeliveryIsRolledBack(deployWorker(first));
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/restore-forgets-the-order-of-builds.md",
      withExceptions = AssertionError.class)
  void recognizesARollbackToABuildThatARestoreHasForgotten() {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    Worker second = deployWorker(new Worker(1, 0, 2, createEntries(2)));
    fixture.clearStore(); // The backup precedes both builds.
    recordRestore();
    deployWorker(second);
    processEvents("usage1");

    assertNextDeliveryIsRolledBack(deployWorker(first));
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/rebuild-of-idle-streams-delays-new-events.md",
      withExceptions = AssertionError.class)
  void newStreamDoesNotWaitForTheRebuildsOfMostIdleStreams() {
    int idleStreamCount = 2000;
    Worker first = deployWorker(new Worker(1, 0, 1, createCounter(1)));
    for (int index = 0; index < idleStreamCount; index++) {
      fixture.append("idle-" + index, PartitionFixture.createEvent("usage1", "usage"));
      first.answerDelivery();
    }
    Worker second = deployWorker(new Worker(2, 1, 2, createCounter(2)), /* runsWorker= */ false);
    fixture.advanceTime(Duration.ofSeconds(2));

    appendEvents("usage1");
    while (!second.deliveries.getFirst().getStream().equals(STREAM)) {
      second.answerDelivery();
    }

    assertThat(second.replayedOffsets.size()).isLessThan(idleStreamCount / 2);
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/skip-of-event-becomes-skip-of-rebuild.md",
      withExceptions = AssertionError.class)
  void skipOfAFailedEventDoesNotDecideOnARebuild() {
    Worker second = deployWorker(new Worker(2, 0, 2, createEntries(2)));
    processEvents("usage1");
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    rerunEvents(first);
    first.fails = true;
    processEvents("usage2");
    var listed =
        ParkedEvent.newBuilder()
            .setProcessorId("main")
            .setEventOffset(getFailure().getEventOffset());
    deployWorker(second);

    fixture.operate(STREAM, OperatorRequest.newBuilder().setSkip(listed));

    assertThat(listActions("skip_rebuild")).isEmpty();
  }

  private void recordRestore() {
    restartPartition();
    changeConfiguration(next -> next.setRecoveryCount(next.getRecoveryCount() + 1));
  }

  private void restartPartition() {
    connectedWorkers.clear();
    fixture.restart();
    fixture.partition.removeWorker(fixture);
  }

  private void recordClusterBuilds(long... buildIds) {
    changeConfiguration(
        next -> {
          for (long buildId : buildIds) {
            next.addBuildsBuilder()
                .setProcessorId("main")
                .setVersion(1)
                .setBuildId(buildId)
                .setStartedAtMs(buildId);
          }
          return next;
        });
  }

  private void assertNextDeliveryIsRolledBack(Worker worker) {
    appendEvents("last");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.deliveries.getFirst().getRolledBack()).isTrue();
  }

  /** The standby has the time for one delivery while the worker is gone. */
  private void answerOneDeliveryAndRestart(Worker worker, Worker standby) {
    standby.answerDelivery();
    worker.answerDelivery();
    disconnectWorker(worker);
    standby.answerDelivery();
    connectWorker(worker);
  }

  private Worker deployWorker(Worker worker) {
    return deployWorker(worker, /* runsWorker= */ true);
  }

  private Worker deployWorker(Worker worker, boolean runsWorker) {
    List.copyOf(connectedWorkers).forEach(this::disconnectWorker);
    registerDefinition(worker.definition);
    connectWorker(worker);
    if (runsWorker) {
      runWorkers();
    }
    return worker;
  }

  private void registerDefinition(ProcessorDefinition definition) {
    changeConfiguration(next -> next.setProcessors(0, definition));
  }

  private void changeConfiguration(UnaryOperator<ClusterConfiguration.Builder> change) {
    var configuration = fixture.partition.getConfiguration().toBuilder();
    fixture.partition.offerConfiguration(
        change.apply(configuration).setVersion(configuration.getVersion() + 1).build());
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private Worker connectWorker(Worker worker) {
    connectedWorkers.add(worker);
    fixture.partition.addWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
    return worker;
  }

  private void disconnectWorker(Worker worker) {
    connectedWorkers.remove(worker);
    worker.deliveries.clear();
    fixture.partition.drainWorker(worker);
    fixture.partition.removeWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void processEvents(String... ids) {
    appendEvents(ids);
    runWorkers();
  }

  private void rerunEvents(Worker worker) {
    worker.replayedOffsets.clear();
    runAction(BULK_ACTION_RERUN);
    runWorkers();
    assertThat(worker.replayedOffsets).isNotEmpty();
  }

  private void runWorkers() {
    fixture.advanceTime(Duration.ofSeconds(1));
    for (int count = 0; count < 20; count++) {
      connectedWorkers.forEach(Worker::answerDelivery);
    }
  }

  private void assertStreamAwaitsDecision(Worker worker) {
    assertThat(worker.replayedOffsets).isEmpty();
    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getError()).contains("Rolled-back code has rebuilt");
  }

  private void assertStreamIsProcessed() {
    assertThat(getCheckpoint().hasFailure()).isFalse();
    assertThat(fixture.partition.getState().isBehind(getCheckpoint())).isFalse();
  }

  private static List<StateEntry> createCounter(int count) {
    return List.of(
        StateEntry.newBuilder()
            .setKey("count")
            .setValueJson(ByteString.copyFromUtf8(Integer.toString(count)))
            .build());
  }

  private Checkpoint getCheckpoint() {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(STREAM), "main");
  }

  private static List<StateEntry> createEntries(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                StateEntry.newBuilder()
                    .setKey("key-" + index)
                    .setValueJson(ByteString.copyFromUtf8("{\"count\":1}"))
                    .build())
        .toList();
  }
}
