package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Tests of one stream, whose worker runs only on request and obeys a delivery's flags. */
abstract class OperatorTestBase {
  static final String STREAM = "s";
  static final String OUTCOME_TYPE = "surety.obligation.settled";

  PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);
  final Selector.Builder selector = Selector.newBuilder().setProcessorId("main");
  List<String> overrides = List.of();
  BiConsumer<Event, EventOutput.Builder> code = OperatorTestBase::recordCharge;
  Predicate<Event> failsEvent = event -> false;
  boolean endangersWorker;

  /** Are part of each result. */
  List<StateEntry> stateChanges = List.of();

  OperatorTestBase() {
    fixture.workerResponds = false;
  }

  /** The obligation's target is the event's id. */
  static void recordCharge(Event event, EventOutput.Builder output) {
    output.addObligations(PartitionFixture.createObligation(event.getId()));
  }

  void deployVersion(int version, String... types) {
    fixture.deliveries.clear();
    fixture.configure(
        next ->
            next.setProcessors(
                0,
                next.getProcessors(0).toBuilder()
                    .setVersion(version)
                    .clearEventTypes()
                    .addAllEventTypes(List.of(types))));
  }

  /** Each event has its own millisecond, and its type is its id without the digits. */
  void appendEvents(String... ids) {
    for (String id : ids) {
      fixture.append(STREAM, PartitionFixture.createEvent(id, id.replaceAll("[0-9]", "")));
      fixture.advanceTime(Duration.ofMillis(1));
    }
  }

  /** Answers deliveries until none follows, even after the longest backoff. */
  void runWorker() {
    do {
      while (!fixture.deliveries.isEmpty()) {
        answerDelivery();
      }
      fixture.advanceTime(Duration.ofSeconds(2));
    } while (!fixture.deliveries.isEmpty());
  }

  void answerDelivery() {
    Delivery delivery = fixture.deliveries.removeFirst();
    DeliveryResult.Builder result = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch());
    for (DeliveredEvent event : delivery.getEventsList()) {
      if (failsEvent.test(event.getEvent())) {
        result.setError("failed").setEndangersWorker(endangersWorker);
        break;
      }
      result.setProcessedCount(result.getProcessedCount() + 1);
      if ((event.getRerun() && fixture.workerSupportsRerun)
          || event.getOffset() >= delivery.getRebuildUntilOffset()) {
        code.accept(
            event.getEvent(), result.addOutputsBuilder().setSourceOffset(event.getOffset()));
      }
    }
    fixture.partition.handleDeliveryResult(
        fixture, result.addAllStateChanges(stateChanges).build());
    fixture.runUntilIdle();
  }

  BulkRequest.Builder createBulkRequest(BulkAction action) {
    return BulkRequest.newBuilder()
        .setAction(action)
        .setSelector(selector)
        .addAllOverrides(overrides)
        .setOperator("root")
        .setLimit(500);
  }

  /** Sends one page, and makes {@code request} that of the next one. */
  BulkPage sendPage(BulkRequest.Builder request) {
    PartitionResponse response = fixture.send(PartitionRequest.newBuilder().setBulk(request));
    assertThat(response.hasBulk()).isTrue();
    request.setPageToken(response.getBulk().getNextPageToken());
    return response.getBulk();
  }

  /** Returns the refusal of each item of all remaining pages. */
  List<String> sendPages(BulkRequest.Builder request) {
    List<String> refusals = new ArrayList<>();
    do {
      sendPage(request).getItemsList().forEach(item -> refusals.add(item.getRefusal()));
    } while (!request.getPageToken().isEmpty());
    return refusals;
  }

  List<String> runAction(BulkAction action) {
    return sendPages(createBulkRequest(action));
  }

  void skipEvent(long offset) {
    var event =
        ParkedEvent.newBuilder()
            .setProcessorId("main")
            .setEventOffset(offset)
            .setFailureId(getFailure().getReplay() ? getFailure().getFailureId() : 0);
    assertThat(fixture.operate(STREAM, OperatorRequest.newBuilder().setSkip(event)).hasError())
        .isFalse();
  }

  ProcessorFailure getFailure() {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(STREAM), "main").getFailure();
  }

  List<String> listCalledTargets() {
    return fixture.calls.stream().map(call -> call.obligation().getRequest().getTarget()).toList();
  }

  List<OperatorAction> listActions(String action) {
    return fixture
        .send(
            PartitionRequest.newBuilder()
                .setStream(STREAM)
                .setRead(ReadRequest.newBuilder().setLimit(1000)))
        .getRead()
        .getRecordsList()
        .stream()
        .map(StreamRecord::getOperatorAction)
        .filter(each -> each.getAction().equals(action))
        .toList();
  }
}
