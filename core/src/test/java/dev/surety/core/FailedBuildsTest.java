package dev.surety.core;

import static dev.surety.protocol.FailureReason.FAILURE_REASON_EVENT_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure lists the builds that have failed, and any other build tries again. */
class FailedBuildsTest extends BuildTestBase {

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void anyOtherBuildRetriesAParkedEvent(long failingId, long otherId) {
    Worker other = deployWorker(new Worker(1, 0, otherId, List.of()));
    deployWorker(new Worker(1, 0, failingId, List.of())).fails = true;
    processEvents("usage1");
    assertThat(getFailure().getFailedBuildIdsList()).containsExactly(failingId);

    connectWorker(other);
    runWorkers();

    assertStreamIsProcessed();
  }

  @Test
  void eventStaysParkedOnceItHasEndangeredEveryBuild() {
    Worker first = deployWorker(new Worker(1, 0, 1, List.of()));
    first.fails = true;
    first.isEndangered = true;
    processEvents("usage1");
    long failureId = getFailure().getFailureId();
    Worker second = connectWorker(new Worker(1, 0, 2, List.of()));
    second.fails = true;
    second.isEndangered = true;
    runWorkers();

    deployWorker(first);
    deployWorker(second);

    assertStreamIsParked(FAILURE_REASON_EVENT_FAILED);
    assertThat(getFailure().getFailedBuildIdsList()).containsExactly(1L, 2L);
    assertThat(getFailure().getFailureId()).isEqualTo(failureId);
    assertThat(first.answeredDeliveries).hasSize(4);
    assertThat(second.answeredDeliveries).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void buildThatCannotTakeAParkedTimerDoesNotReplaceItsFailure(boolean isEndangered) {
    Worker owner = deployWorker(new Worker(1, 0, 1, List.of()).setTimer("charge"));
    processEvents("usage1");
    connectWorker(new Worker(1, 0, 2, List.of()));
    owner.fails = true;
    owner.isEndangered = isEndangered;

    fireTimers();

    assertStreamIsParked(FAILURE_REASON_EVENT_FAILED);
    assertThat(owner.countTimers())
        .isEqualTo(getFailure().getFailureCount())
        .isEqualTo(isEndangered ? 4 : 5);
  }

  @Test
  void failedBuildGetsOtherStreamsWhileARetryWaitsForCredit() {
    Worker failing = deployWorker(new Worker(1, 0, 1, List.of()));
    appendEvents("usage1");
    Worker other = connectWorker(new Worker(1, 0, 2, List.of()));
    for (int index = 0; index < 1100; index++) {
      fixture.append("other-" + index, PartitionFixture.createEvent("usage1", "usage"));
    }
    for (int count = 0; count < 700; count++) {
      failing.fails = count == 0;
      failing.answerDelivery();
    }
    assertThat(getFailure().getFailureCount()).isEqualTo(1);

    fixture.append("last", PartitionFixture.createEvent("usage1", "usage"));

    assertThat(failing.deliveries).extracting(Delivery::getStream).containsExactly("last");
    while (!other.deliveries.isEmpty()) {
      other.answerDelivery();
    }
    assertStreamIsProcessed();
  }

  @Test
  void otherBuildRetriesAnEventAfterItsSilence() {
    Worker failing = deployWorker(new Worker(1, 0, 1, List.of()));
    Worker other = connectWorker(new Worker(1, 0, 2, List.of()));
    failing.fails = true;
    other.silent = true;
    processEvents("usage1");

    other.silent = false;
    runWorkers();

    assertStreamIsProcessed();
  }
}
