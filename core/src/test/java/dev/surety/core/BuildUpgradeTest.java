package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_DELIVER_TIMERS;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_STATE_REBUILT;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_UNDECLARED_TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Worker;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What feature version 2 has stored belongs to the builds that run at the upgrade. */
class BuildUpgradeTest extends BuildTestBase {

  private Worker earlier;

  @BeforeEach
  void startAtSecondFeatureVersion() {
    restartEmpty(FeatureVersions.SECOND);
    earlier =
        deployWorker(new Worker(2, 1, 1, createCounter(1)).removeDeclarations().setTimer("charge"));
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 0"})
  void earlierTimerBelongsToTheBuildAtTheUpgrade(long buildId, int expectedCount) {
    processEvents("usage1");
    deployWorker(new Worker(2, 1, 2, List.of()).removeDeclarations());
    raiseFeatureVersion();

    Worker later = deployWorker(new Worker(2, 1, buildId, List.of()));
    fireTimers();

    assertThat(later.countTimers()).isEqualTo(expectedCount);
    assertThat(getFailure().getParked()).isEqualTo(expectedCount == 0);
  }

  @Test
  void earlierTimerBelongsToTheFirstBuildAfterAnUpgradeWithoutWorkers() {
    processEvents("usage1");
    disconnectWorker(earlier);
    raiseFeatureVersion();

    Worker later = deployWorker(new Worker(2, 1, 2, List.of()));
    fireTimers();

    assertThat(later.countTimers()).isEqualTo(1);
  }

  @Test
  void timerOfARolledBackVersionIsParkedAcrossTheUpgradeUntilItIsDelivered() {
    processEvents("usage1");
    Worker lower = deployWorker(new Worker(1, 1, 2, List.of()).removeDeclarations());
    fireTimers();
    raiseFeatureVersion();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
    assertThat(lower.countTimers()).isZero();

    assertThat(runAction(BULK_ACTION_DELIVER_TIMERS)).containsExactly("");
    runWorkers();

    assertThat(lower.countTimers()).isEqualTo(1);
  }

  @Test
  void workerOfThisReleaseWaitsForTheUpgrade() {
    Worker later = deployWorker(new Worker(2, 1, 2, List.of()));
    processEvents("usage1");
    assertThat(later.answeredDeliveries).isEmpty();

    raiseFeatureVersion();

    assertThat(later.answeredDeliveries).extracting(Delivery::getRolledBack).containsExactly(false);
  }

  @Test
  void earlierFailureIsRetriedOnlyByABuildThatDidNotRunAtTheUpgrade() {
    earlier.fails = true;
    processEvents("usage1");
    raiseFeatureVersion();
    deployWorker(earlier);
    assertThat(earlier.answeredDeliveries).hasSize(4);

    deployWorker(new Worker(2, 1, 2, List.of()));

    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildFromBeforeTheUpgradeNeedsNoDeclaration(boolean hasBegun) {
    earlier.setTimer("");
    processEvents("usage1", "usage2", "usage3");
    Worker higher = new Worker(3, 2, 2, createCounter(2)).removeDeclarations();
    if (hasBegun) {
      deployWorker(higher, /* runsWorker= */ false).answerDelivery();
      disconnectWorker(higher);
    } else {
      disconnectWorker(earlier);
      registerDefinition(higher.definition);
    }

    raiseFeatureVersion();
    deployWorker(higher);

    assertThat(higher.replayedOffsets).containsExactly(0L, 1L, 2L);
    assertStreamIsProcessed();
  }

  @Test
  void stateThatAwaitedADecisionStillDoesAfterTheUpgrade() {
    earlier.setTimer("");
    processEvents("usage1");
    rerunEvents(deployWorker(new Worker(1, 1, 2, createCounter(2)).removeDeclarations()));
    deployWorker(earlier);
    processEvents("usage2");

    raiseFeatureVersion();

    assertStreamIsParked(FAILURE_REASON_STATE_REBUILT);
    assertThat(decideFailure(/* skips= */ true)).isEmpty();
    runWorkers();
    assertStreamIsProcessed();
  }

  private void raiseFeatureVersion() {
    changeConfiguration(next -> next.setFeatureVersion(FeatureVersions.LATEST));
    runWorkers();
  }
}
