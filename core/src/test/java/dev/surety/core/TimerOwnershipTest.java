package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_DELIVER_TIMERS;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RETRY;
import static dev.surety.protocol.BulkAction.BULK_ACTION_SKIP;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_EVENT_FAILED;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_UNDECLARED_TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A timer reaches the build that set it, and otherwise only one that declares it or is given it.
 */
class TimerOwnershipTest extends BuildTestBase {

  @ParameterizedTest
  @CsvSource({"1, ''", "1, charge", "2, ''", "3, ''", "3, charge"})
  void parksAtATimerOfAnotherBuildWhateverItsVersion(int version, String declaredName) {
    deployWorker(new Worker(2, 0, 2, List.of()).setTimer("reminder"));
    processEvents("usage1");
    var other = new Worker(version, 0, 1, List.of()).setTimer("charge");
    deployWorker(declaredName.isEmpty() ? other : other.declareTimers(declaredName));

    fireTimers();

    assertThat(other.countTimers()).isZero();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
    assertThat(getFailure().getError()).contains("\"reminder\"", "timerNames", "deliver-timers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reminder/7", "reminder/*", "*"})
  void buildThatDeclaresAParkedTimerGetsIt(String pattern) {
    parkAtTimer("reminder/7");

    Worker declaring = deployWorker(new Worker(1, 0, 3, List.of()).declareTimers(pattern));

    assertThat(declaring.countTimers()).isEqualTo(1);
    assertStreamIsProcessed();
  }

  @Test
  void buildThatSetAParkedTimerGetsItWhenItReturns() {
    parkAtTimer("reminder");

    assertThat(deployWorker(new Worker(1, 0, 1, List.of())).countTimers()).isEqualTo(1);
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "3, 4", "4, 3"})
  void timerGoesToItsOwnBuildWhileAnotherIsConnected(long ownerId, long otherId) {
    Worker owner = deployWorker(new Worker(1, 0, ownerId, List.of()).setTimer("reminder"));
    processEvents("usage1");
    Worker other = connectWorker(new Worker(1, 0, otherId, List.of()));

    fireTimers();

    assertThat(List.of(owner.countTimers(), other.countTimers())).containsExactly(1L, 0L);
    assertThat(fixture.partition.getState().getHead(new StreamKeys(STREAM)).getNextOffset())
        .as("records, without one of a park")
        .isEqualTo(2);
  }

  @Test
  void operatorDeliversOnlyTheSelectedTimersToTheRunningBuild() {
    Worker running = parkAtTimer("reminder/7");
    selector.setFailureReason(FAILURE_REASON_UNDECLARED_TIMER).setTimerName("charge*");
    assertThat(runAction(BULK_ACTION_DELIVER_TIMERS)).isEmpty();

    selector.setTimerName("reminder/*");
    assertThat(runAction(BULK_ACTION_DELIVER_TIMERS)).containsExactly("");
    runWorkers();

    assertThat(running.countTimers()).isEqualTo(1);
    assertThat(listActions("deliver_timer")).hasSize(1);
    assertStreamIsProcessed();
  }

  @Test
  void deliveryByAnOperatorDoesNotCoverTheNextBuild() {
    parkAtTimer("reminder");
    runAction(BULK_ACTION_DELIVER_TIMERS);

    Worker next = deployWorker(new Worker(1, 0, 3, List.of()));

    assertThat(next.countTimers()).isZero();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
  }

  @Test
  void retryDoesNotDeliverAParkedTimerAndSkipOmitsIt() {
    Worker running = parkAtTimer("reminder");

    runAction(BULK_ACTION_RETRY);
    runWorkers();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
    runAction(BULK_ACTION_SKIP);
    runWorkers();

    assertThat(running.countTimers()).isZero();
    assertStreamIsProcessed();
  }

  @ParameterizedTest
  @CsvSource({"reminder, 1, false", "charge, 0, false", "'', 0, true"})
  void rebuildOmitsOnlyTheTimersThatADeclarationExcludes(
      String declaredName, int expectedCount, boolean isParked) {
    deployWorker(new Worker(1, 0, 1, createCounter(1)).setTimer("reminder"));
    processEvents("usage1");
    fireTimers();

    var next = new Worker(2, 1, 2, createCounter(2));
    deployWorker(declaredName.isEmpty() ? next : next.declareTimers(declaredName));

    assertThat(next.countTimers()).isEqualTo(expectedCount);
    assertThat(getFailure().getParked()).isEqualTo(isParked);
  }

  @Test
  void failsAnEventThatSetsATimerOutsideTheDeclaration() {
    deployWorker(new Worker(1, 0, 1, List.of()).declareTimers("charge/*").setTimer("reminder"));

    processEvents("usage1");

    assertStreamIsParked(FAILURE_REASON_EVENT_FAILED);
    assertThat(getFailure().getError()).contains("timerNames [charge/*]", "\"reminder\"");
  }

  /** Release 0.3.0 took the second build for the older one in each of these histories. */
  @ParameterizedTest
  @ValueSource(strings = {"restore", "late record", "missed rolling deploy", "restarted worker"})
  void protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow(String history) {
    Worker first = new Worker(1, 0, 1, createCounter(1)).removeDeclarations();
    Worker second = new Worker(1, 0, 2, createCounter(2)).removeDeclarations().setTimer("fee");
    if (history.equals("restore")) {
      deployWorker(first);
      restartEmpty(FeatureVersions.LATEST);
      changeConfiguration(next -> next.setRecoveryCount(1));
    } else if (history.equals("late record")) {
      listClusterBuilds(2, 1);
    } else if (history.equals("restarted worker")) {
      // Simulation seed 25476 of 0.3.0: a new leader finds both builds before the configuration
      // that lists them, and the worker of the first has started again after that of the second.
      fixture.partition.stopLeading();
      connectWorker(second);
      connectWorker(first);
      fixture.changeLeader();
      listClusterBuilds(1, 2);
    } else {
      connectWorker(second);
      connectWorker(first);
      listClusterBuilds(1, 2);
    }
    deployWorker(second);
    processEvents("usage1");

    deployWorker(first);
    processEvents("usage2");
    fireTimers();

    Delivery delivery = first.answeredDeliveries.getFirst();
    assertThat(delivery.getRolledBack()).isTrue();
    assertThat(delivery.getBuildNumber()).isNegative();
    assertThat(first.countTimers()).isZero();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
  }

  private void listClusterBuilds(long... buildIds) {
    changeConfiguration(
        next -> {
          for (long buildId : buildIds) {
            next.addBuildsBuilder().setProcessorId("main").setVersion(1).setBuildId(buildId);
          }
          return next;
        });
  }

  /** Returns the running build, which has not set the timer. */
  private Worker parkAtTimer(String name) {
    deployWorker(new Worker(1, 0, 1, List.of()).setTimer(name));
    processEvents("usage1");
    Worker running = deployWorker(new Worker(1, 0, 2, List.of()));
    fireTimers();
    assertStreamIsParked(FAILURE_REASON_UNDECLARED_TIMER);
    return running;
  }
}
