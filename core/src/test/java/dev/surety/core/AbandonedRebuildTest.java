package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_STATE_REBUILT;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_UNFINISHED_REBUILD;
import static dev.surety.protocol.StateChange.STATE_CHANGE_UNDECLARED;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbandonedRebuildTest extends BuildTestBase {
  @Test
  void discardingWhatOnlyAnUnfinishedRebuildHasStoredParksNoLaterVersion() {
    Worker first = new Worker(1, 1, 1, createCounter(1));
    first.definition = first.definition.toBuilder().addEventTypes("other").build();
    deployWorker(first);
    processEvents("usage1", "usage2", "usage3");
    Worker second = deployWorker(new Worker(2, 2, 2, createCounter(2)), /* runsWorker= */ false);
    second.answerDelivery();
    assertThat(second.replayedOffsets).containsExactly(0L);
    deployWorker(first);
    fixture.append(STREAM, PartitionFixture.createEvent("other1", "other"));
    runWorkers();
    assertStreamIsParked(FAILURE_REASON_HIGHER_STATE_VERSION);
    assertThat(decideFailure(/* skips= */ false)).isEmpty();
    runWorkers();

    deployWorker(new Worker(3, 1, 3, createCounter(3)));
    processEvents("usage4");

    assertStreamIsProcessed();
  }

  @Test
  void reproducedStateParksNoBuildAfterARetryForAnotherBuildThatNeverBegan() {
    Worker first = deployWorker(new Worker(1, 0, 1, createCounter(1)));
    deployWorker(new Worker(1, 0, 2, createCounter(1)));
    processEvents("usage1", "usage2", "usage3");
    deployWorker(first);
    runAction(BULK_ACTION_RERUN);
    fixture.advanceTime(Duration.ofSeconds(1));
    first.answerDelivery();
    Worker undeclared =
        deployWorker(new Worker(1, 0, 3, List.of()).declareStateChange(STATE_CHANGE_UNDECLARED));
    assertStreamIsParked(FAILURE_REASON_UNFINISHED_REBUILD);
    disconnectWorker(undeclared);
    assertThat(decideFailure(/* skips= */ false)).isEmpty();
    deployWorker(first);
    assertStreamIsProcessed();

    deployWorker(new Worker(1, 0, 4, List.of()));
    processEvents("usage4");

    assertStreamIsProcessed();
  }

  @Test
  void versionThatTakesOverARebuildGetsNoEventThatEarlierCodeHasPassed() {
    deployWorker(createWorker(1, 1, "usage"));
    fixture.append(STREAM, PartitionFixture.createEvent("usage1", "usage"));
    fixture.append(STREAM, PartitionFixture.createEvent("usage2", "usage"));
    runWorkers();
    deployWorker(createWorker(2, 2, "usage").declareStateChange(STATE_CHANGE_UNDECLARED));
    fixture.append(STREAM, PartitionFixture.createEvent("other1", "other"));
    runWorkers();
    Worker rebuilder = deployWorker(createWorker(3, 2, "usage"), /* runsWorker= */ false);
    rebuilder.answerDelivery();
    assertThat(rebuilder.replayedOffsets).containsExactly(0L);

    Worker next = deployWorker(createWorker(4, 2, "usage", "other"));

    assertStreamIsProcessed();
    assertThat(next.answeredDeliveries).hasSize(3);
    assertThat(next.replayedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** The registration could end the cause of the park. */
  @Test
  void versionThatConnectsBeforeItsRegistrationParksOnlyAfterIt() {
    Worker first = deployWorker(new Worker(1, 0, 1, createCounter(1)));
    deployWorker(new Worker(1, 0, 2, createCounter(2)));
    processEvents("usage1");
    rerunEvents(deployWorker(first));
    Worker next = connectWorker(new Worker(2, 0, 3, List.of()));

    processEvents("usage2");
    assertThat(getCheckpoint().hasFailure()).isFalse();
    assertThat(next.answeredDeliveries).isEmpty();

    registerDefinition(next.definition);
    runWorkers();
    assertStreamIsParked(FAILURE_REASON_STATE_REBUILT);
  }

  private Worker createWorker(int version, int stateVersion, String... eventTypes) {
    var worker = new Worker(version, stateVersion, version, createCounter(version));
    worker.definition = worker.definition.toBuilder().addAllEventTypes(List.of(eventTypes)).build();
    return worker;
  }
}
