package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createProcessor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.WorkerProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the smallest write buffer, 128 KiB hold the ready hosts and 48 KiB the parked ones. */
class HostBudgetTest extends OperatorTestBase {
  private static final int STREAM_COUNT = 300;
  private static final int NAME_LENGTH = 1000;

  HostBudgetTest() {
    var memory = new PartitionMemory(256 << 20);
    memory.setReplicaCount(1000);
    fixture =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    fixture.workerResponds = false;
  }

  @Test
  void boundsTheNamesThatWaitForAllProcessors() {
    addProcessors("second", "third");
    fixture.processor = event -> List.of();
    fixture.partition.removeWorker(fixture);

    appendToStreams();

    assertThat(fixture.getStatistics().getBehindHostCount() * NAME_LENGTH).isLessThan(128 << 10);
    fixture.workerResponds = true;
    fixture.partition.addWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(25));
    assertThat(fixture.deliveries).hasSize(3 * STREAM_COUNT);
  }

  @Test
  void backlogOfAPausedProcessorDoesNotExcludeAnother() {
    addProcessors("second");
    fixture.processor = event -> List.of();
    fixture.workerResponds = true;
    fixture.configure(next -> next.addPausedProcessorIds("main"));

    appendToStreams();

    assertThat(fixture.deliveries)
        .hasSize(STREAM_COUNT)
        .extracting(Delivery::getProcessorId)
        .containsOnly("second");
  }

  @Test
  void boundsTheParkedHostsAndResumesAllAfterADeploy() {
    failsEvent = event -> true;
    appendToStreams();
    runWorker();
    assertThat(fixture.getStatistics().getBehindHostCount() * NAME_LENGTH).isBetween(1L, 48L << 10);

    failsEvent = event -> false;
    deployVersion(1);
    runWorker();

    assertThat(fixture.calls).hasSize(STREAM_COUNT);
  }

  /** The others fill the budget, and either keep failing or are never retried. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesTheStreamsThatParkBeyondTheBudget(boolean endangersWorker) {
    fixture.workerFeatureVersion = WorkerProtocol.FEATURE_VERSION;
    deployVersion(1);
    failsEvent = event -> true;
    this.endangersWorker = endangersWorker;
    appendToStreams();
    runWorker(30);
    this.endangersWorker = false;
    for (int index = 0; index < 20; index++) {
      fixture.append("late/" + index, createEvent("late", "t"));
    }
    runWorker(30);
    assertThat(fixture.getStatistics().getOmitsHosts()).isTrue();

    failsEvent = event -> event.getId().equals("a");
    runWorker(600);

    assertThat(fixture.calls).hasSize(20);
  }

  @Test
  void countsOfHostsAreCompleteOnceAllFit() {
    fixture.partition.removeWorker(fixture);
    appendToStreams();
    assertThat(fixture.getStatistics().getOmitsHosts()).isTrue();

    fixture.partition.addWorker(fixture);
    runWorker(65);

    assertThat(fixture.getStatistics().getOmitsHosts()).isFalse();
  }

  private void runWorker(int seconds) {
    for (int count = 0; count < seconds; count++) {
      while (!fixture.deliveries.isEmpty()) {
        answerDelivery();
      }
      fixture.advanceTime(Duration.ofSeconds(1));
    }
  }

  private void addProcessors(String... ids) {
    for (String id : ids) {
      fixture.configure(
          next -> next.addProcessors(createProcessor(id, StartPosition.START_POSITION_EARLIEST)));
    }
  }

  private void appendToStreams() {
    for (int index = 0; index < STREAM_COUNT; index++) {
      fixture.append(("%0" + NAME_LENGTH + "d").formatted(index), createEvent("a", "t"));
    }
  }
}
