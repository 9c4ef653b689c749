package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.StartPosition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the leader finds the event that ends its workers, and blames no other. */
class WorkerLossTest extends WorkerTestBase {
  private int workerCount;

  @Test
  void deliveriesOfALostWorkerAreSpreadAndRunInParallel() {
    addWorkers(12);
    appendTogether(listStreams(20));
    killWorker(messages.getFirst().worker());

    fixture.advanceTime(REDELIVERY_DELAY);

    assertThat(messages)
        .hasSizeGreaterThan(5)
        .flatMap(Message::deliveries)
        .hasSize(20)
        .allMatch(each -> each.getIsolation() == Isolation.ISOLATION_UNSPECIFIED);
  }

  @Test
  void lostDeliveriesPrecedeNewerStreams() {
    Worker worker = addWorkers(1).getFirst();
    appendTogether(listStreams(600));
    killWorker(worker);
    fixture.advanceTime(REDELIVERY_DELAY);

    addWorkers(1);

    assertThat(listDeliveries()).map(Delivery::getStream).isEqualTo(listStreams(512));
  }

  @Test
  void narrowsDownTheSuspectsAndBlamesOnlyOneThatRanAlone() {
    addWorkers(1);
    List<String> streams = listStreams(20);
    appendTogether(streams);

    assertThat(replaceWorker()).hasSize(20);
    assertThat(replaceWorker()).hasSize(8);
    while (listDeliveries().getFirst().getIsolation() == Isolation.ISOLATION_UNSPECIFIED) {
      assertThat(replaceWorker()).hasSizeLessThanOrEqualTo(8);
    }
    String stream = listDeliveries().getFirst().getStream();
    assertThat(replaceWorker()).containsOnly(Map.entry(stream, Isolation.ISOLATION_SERIAL));
    // Deliveries without an isolation run beside a serial one, and may have ended the worker.
    assertThat(replaceWorker(stream))
        .containsOnly(Map.entry(stream, Isolation.ISOLATION_EXCLUSIVE));
    assertThat(replaceWorker()).containsOnly(Map.entry(stream, Isolation.ISOLATION_EXCLUSIVE));
    assertThat(streams).noneMatch(this::hasFailure);
    replaceWorker(stream);
    assertThat(streams).filteredOn(this::hasFailure).containsExactly(stream);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 400})
  void parksOnlyTheStreamThatEndsItsWorkerAndDoesNotRetryIt(int streamCount) {
    Worker worker = addWorkers(1).getFirst();
    List<String> streams = listStreams(streamCount);
    appendTogether(streams);
    int exitCount = 0;

    for (int round = 0; round < 1000; round++) {
      List<Delivery> deliveries = takeDeliveries(worker);
      for (Delivery delivery : deliveries) {
        if (delivery.getIsolation() != Isolation.ISOLATION_UNSPECIFIED) {
          sendStarted(worker, delivery);
        }
      }
      if (deliveries.stream().anyMatch(delivery -> delivery.getStream().equals("s0"))) {
        exitCount++;
        killWorker(worker);
        worker = addWorkers(1).getFirst();
      } else {
        for (Delivery delivery : deliveries) {
          sendResult(worker, delivery, createSuccess(delivery));
        }
      }
      fixture.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(streams).filteredOn(this::hasFailure).containsExactly("s0");
    assertThat(getFailure("s0")).matches(each -> each.getParked() && each.getEndangersWorker());
    assertThat(fixture.getStatistics().getBehindHostCount()).isEqualTo(1);
    assertThat(exitCount).isBetween(8, 9);
  }

  @Test
  void countsEachLossOfADelivery() {
    addWorkers(1);
    appendTogether(List.of("s"));
    for (int count = 1; count < 6; count++) {
      replaceWorker();
      assertThat(listDeliveries()).map(Delivery::getLossCount).containsExactly(count);
    }
  }

  @Test
  void simultaneousKillOfAllWorkersCountsAsOneLoss() {
    List<Worker> workers = addWorkers(12);
    appendTogether(listStreams(200));

    for (Worker worker : workers) {
      killWorker(worker);
      fixture.advanceTime(Duration.ofMillis(15));
    }
    addWorkers(1);
    fixture.advanceTime(REDELIVERY_DELAY);

    assertThat(listDeliveries()).hasSize(200).allMatch(each -> each.getLossCount() == 1);
  }

  @Test
  void rollingKillOfFourWorkersCountsAsOneLoss() {
    List<Worker> workers = addWorkers(4);
    appendTogether(listStreams(200));

    for (Worker worker : workers) {
      killWorker(worker);
      fixture.advanceTime(Duration.ofSeconds(1));
    }
    addWorkers(1);

    assertThat(listDeliveries()).hasSize(200);
  }

  @Test
  void eventThatEndsEachWorkerAtOnceFailsBeforeAllAreLost() {
    addWorkers(12);
    appendTogether(List.of("s"));
    for (int lossCount = 0; lossCount < 7; lossCount++) {
      Worker worker = messages.getLast().worker();
      listDeliveries().stream()
          .filter(delivery -> delivery.getIsolation() != Isolation.ISOLATION_UNSPECIFIED)
          .forEach(delivery -> sendStarted(worker, delivery));
      killWorker(worker);
      fixture.advanceTime(REDELIVERY_DELAY);
    }
    assertThat(hasFailure("s")).isTrue();
  }

  @Test
  void lossOfADrainingWorkerRaisesNoSuspicion() {
    addWorkers(2);
    appendTogether(List.of("s"));
    Worker worker = messages.getFirst().worker();
    fixture.partition.drainWorker(worker);

    killWorker(worker);

    assertThat(takeDelivery().getLossCount()).isZero();
  }

  @Test
  void workerOfThePreviousReleaseGetsItsOwnFieldsForAnIsolation() {
    addWorkers(1);
    appendTogether(List.of("s"));
    replaceWorker();
    replaceWorker();
    killWorker(messages.getFirst().worker());

    addWorker(createHello("old").clearFeatureVersion());
    fixture.advanceTime(REDELIVERY_DELAY);

    assertThat(listDeliveries())
        .extracting(
            Delivery::getIsolation,
            Delivery::getTraced,
            Delivery::getSequential,
            Delivery::getLossCount)
        .containsExactly(tuple(Isolation.ISOLATION_SERIAL, true, true, 0));
  }

  @Test
  void rebuildDoesNotIsolateTheEventsBeforeASuspect() {
    addWorkers(1);
    for (int index = 0; index < 10; index++) {
      appendTogether(List.of("s"));
      completeWithLargeState();
    }
    appendTogether(List.of("s"));
    replaceWorker();
    replaceWorker();
    assertThat(replaceWorker()).containsEntry("s", Isolation.ISOLATION_SERIAL);
    killWorker(messages.getFirst().worker());

    var next = fixture.partition.getState().getConfiguration().toBuilder();
    next.setVersion(next.getVersion() + 1).getProcessorsBuilder(0).setVersion(2).setStateVersion(2);
    fixture.partition.offerConfiguration(next.build());
    addWorker(createHello("new").clearProcessors().addAllProcessors(next.getProcessorsList()));
    fixture.advanceTime(REDELIVERY_DELAY);

    Delivery delivery = takeDelivery();
    assertThat(delivery.getIsolation()).isEqualTo(Isolation.ISOLATION_UNSPECIFIED);
    assertThat(delivery.getEventsCount()).isGreaterThanOrEqualTo(10);
  }

  /** Each event of "other" ends its worker before an event of "main" is complete. */
  @Test
  void continuousCrashesOfOneProcessorDoNotStallAnother() {
    fixture.configure(
        next ->
            next.addProcessors(
                PartitionFixture.createProcessor("other", StartPosition.START_POSITION_EARLIEST)));
    fixture.partition.removeWorker(fixture);
    appendTogether(listStreams(12));
    Set<String> processedStreams = new HashSet<>();

    for (int round = 0; round < 20; round++) {
      Worker worker = addWorkers(1).getFirst();
      appendTogether(List.of("new" + round));
      while (listDeliveries().stream().allMatch(each -> each.getProcessorId().equals("main"))) {
        for (Delivery delivery : takeDeliveries(worker)) {
          processedStreams.add(delivery.getStream());
          sendResult(worker, delivery, createSuccess(delivery));
        }
        fixture.advanceTime(Duration.ofMillis(500));
      }
      killWorker(worker);
      fixture.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(processedStreams).containsAll(listStreams(12));
    fixture.partition.addWorker(
        new Worker(createHello("fixed").putBuildIds("main", 7).putBuildIds("other", 8)));
    appendTogether(List.of("last"));
    assertThat(listDeliveries())
        .filteredOn(delivery -> delivery.getStream().equals("last"))
        .as("A new build starts each processor at once")
        .hasSize(2);
  }

  @Test
  void frequentDeploysDelayNoProcessor() {
    fixture.configure(
        next ->
            next.addProcessors(
                PartitionFixture.createProcessor("other", StartPosition.START_POSITION_EARLIEST)));
    fixture.partition.removeWorker(fixture);

    for (int round = 0; round < 20; round++) {
      Worker worker = addWorkers(1).getFirst();
      for (Delivery delivery : takeDeliveries(worker)) {
        sendResult(worker, delivery, createSuccess(delivery));
      }
      appendTogether(List.of("s" + round));
      assertThat(listDeliveries()).hasSize(2);
      killWorker(worker);
      fixture.advanceTime(Duration.ofSeconds(1));
    }
  }

  private List<Worker> addWorkers(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> addWorker(createHello("w" + workerCount++)))
        .toList();
  }

  private void killWorker(Worker worker) {
    takeDeliveries(worker);
    fixture.partition.removeWorker(worker);
    fixture.runUntilIdle();
  }

  /** Replaces the only worker. Returns the isolation of each delivery that the next one gets. */
  private Map<String, Isolation> replaceWorker(String... startedStreams) {
    Worker worker = messages.getFirst().worker();
    listDeliveries().stream()
        .filter(delivery -> List.of(startedStreams).contains(delivery.getStream()))
        .forEach(delivery -> sendStarted(worker, delivery));
    killWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
    addWorkers(1);
    return listDeliveries().stream()
        .collect(Collectors.toMap(Delivery::getStream, Delivery::getIsolation));
  }
}
