package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.CommandCosts;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.query.Responses;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Command;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.Limits;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamView;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader holds no object for each key of a large state. */
class EncodedStateTest {
  private static final List<StateEntry> ENTRIES =
      IntStream.range(10_000, 15_000)
          .mapToObj(
              index ->
                  StateEntry.newBuilder()
                      .setKey("k" + index)
                      .setValueJson(ByteString.copyFromUtf8("1"))
                      .build())
          .toList();

  private record Connection(WorkerHello getHello, List<Delivery> deliveries) implements WorkerLink {
    @Override
    public boolean acceptsEncodedState() {
      return true;
    }

    @Override
    public void sendDeliveries(List<Delivery> batch) {
      deliveries.addAll(batch);
    }
  }

  private final PartitionMemory memory = new PartitionMemory(256 << 20);
  private final PartitionFixture fixture =
      new PartitionFixture(
          PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));

  @Test
  void commitsDeliversAndReadsALargeStateEncoded() {
    sendResult(EncodedStateEntries.encodeEntries(ENTRIES));
    assertThat(fixture.entries.getLast().getCommands(0).getCommit().getStateChangesList())
        .isEmpty();

    var worker =
        new Connection(
            fixture.getHello().toBuilder().setWorkerId("other").build(), new ArrayList<>());
    fixture.partition.addWorker(worker);
    fixture.partition.removeWorker(fixture);
    fixture.append("s", createEvent("b", "t"));
    Delivery delivery = worker.deliveries().getLast();
    List<StateEntry> delivered = new ArrayList<>(delivery.getStateList());
    assertThat(delivered).hasSizeLessThan(200);
    delivered.addAll(new EncodedStateEntries(delivery.getEncodedState()));
    assertThat(delivered).isEqualTo(ENTRIES);

    var request =
        GetStreamRequest.newBuilder().setStateProcessorId("main").setAcceptsEncodedState(true);
    StreamView view =
        fixture
            .send(PartitionRequest.newBuilder().setStream("s").setGetStream(request))
            .getStream();
    assertThat(new EncodedStateEntries(view.getEncodedState())).isEqualTo(ENTRIES);
  }

  @Test
  void loadsALargeStateOnlyWhileOtherPartitionsLeaveMemory() {
    sendResult(EncodedStateEntries.encodeEntries(ENTRIES));
    var worker =
        new Connection(
            fixture.getHello().toBuilder().setWorkerId("other").build(), new ArrayList<>());
    fixture.partition.addWorker(worker);
    fixture.partition.removeWorker(fixture);
    var otherLoad = new BudgetReservation("test");
    otherLoad.forceReserve(memory.stateLoads, memory.stateLoads.getLimit());
    fixture.append("s", createEvent("b", "t"));
    assertThat(worker.deliveries()).isEmpty();

    otherLoad.close();
    fixture.advanceTime(Duration.ofMillis(ResourceBudget.RETRY_INTERVAL_MS));
    assertThat(worker.deliveries()).hasSize(1);
    assertThat(memory.stateLoads.getUsed()).isZero();
  }

  @Test
  void validatesManyChangesOverSeveralTasks() {
    ByteString valid = EncodedStateEntries.encodeEntries(ENTRIES);
    StateEntry invalid =
        ENTRIES.getFirst().toBuilder().setValueJson(ByteString.copyFromUtf8("{")).build();
    sendResult(valid.concat(valid).concat(EncodedStateEntries.encodeEntries(List.of(invalid))));
    var keys = new StreamKeys("s");
    assertThat(fixture.partition.getState().findCheckpoint(keys, "main").hasFailure()).isFalse();

    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.partition.getState().findCheckpoint(keys, "main").getFailure().getError())
        .startsWith("state value: expected exactly one JSON value");
  }

  @Test
  void failsTheEventOfMalformedChanges() {
    sendResult(EncodedStateEntries.encodeEntries(ENTRIES).substring(0, 1000));

    assertThat(
            fixture
                .partition
                .getState()
                .findCheckpoint(new StreamKeys("s"), "main")
                .getFailure()
                .getError())
        .startsWith("state key");
  }

  @Test
  void deliversTheEventsOfAnUnparsedResultSinglyAndFailsOnlyASingleOne() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    var keys = new StreamKeys("s");

    for (int eventCount : List.of(2, 1)) {
      Delivery delivery = fixture.deliveries.getLast();
      assertThat(delivery.getEventsCount()).isEqualTo(eventCount);
      assertThat(fixture.partition.getState().findCheckpoint(keys, "main").hasFailure()).isFalse();
      var result = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch()).setSizeError("large");
      fixture.partition.handleDeliveryResult(fixture, result.setProcessedCount(eventCount).build());
      fixture.runUntilIdle();
    }

    assertThat(fixture.partition.getState().findCheckpoint(keys, "main").getFailure().getError())
        .isEqualTo("large");
  }

  @Test
  void answersAnAppendWhileALargeStateIsRead() {
    sendResult(EncodedStateEntries.encodeEntries(ENTRIES));
    List<String> answered = new ArrayList<>();
    PartitionRequest.Builder request = PartitionRequest.newBuilder().setStream("s");

    request.setGetStream(GetStreamRequest.newBuilder().setStateProcessorId("main"));
    fixture.partition.handleRequest(request.build(), response -> answered.add("state"));
    request.getAppendBuilder().addEvents(createEvent("b", "t"));
    fixture.partition.handleRequest(request.build(), response -> answered.add("append"));
    fixture.runUntilIdle();

    assertThat(answered).containsExactly("append", "state");
  }

  @Test
  void readOfALargeStateEndsWithOneVersionWhileEventsKeepChangingIt() {
    var entries = new ArrayList<>(ENTRIES);
    for (int index = 0; index < 50_000; index++) {
      entries.add(ENTRIES.getFirst().toBuilder().setKey("m" + index).build());
    }
    sendResult(EncodedStateEntries.encodeEntries(entries));
    fixture.advanceTime(Duration.ofMillis(10));
    var append = AppendRequest.newBuilder();
    IntStream.range(0, 1000).forEach(index -> append.addEvents(createEvent("e" + index, "t")));
    fixture.send(PartitionRequest.newBuilder().setStream("s").setAppend(append));

    // Each result writes its number to the first and the last spilled key.
    var worker = new CountingWorker(List.of("k11000", "m9999"));
    List<PartitionResponse> responses = new ArrayList<>();
    List<Integer> resultCounts = new ArrayList<>();
    fixture.partition.handleRequest(
        createStateRead(),
        response -> {
          responses.add(response);
          resultCounts.add(worker.resultCount);
        });
    while (worker.resultCount < 1000) {
      fixture.runOneRound();
      worker.answerDelivery();
    }

    assertThat(resultCounts).singleElement().matches(count -> count > 0 && count < 10);
    assertThat(responses.getFirst().getStream().getStateList())
        .hasSize(entries.size())
        .filteredOn(entry -> worker.keys.contains(entry.getKey()))
        .extracting(entry -> entry.getValueJson().toStringUtf8())
        .containsOnly("-" + resultCounts.getFirst());
  }

  @Test
  void endOfTheTermAnswersAReadOfALargeState() {
    sendResult(EncodedStateEntries.encodeEntries(ENTRIES));
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(createStateRead(), responses::add);
    fixture.runOneRound();

    fixture.partition.stopLeading();

    assertThat(responses).containsExactly(Responses.NOT_LEADER);
  }

  @Test
  void writesAtMostOneBatchOfBytesForEachCommand() {
    fixture.workerResponds = false;
    fixture.append("s".repeat(1000), createEvent("a", "t"));
    List<StateEntry> entries =
        IntStream.range(0, 100_000)
            .mapToObj(index -> ENTRIES.getFirst().toBuilder().setKey("k" + index).build())
            .toList();
    fixture.commitsStalled = true;

    fixture.partition.handleDeliveryResult(
        fixture,
        DeliveryResult.newBuilder()
            .setEpoch(fixture.deliveries.getLast().getEpoch())
            .setProcessedCount(1)
            .setEncodedStateChanges(EncodedStateEntries.encodeEntries(entries))
            .build());
    fixture.advanceTime(Duration.ofSeconds(1));

    Command command = fixture.entries.getLast().getCommands(0);
    assertThat(CommandCosts.estimateWrittenBytes(fixture.partition.getState(), command))
        .isLessThan(Limits.MAX_BATCH_BYTES);
  }

  private static PartitionRequest createStateRead() {
    return PartitionRequest.newBuilder()
        .setStream("s")
        .setGetStream(GetStreamRequest.newBuilder().setStateProcessorId("main"))
        .build();
  }

  /** Processes one event of each delivery. */
  private final class CountingWorker {
    final List<String> keys;
    int resultCount;
    private int idleRoundCount;

    CountingWorker(List<String> keys) {
      this.keys = keys;
    }

    void answerDelivery() {
      if (fixture.deliveries.isEmpty()) {
        assertThat(++idleRoundCount).as("rounds without a delivery").isLessThan(100);
        return;
      }
      idleRoundCount = 0;
      var result = DeliveryResult.newBuilder().setEpoch(fixture.deliveries.getLast().getEpoch());
      fixture.deliveries.clear();
      ByteString value = ByteString.copyFromUtf8("-" + ++resultCount);
      keys.forEach(key -> result.addStateChangesBuilder().setKey(key).setValueJson(value));
      fixture.partition.handleDeliveryResult(fixture, result.setProcessedCount(1).build());
    }
  }

  private void sendResult(ByteString changes) {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    fixture.partition.handleDeliveryResult(
        fixture,
        DeliveryResult.newBuilder()
            .setEpoch(fixture.deliveries.getLast().getEpoch())
            .setProcessedCount(1)
            .setEncodedStateChanges(changes)
            .build());
    fixture.runUntilIdle();
  }
}
