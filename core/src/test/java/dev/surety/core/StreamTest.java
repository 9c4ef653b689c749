package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.core.PartitionFixture.createProcessor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ListFailuresRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.StartPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamTest {
  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void returnsTheFirstOffsetForARepeatedId() {
    fixture.processor = event -> List.of();
    fixture.append("s", createEvent("a", "t"));
    fixture.restart();

    var response =
        fixture.append("s", createEvent("b", "t"), createEvent("a", "t"), createEvent("b", "t"));

    assertThat(response.getAppend().getOffsetsList()).containsExactly(1L, 0L, 1L);
  }

  @Test
  void shrinksChangeBuffersWhileIdleAndKeepsTheRecords() {
    fixture.processor = event -> List.of();
    for (int index = 0; index < 2_000; index++) {
      fixture.append("s", createEvent("id-" + index, "t"));
    }
    assertThat(fixture.partition.getState().getBufferCapacityBytes()).isGreaterThan(100_000);

    for (int interval = 0; interval < 30; interval++) {
      fixture.advanceTime(PartitionSettings.DEFAULT.flushInterval());
    }

    assertThat(fixture.partition.getState().getBufferCapacityBytes()).isLessThan(4_096);
    var response = fixture.append("s", createEvent("id-7", "t"), createEvent("new", "t"));
    assertThat(response.getAppend().getOffsetsList()).containsExactly(7L, 2_000L);
  }

  @Test
  void storesNoPartOfABatchWithAConflictingId() {
    fixture.processor = event -> List.of();
    fixture.append("s", createEvent("a", "t"));

    var response = fixture.append("s", createEvent("b", "t"), createEvent("a", "other"));

    assertThat(response.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
    assertThat(fixture.append("s", createEvent("c", "t")).getAppend().getOffsets(0)).isEqualTo(1);
  }

  @Test
  void checksExpectedOffsetExceptOnARepeat() {
    var append = AppendRequest.newBuilder().addEvents(createEvent("a", "t")).setExpectedOffset(0);
    var request = PartitionRequest.newBuilder().setStream("s").setAppend(append);

    assertThat(fixture.send(request).hasAppend()).isTrue();
    assertThat(fixture.send(request).hasAppend()).isTrue();
    request.setAppend(append.setEvents(0, createEvent("b", "t")));
    assertThat(fixture.send(request).getError().getMessage()).contains("expected_offset");
  }

  @Test
  void startsNewProcessorsAtTheirBarrierOrAtTheEarliestEvent() {
    fixture.processor = event -> List.of();
    for (int index = 0; index < 250; index++) {
      fixture.append("idle-" + index, createEvent("old", "t"));
    }
    fixture.configure(
        configuration ->
            configuration
                .addProcessors(createProcessor("latest", StartPosition.START_POSITION_LATEST))
                .addProcessors(createProcessor("earliest", StartPosition.START_POSITION_EARLIEST)));
    fixture.append("idle-7", createEvent("new", "t"));
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(listDeliveredIds("latest")).containsExactly("new");
    assertThat(listDeliveredIds("earliest")).hasSize(251).containsOnlyOnce("new");
  }

  @Test
  void parksOnlyTheEventThatNamesAnUnknownProvider() {
    fixture.processor =
        event -> List.of(createObligation(event.getId()).setProvider(event.getType()).build());
    fixture.append(
        "s", createEvent("a", "payments"), createEvent("b", "pay"), createEvent("c", "payments"));
    fixture.append("other", createEvent("d", "payments"));
    fixture.advanceTime(Duration.ofMinutes(1));

    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getEventOffset()).isEqualTo(1);
    assertThat(getFailure().getError()).contains("unknown provider \"pay\"", "[payments]");
    assertThat(listCalledTargets()).containsExactly("a", "d");

    var parked = ParkedEvent.newBuilder().setProcessorId("main").setEventOffset(1);
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setSkip(parked)).hasError())
        .isFalse();
    assertThat(listCalledTargets()).containsExactly("a", "d", "c");
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setSkip(parked)).hasError())
        .isTrue();
  }

  @Test
  void countsNoParkedHostAfterTheLastEventOfAStreamIsSkipped() {
    fixture.processor = event -> List.of(createObligation("t").setProvider("unknown").build());
    fixture.append("s", createEvent("a", "t"));
    fixture.advanceTime(Duration.ofMinutes(1));
    assertThat(fixture.getStatistics().getParkedHostCount()).isEqualTo(1);

    var parked = ParkedEvent.newBuilder().setProcessorId("main").setEventOffset(0);
    fixture.operate("s", OperatorRequest.newBuilder().setSkip(parked));

    assertThat(fixture.getStatistics().getParkedHostCount()).isZero();
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
  }

  @Test
  void blamesAnEventOnlyIfItsWorkerWasLostAfterStartingIt() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    for (int count = 0; count < 20; count++) {
      replaceWorker();
    }
    assertThat(
            fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main").hasFailure())
        .isFalse();

    // The first of these losses is not counted, because other events could run beside it.
    for (int count = 0; count < 5; count++) {
      var checkpoint = fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main");
      assertThat(checkpoint.getFailure().getParked()).isFalse();
      fixture.partition.handleDeliveryStarted(
          fixture,
          DeliveryStarted.newBuilder().setEpoch(fixture.deliveries.getLast().getEpoch()).build());
      replaceWorker();
    }
    assertThat(getFailure().getParked()).isTrue();
  }

  @Test
  void ignoresTheResultOfAReassignedDelivery() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    Delivery first = fixture.deliveries.getLast();
    replaceWorker();

    fixture.partition.handleDeliveryResult(
        fixture,
        DeliveryResult.newBuilder().setEpoch(first.getEpoch()).setProcessedCount(1).build());
    fixture.runUntilIdle();

    assertThat(fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main").getCursor())
        .isZero();
  }

  @Test
  void recordsNoObligationWhileItRebuildsState() {
    fixture.append("s", createEvent("a", "a"), createEvent("b", "b"));
    fixture.configure(
        configuration ->
            configuration.setProcessors(
                0, configuration.getProcessors(0).toBuilder().setVersion(2).setStateVersion(2)));
    fixture.append("s", createEvent("c", "c"));

    assertThat(listDeliveredIds("main")).containsExactly("a", "b", "a", "b", "c");
    assertThat(listCalledTargets()).containsExactly("a", "b", "c");
  }

  private void replaceWorker() {
    fixture.partition.removeWorker(fixture);
    fixture.partition.addWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(5));
  }

  private ProcessorFailure getFailure() {
    return fixture
        .send(
            PartitionRequest.newBuilder()
                .setListFailures(ListFailuresRequest.newBuilder().setLimit(10)))
        .getFailures()
        .getFailures(0)
        .getFailure();
  }

  private List<String> listCalledTargets() {
    return fixture.calls.stream().map(call -> call.obligation().getRequest().getTarget()).toList();
  }

  private List<String> listDeliveredIds(String processorId) {
    return fixture.deliveries.stream()
        .filter(delivery -> delivery.getProcessorId().equals(processorId))
        .flatMap(delivery -> delivery.getEventsList().stream())
        .map(DeliveredEvent::getEvent)
        .map(event -> event.getId())
        .toList();
  }
}
