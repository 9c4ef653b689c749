package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.ProcessorFailure;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failure that passes, or that only one worker has, needs no operator. */
class FailedEventRetryTest extends WorkerTestBase {
  private Predicate<Worker> fails = worker -> true;
  private boolean endangersWorker;
  private Predicate<Delivery> runsOutOfMemory = delivery -> false;
  private int tryCount;
  private int exclusiveCount;

  @Test
  void parkedStreamsContinueOnceAnOutageHasPassed() {
    addWorker(createHello("w"));
    appendTogether(listStreams(50));
    runWorkers(Duration.ofSeconds(5));
    assertThat(listStreams(50)).allMatch(stream -> getFailure(stream).getParked());
    assertThat(fixture.getStatistics().getParkedHostCount()).isEqualTo(50);

    fails = worker -> false;
    runWorkers(Duration.ofSeconds(5));

    assertThat(listStreams(50)).noneMatch(this::hasFailure);
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
    assertThat(fixture.getStatistics().getParkedHostCount()).isZero();
  }

  @Test
  void backoffIsCappedAndKeepsTheIdentityOfThePark() {
    addWorker(createHello("w"));
    appendTogether(List.of("s"));
    runWorkers(Duration.ofSeconds(3));
    ProcessorFailure park = getFailure("s");
    long nextOffset = fixture.partition.getState().getHead(new StreamKeys("s")).getNextOffset();
    runWorkers(Duration.ofMinutes(10));
    tryCount = 0;

    runWorkers(Duration.ofMinutes(10));

    assertThat(tryCount).isBetween(9, 10);
    assertThat(getFailure("s").toBuilder().setFailureCount(4).build()).isEqualTo(park);
    assertThat(fixture.partition.getState().getHead(new StreamKeys("s")).getNextOffset())
        .isEqualTo(nextOffset);
  }

  @Test
  void failingRetriesHaveABoundedRateAlsoUnderANewLeader() {
    addWorker(createHello("w"));
    appendTogether(listStreams(500));
    runWorkers(Duration.ofSeconds(3));
    fixture.changeLeader();
    tryCount = 0;

    runWorkers(Duration.ofSeconds(100));

    assertThat(tryCount).isBetween(180, 202);
  }

  @Test
  void eventThatEndangersItsWorkerWaitsForAnotherBuild() {
    addWorker(createHello("w"));
    endangersWorker = true;
    appendTogether(List.of("s"));
    runWorkers(Duration.ofMinutes(10));
    assertThat(tryCount).isEqualTo(4);

    fails = worker -> false;
    addWorker(createHello("new").putBuildIds("main", 7));
    runWorkers(Duration.ofSeconds(1));

    assertThat(hasFailure("s")).isFalse();
  }

  @Test
  void eventThatRunsOutOfMemoryOnlyBesideOthersContinuesAfterAnOutage() {
    addWorker(createHello("w"));
    runsOutOfMemory = delivery -> tryCount <= 4;
    appendTogether(List.of("s"));
    runWorkers(Duration.ofMinutes(5));
    assertThat(exclusiveCount).isOne();

    fails = worker -> false;
    runWorkers(Duration.ofMinutes(2));

    assertThat(hasFailure("s")).isFalse();
  }

  @Test
  void eventThatRunsOutOfMemoryAloneIsNotRetried() {
    addWorker(createHello("w"));
    runsOutOfMemory = delivery -> true;
    appendTogether(List.of("s"));

    runWorkers(Duration.ofMinutes(10));

    assertThat(tryCount).isEqualTo(5);
    assertThat(exclusiveCount).isOne();
    assertThat(getFailure("s").getEndangersWorker()).isTrue();
  }

  @Test
  void workerOfThePreviousReleaseGetsNoRetryOfAParkedEvent() {
    addWorker(createHello("old").clearFeatureVersion());
    appendTogether(List.of("s"));

    runWorkers(Duration.ofMinutes(10));

    assertThat(tryCount).isEqualTo(4);
  }

  @Test
  void skipOvertakesARetryInFlight() {
    Worker worker = addWorker(createHello("w"));
    appendTogether(List.of("s"));
    runWorkers(Duration.ofSeconds(3));
    fixture.advanceTime(Duration.ofSeconds(5));
    Delivery retry = takeDelivery();
    var event = ParkedEvent.newBuilder().setProcessorId("main").setEventOffset(0);
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setSkip(event)).hasError())
        .isFalse();

    sendResult(worker, retry, createSuccess(retry));
    fixture.runUntilIdle();

    assertThat(fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main").getEpoch())
        .isNotEqualTo(retry.getEpoch());
    assertThat(fixture.getStatistics().getParkedHostCount()).isZero();
  }

  @Test
  void faultOfOneWorkerParksNoStream() {
    Worker faulty = addWorker(createHello("w0"));
    addWorker(createHello("w1"));
    addWorker(createHello("w2"));
    fails = faulty::equals;
    appendTogether(listStreams(900));

    runWorkers(Duration.ofSeconds(1));

    assertThat(tryCount).isBetween(1100, 1300);
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
  }

  @Test
  void retryWaitsForTheCreditOfTheOtherWorker() {
    Worker faulty = addWorker(createHello("faulty"));
    Worker healthy = addWorker(createHello("healthy").putMaxConcurrency("main", 1));
    appendTogether(listStreams(20));
    for (Delivery delivery : takeDeliveries(faulty)) {
      sendResult(faulty, delivery, DeliveryResult.newBuilder().setError("No such file"));
    }

    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(takeDeliveries(faulty)).isEmpty();
    fails = worker -> !worker.equals(healthy);
    runWorkers(Duration.ofSeconds(5));
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
  }

  @Test
  void eachOfTheFourTriesRunsOnAnotherWorker() {
    IntStream.range(0, 4).forEach(index -> addWorker(createHello("w" + index)));
    Set<Worker> usedWorkers = new HashSet<>();
    fails = usedWorkers::add;
    appendTogether(List.of("s"));

    runWorkers(Duration.ofSeconds(3));

    assertThat(usedWorkers).hasSize(4);
  }

  /** For this stream, the weight of "healthy" is below that of "faulty" by 1/100,000 of all. */
  @Test
  void shortTermsRetryOnEveryWorkerHoweverCloseTheirWeightsAre() {
    Worker faulty = addWorker(createHello("faulty"));
    addWorker(createHello("healthy"));
    appendTogether(List.of("s69046"));
    runWorkers(Duration.ofSeconds(3));
    assertThat(getFailure("s69046").getParked()).isTrue();
    fails = faulty::equals;

    for (int count = 0; count < 30; count++) {
      fixture.changeLeader();
      runWorkers(Duration.ofSeconds(1));
    }

    assertThat(hasFailure("s69046")).isFalse();
  }

  private void runWorkers(Duration duration) {
    for (long timeMs = 0; timeMs < duration.toMillis(); timeMs += 50) {
      List<Message> received = List.copyOf(messages);
      messages.clear();
      for (Message message : received) {
        for (Delivery delivery : message.deliveries()) {
          tryCount++;
          if (delivery.getIsolation() == Isolation.ISOLATION_EXCLUSIVE) {
            exclusiveCount++;
            sendStarted(message.worker(), delivery);
          }
          sendResult(
              message.worker(),
              delivery,
              fails.test(message.worker())
                  ? DeliveryResult.newBuilder()
                      .setError("503")
                      .setEndangersWorker(endangersWorker)
                      .setOutOfMemory(runsOutOfMemory.test(delivery))
                  : createSuccess(delivery));
        }
      }
      fixture.advanceTime(Duration.ofMillis(50));
    }
  }
}
