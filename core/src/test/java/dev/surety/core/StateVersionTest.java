package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RETRY;
import static dev.surety.protocol.BulkAction.BULK_ACTION_SKIP;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_EVENT_FAILED;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_LOWER_STATE_VERSION;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_STATE_REBUILT;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_UNFINISHED_REBUILD;
import static dev.surety.protocol.StateChange.STATE_CHANGE_MIGRATE;
import static dev.surety.protocol.StateChange.STATE_CHANGE_REBUILD;
import static dev.surety.protocol.StateChange.STATE_CHANGE_UNDECLARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.Worker;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each stream migrates, rebuilds or parks by its stored state version and the declaration. */
class StateVersionTest extends BuildTestBase {

  private Worker first;

  @BeforeEach
  void runFirstVersion() {
    first =
        deployWorker(
            new Worker(1, 1, 1, createCounter(1)).declareStateChange(STATE_CHANGE_UNDECLARED));
    processEvents("usage1", "usage2", "usage3");
  }

  @Test
  void migratesOnceAtTheNextEventAndReadsNoHistory() {
    Worker second = deployWorker(createMigratingWorker(2));
    assertThat(second.answeredDeliveries).isEmpty();

    processEvents("usage4", "usage5");

    assertThat(second.answeredDeliveries)
        .extracting(Delivery::getMigrateFromStateVersion)
        .containsExactly(1, 0);
    assertThat(second.answeredDeliveries.getFirst().getStateList()).isEqualTo(createCounter(1));
    assertThat(second.replayedOffsets).isEmpty();
    assertThat(getCheckpoint().getStateVersion()).isEqualTo(2);
  }

  @Test
  void migratingWorkerThatPrecedesItsRegistrationParksNothing() {
    disconnectWorker(first);
    registerDefinition(new Worker(2, 2, 2, List.of()).definition);
    Worker third =
        connectWorker(new Worker(3, 2, 3, List.of()).declareStateChange(STATE_CHANGE_MIGRATE));
    appendEvents("usage4");
    assertThat(getCheckpoint().hasFailure()).isFalse();

    registerDefinition(third.definition);
    runWorkers();

    assertThat(third.answeredDeliveries)
        .extracting(Delivery::getMigrateFromStateVersion)
        .containsExactly(1);
  }

  @Test
  void doesNotMigrateAStreamThatNoCodeHasRun() {
    disconnectWorker(first);
    fixture.append("new", PartitionFixture.createEvent("usage1", "usage"));

    Worker second = deployWorker(createMigratingWorker(2));

    assertThat(second.answeredDeliveries)
        .extracting(Delivery::hasMigrateFromStateVersion)
        .containsExactly(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rollbackContinuesAStreamThatTheHigherVersionHasNotChanged(boolean failsAtEvent) {
    if (failsAtEvent) {
      deployWorker(createMigratingWorker(2)).fails = true;
      processEvents("usage4");
    } else {
      disconnectWorker(first);
      registerDefinition(new Worker(2, 2, 2, List.of()).definition);
    }

    deployWorker(first);
    processEvents("usage5");

    assertThat(first.replayedOffsets).isEmpty();
    assertStreamIsProcessed();
  }

  @Test
  void rollbackParksAHigherStateUntilItsVersionReturns() {
    Worker second = deployWorker(createMigratingWorker(2));
    processEvents("usage4");
    deployWorker(first);
    assertStreamIsProcessed();

    processEvents("usage5");
    assertStreamIsParked(FAILURE_REASON_HIGHER_STATE_VERSION);
    assertThat(decideFailure(/* skips= */ false)).contains("onStateVersionChange = REBUILD");
    assertThat(decideFailure(/* skips= */ true)).contains("a skip is not possible");
    selector.setFailureReason(FAILURE_REASON_HIGHER_STATE_VERSION);
    assertThat(runAction(BULK_ACTION_RETRY)).containsExactly("not_allowed");
    deployWorker(second);

    assertThat(first.answeredDeliveries).hasSize(3);
    assertThat(second.answeredDeliveries.getLast().hasMigrateFromStateVersion()).isFalse();
    assertStreamIsProcessed();
  }

  @Test
  void retryRebuildsAHigherStateAndTheReturningVersionDoesNotMigrateTheResultUnasked() {
    Worker second = deployWorker(createMigratingWorker(2));
    processEvents("usage4");
    deployWorker(first.declareStateChange(STATE_CHANGE_REBUILD));
    processEvents("usage5");
    assertThat(first.replayedOffsets).isEmpty();

    assertThat(runAction(BULK_ACTION_RETRY)).containsExactly("needs_reason");
    selector.setFailureReason(FAILURE_REASON_HIGHER_STATE_VERSION);
    assertThat(runAction(BULK_ACTION_RETRY)).containsExactly("");
    runWorkers();
    assertThat(first.replayedOffsets).containsExactly(0L, 1L, 2L, 3L);
    deployWorker(second);
    processEvents("usage6");

    assertStreamIsParked(FAILURE_REASON_STATE_REBUILT);
  }

  @Test
  void parksAnIdleStreamWhoseMigrationLaterCodeHasDropped() {
    deployWorker(createMigratingWorker(2));
    deployWorker(new Worker(3, 2, 3, List.of()).declareStateChange(STATE_CHANGE_UNDECLARED));

    processEvents("usage4");

    assertStreamIsParked(FAILURE_REASON_LOWER_STATE_VERSION);
    assertThat(runAction(BULK_ACTION_SKIP)).containsExactly("not_allowed");
    assertThat(deployWorker(new Worker(4, 2, 4, List.of())).replayedOffsets)
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void recordsNoFailureForAnIdleStreamThatAnUndeclaredBuildCannotRebuild() {
    disconnectWorker(first);
    registerDefinition(new Worker(2, 2, 2, List.of()).definition);

    connectWorker(new Worker(2, 2, 3, List.of()).declareStateChange(STATE_CHANGE_UNDECLARED));

    assertThat(getCheckpoint().hasFailure()).isFalse();
    processEvents("usage4");
    assertStreamIsParked(FAILURE_REASON_LOWER_STATE_VERSION);
  }

  @Test
  void neverMigratesAnUnfinishedRebuild() {
    deployWorker(new Worker(2, 2, 2, createCounter(2)), /* runsWorker= */ false).answerDelivery();

    Worker third = deployWorker(createMigratingWorker(3));
    assertThat(third.answeredDeliveries).isEmpty();
    assertStreamIsParked(FAILURE_REASON_UNFINISHED_REBUILD);
    assertThat(decideFailure(/* skips= */ true)).contains("a skip is not possible");
    assertThat(decideFailure(/* skips= */ false)).isEmpty();
    runWorkers();

    assertThat(third.replayedOffsets).containsExactly(0L, 1L, 2L);
    assertThat(third.answeredDeliveries).noneMatch(Delivery::hasMigrateFromStateVersion);
  }

  @Test
  void skipCancelsARerunThatHasNotBegunWhenUndeclaredCodeTakesOver() {
    disconnectWorker(first);
    registerDefinition(new Worker(2, 1, 2, List.of()).definition);
    runAction(BULK_ACTION_RERUN);

    Worker third = deployWorker(createMigratingWorker(3));
    assertStreamIsParked(FAILURE_REASON_UNFINISHED_REBUILD);
    assertThat(decideFailure(/* skips= */ false)).contains("onStateVersionChange = REBUILD");
    assertThat(decideFailure(/* skips= */ true)).isEmpty();
    processEvents("usage4");

    assertThat(third.answeredDeliveries)
        .extracting(Delivery::getMigrateFromStateVersion)
        .containsExactly(1);
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 2", "4, 5", "5, 4"})
  void anotherBuildRestartsARebuildOnlyOnceItsBuildHasNoWorker(long rebuilderId, long otherId) {
    Worker rebuilder =
        deployWorker(new Worker(2, 2, rebuilderId, createCounter(2)), /* runsWorker= */ false);
    Worker other = connectWorker(new Worker(2, 2, otherId, createCounter(3)));
    rebuilder.answerDelivery();
    rebuilder.fails = true;
    runWorkers();
    assertStreamIsParked(FAILURE_REASON_EVENT_FAILED);
    assertThat(other.answeredDeliveries).isEmpty();

    disconnectWorker(rebuilder);
    runWorkers();

    assertThat(other.replayedOffsets).containsExactly(0L, 1L, 2L);
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @EnumSource(names = {"STATE_CHANGE_UNDECLARED", "STATE_CHANGE_MIGRATE"})
  void refusesARerunWithoutTheRebuildDeclaration(StateChange change) {
    deployWorker(new Worker(2, 1, 2, List.of()).declareStateChange(change));

    var response =
        fixture.send(PartitionRequest.newBuilder().setBulk(createBulkRequest(BULK_ACTION_RERUN)));

    assertThat(response.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
    assertThat(response.getError().getMessage()).contains("onStateVersionChange = REBUILD");
    assertStreamIsProcessed();
  }

  private Worker createMigratingWorker(int version) {
    return new Worker(version, version, version, createCounter(version))
        .declareStateChange(STATE_CHANGE_MIGRATE);
  }
}
