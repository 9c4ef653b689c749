package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several versions or builds of one processor take turns at a stream. */
class MixedCodeTest extends BuildTestBase {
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

  /** In the rerun, the first event stores a value and the second changes it by a splice. */
  @ParameterizedTest
  @CsvSource({"second, 1", "other, 0"})
  void rerunComparesValuesWithTheirSplices(String rerunPrefix, int expectedDeliveryCount) {
    String text = "x".repeat(4_000);
    List<StateEntry> entries =
        new ArrayList<>(List.of(StateSpliceTest.createEntry("k", "first" + text)));
    Worker first = deployWorker(new Worker(1, 0, 1, entries));
    processEvents("usage1");
    deployWorker(new Worker(2, 0, 2, List.of(StateSpliceTest.createEntry("k", "second" + text))));
    processEvents("usage2");
    first.afterAnswer = () -> entries.set(0, StateSpliceTest.createEntry("k", rerunPrefix + text));
    rerunEvents(deployWorker(first));

    Worker third = deployWorker(new Worker(3, 0, 3, List.of()));
    processEvents("usage3");

    assertThat(third.answeredDeliveries).hasSize(expectedDeliveryCount);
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
    assertThat(decideFailure(/* skips= */ false)).isEmpty();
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
    assertThat(decideFailure(/* skips= */ true)).isEmpty();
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
    assertThat(decideFailure(/* skips= */ true)).isEmpty();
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
    overrides = List.of("earlier_output");
    rerunEvents(deployWorker(first));

    Worker third = deployWorker(new Worker(raisesVersion ? 3 : 1, 0, 3, List.of()));
    processEvents("usage3");

    assertStreamAwaitsDecision(third);
  }

  @Test
  void buildThatRebuiltAStateContinuesItWhileAnotherIsConnected() {
    Worker first = deployWorker(new Worker(1, 0, 1, createEntries(1)));
    Worker second = deployWorker(new Worker(1, 0, 2, createEntries(2)));
    processEvents("usage1");
    rerunEvents(deployWorker(first));
    deployWorker(second);
    processEvents("usage2");
    assertStreamAwaitsDecision(second);

    connectWorker(first);
    runWorkers();

    assertStreamIsProcessed();
    deployWorker(second);
    processEvents("usage3");
    assertStreamAwaitsDecision(second);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rerunParksLaterCodeOnlyIfAnotherBuildOfItsVersionWroteTheState(int version) {
    deployWorker(new Worker(1, 0, 1, createCounter(1)));
    processEvents("usage1");
    deployWorker(new Worker(version, 0, 2, createCounter(2)));
    processEvents("usage2");
    rerunEvents(deployWorker(new Worker(version, 0, 2, createCounter(3))));

    deployWorker(new Worker(3, 0, 3, List.of()));
    processEvents("usage3");

    assertThat(getFailure().getParked()).isEqualTo(version == 1);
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
  void parksAtATypeOfAMissedRollbackThatWasAppendedWithoutAWorker() {
    var first = new Worker(1, 0, 1, List.of());
    first.definition = first.definition.toBuilder().addEventTypes("usage").build();
    disconnectWorker(deployWorker(first));
    appendEvents("refund1");

    changeConfiguration(
        next ->
            next.addRolledBackProcessors(
                first.definition.toBuilder().setVersion(2).addEventTypes("refund")));
    deployWorker(first);

    assertStreamIsParked(FailureReason.FAILURE_REASON_UNDECLARED_TYPE);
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
      rerunEvents(deployWorker(new Worker(1, 0, 1, createCounter(1))));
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
    rerunEvents(deployWorker(new Worker(1, 0, 1, createEntries(1))));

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

  @Test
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
    long listedId = getFailure().getFailureId();
    deployWorker(second);

    var withoutId = fixture.operate(STREAM, OperatorRequest.newBuilder().setSkip(listed));
    var withId =
        fixture.operate(
            STREAM, OperatorRequest.newBuilder().setSkip(listed.setFailureId(listedId)));

    assertThat(withoutId.getError().getMessage()).startsWith("failure_id: is required");
    assertThat(withId.getError().getMessage()).contains("parked for another failure");
    assertThat(runAction(BulkAction.BULK_ACTION_SKIP)).containsExactly("needs_reason");
    assertThat(listActions("skip_rebuild")).isEmpty();
    assertStreamAwaitsDecision(second);
  }

  /** The standby has the time for one delivery while the worker is gone. */
  private void answerOneDeliveryAndRestart(Worker worker, Worker standby) {
    standby.answerDelivery();
    worker.answerDelivery();
    disconnectWorker(worker);
    standby.answerDelivery();
    connectWorker(worker);
  }

  private void assertStreamAwaitsDecision(Worker worker) {
    assertThat(worker.replayedOffsets).isEmpty();
    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getReason()).isEqualTo(FailureReason.FAILURE_REASON_STATE_REBUILT);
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
