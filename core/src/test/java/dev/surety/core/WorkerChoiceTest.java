package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of 12 workers gets the deliveries of streams that become ready together. */
class WorkerChoiceTest {
  private record Message(Worker worker, List<Delivery> deliveries) {}

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final List<Worker> allWorkers =
      IntStream.range(0, 12).mapToObj(index -> new Worker("w" + index)).toList();
  private final List<Message> messages = new ArrayList<>();
  private ByteString eventData = ByteString.EMPTY;
  private int eventCount;

  @BeforeEach
  void addWorkers() {
    fixture.partition.removeWorker(fixture);
    allWorkers.forEach(fixture.partition::addWorker);
  }

  @Test
  void smallStatesShareOneMessage() {
    appendTogether(listStreams(20));
    assertThat(messages).extracting(message -> message.deliveries().size()).containsExactly(20);
  }

  @Test
  void sharedMessageEndsAtTheWorkersByteCredit() {
    allWorkers.forEach(fixture.partition::removeWorker);
    eventData = ByteString.copyFromUtf8('"' + "x".repeat(512 << 10) + '"');
    appendTogether(listStreams(20));
    allWorkers.forEach(fixture.partition::addWorker);
    fixture.runUntilIdle();
    assertThat(messages)
        .extracting(message -> message.deliveries().size())
        .containsExactlyInAnyOrder(8, 8, 4);
  }

  @Test
  void largeBurstReachesEveryWorker() {
    appendTogether(listStreams(1200));
    Map<Worker, Integer> counts = new HashMap<>();
    messages.forEach(each -> counts.merge(each.worker(), each.deliveries().size(), Integer::sum));
    assertThat(counts.values()).hasSize(12).allMatch(count -> count >= 60 && count <= 140);
  }

  @Test
  void largeStateStaysWithTheWorkerThatCachesIt() {
    List<String> streams = listStreams(20);
    appendTogether(streams);
    completeWithLargeState();
    appendTogether(streams);
    assertThat(messages).hasSizeGreaterThan(5);
    Map<String, Worker> workers = completeWithLargeState();

    appendTogether(streams.reversed());
    assertThat(completeWithLargeState()).isEqualTo(workers);
  }

  @Test
  void deliveriesOfALostWorkerAreSpreadAndRunInParallel() {
    appendTogether(listStreams(20));
    fixture.partition.removeWorker(messages.removeFirst().worker());
    fixture.runUntilIdle();
    assertThat(messages)
        .hasSizeGreaterThan(5)
        .flatMap(Message::deliveries)
        .hasSize(20)
        .allMatch(each -> each.getIsolation() == Isolation.ISOLATION_PARALLEL)
        .noneMatch(Delivery::getTraced);
  }

  @Test
  void narrowsDownTheSuspectsAndBlamesOnlyOneThatRanAlone() {
    allWorkers.stream().skip(1).forEach(fixture.partition::removeWorker);
    List<String> streams = listStreams(20);
    appendTogether(streams);

    assertThat(crashWorker().values()).hasSize(20).containsOnly(Isolation.ISOLATION_PARALLEL);
    assertThat(crashWorker().values()).hasSize(20).containsOnly(Isolation.ISOLATION_GROUP);
    assertThat(crashWorker("s0", "s1"))
        .containsEntry("s0", Isolation.ISOLATION_SERIAL)
        .containsEntry("s1", Isolation.ISOLATION_SERIAL)
        .containsEntry("s2", Isolation.ISOLATION_GROUP);
    assertThat(streams).noneMatch(this::hasFailure);
    // Deliveries without a level run beside a serial one, and may have ended the worker.
    assertThat(crashWorker("s1")).containsEntry("s1", Isolation.ISOLATION_EXCLUSIVE);
    assertThat(streams).noneMatch(this::hasFailure);
    assertThat(crashWorker("s1")).containsEntry("s1", Isolation.ISOLATION_EXCLUSIVE);
    assertThat(streams).filteredOn(this::hasFailure).containsExactly("s1");
  }

  @Test
  void serialDeliveriesThatOverlappedAreRepeatedSequentiallyBeforeOneIsExclusive() {
    allWorkers.stream().skip(1).forEach(fixture.partition::removeWorker);
    appendTogether(listStreams(2));
    crashWorker();
    assertThat(crashWorker().values()).containsOnly(Isolation.ISOLATION_SERIAL);
    for (Delivery delivery : listDeliveries()) {
      fixture.partition.handleDeliveryStarted(
          allWorkers.getFirst(),
          DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).setOverlapped(true).build());
    }

    assertThat(crashWorker().values()).containsOnly(Isolation.ISOLATION_SERIAL);
    assertThat(listDeliveries()).hasSize(2).allMatch(Delivery::getSequential);
    assertThat(crashWorker("s1"))
        .containsEntry("s0", Isolation.ISOLATION_SERIAL)
        .containsEntry("s1", Isolation.ISOLATION_EXCLUSIVE);
  }

  @Test
  void countsTheLossesOfADeliveryThatAreNoFailures() {
    allWorkers.stream().skip(1).forEach(fixture.partition::removeWorker);
    appendTogether(listStreams(2));

    for (int count = 0; count < 6; count++) {
      crashWorker("s1");
    }

    assertThat(listDeliveries())
        .extracting(Delivery::getStream, Delivery::getLossCount)
        .containsExactlyInAnyOrder(tuple("s0", 6), tuple("s1", 3));
  }

  private List<Delivery> listDeliveries() {
    return messages.stream().flatMap(message -> message.deliveries().stream()).toList();
  }

  @Test
  void simultaneousKillOfAllWorkersCountsAsOneLoss() {
    appendTogether(listStreams(200));

    killWorkers(allWorkers, /* startsDeliveries= */ false);

    assertThat(crashWorker().values()).hasSize(200).containsOnly(Isolation.ISOLATION_PARALLEL);
  }

  @Test
  void rollingKillOfFourWorkersCountsAsOneLoss() {
    allWorkers.stream().skip(4).forEach(fixture.partition::removeWorker);
    appendTogether(listStreams(200));

    killWorkers(allWorkers.subList(0, 4), /* startsDeliveries= */ true);

    assertThat(crashWorker().values()).hasSize(200).containsOnly(Isolation.ISOLATION_PARALLEL);
  }

  @Test
  void eventThatEndsEachWorkerAtOnceFailsBeforeAllAreLost() {
    appendTogether(List.of("s"));
    for (int lossCount = 0; lossCount < 7; lossCount++) {
      killWorkers(List.of(messages.getLast().worker()), /* startsDeliveries= */ true);
    }
    assertThat(hasFailure("s")).isTrue();
  }

  @Test
  void lossOfADrainingWorkerRaisesNoIsolation() {
    appendTogether(List.of("s"));
    Worker worker = messages.removeFirst().worker();
    fixture.partition.drainWorker(worker);

    killWorkers(List.of(worker), /* startsDeliveries= */ false);

    assertThat(takeDelivery().getIsolation()).isEqualTo(Isolation.ISOLATION_UNSPECIFIED);
  }

  @Test
  void rebuildDoesNotIsolateTheEventsBeforeASuspect() {
    allWorkers.stream().skip(1).forEach(fixture.partition::removeWorker);
    for (int index = 0; index < 10; index++) {
      appendTogether(List.of("s"));
      completeWithLargeState();
    }
    appendTogether(List.of("s"));
    crashWorker();
    assertThat(crashWorker()).containsEntry("s", Isolation.ISOLATION_SERIAL);
    allWorkers.forEach(fixture.partition::removeWorker);
    messages.clear();

    var next = fixture.partition.getState().getConfiguration().toBuilder();
    next.setVersion(next.getVersion() + 1).getProcessorsBuilder(0).setVersion(2).setStateVersion(2);
    fixture.partition.offerConfiguration(next.build());
    var processors = next.getProcessorsList();
    fixture.partition.addWorker(
        new Worker(fixture.getHello().toBuilder().clearProcessors().addAllProcessors(processors)));
    fixture.runUntilIdle();

    Delivery delivery = takeDelivery();
    assertThat(delivery.getIsolation()).isEqualTo(Isolation.ISOLATION_UNSPECIFIED);
    assertThat(delivery.getEventsCount()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void declinedDeliveryMovesToAnotherWorker() {
    appendTogether(List.of("s"));
    Worker worker = messages.getFirst().worker();
    var result = DeliveryResult.newBuilder().setEpoch(takeDelivery().getEpoch()).setDeclined(true);

    fixture.partition.handleDeliveryResult(worker, result.build());
    fixture.advanceTime(Duration.ofMillis(100));

    assertThat(messages).singleElement().extracting(Message::worker).isNotEqualTo(worker);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startedDeliveriesReturnTheByteCreditOfAWorkerThatLimitsItsMemory(boolean limitsMemory) {
    allWorkers.forEach(fixture.partition::removeWorker);
    var worker = new Worker(fixture.getHello().toBuilder().setLimitsMemory(limitsMemory));
    fixture.partition.addWorker(worker);
    eventData = ByteString.copyFromUtf8('"' + "x".repeat(512 << 10) + '"');
    appendTogether(listStreams(20));
    assertThat(messages).flatMap(Message::deliveries).hasSize(8);

    startDeliveries(worker);
    fixture.runUntilIdle();

    assertThat(messages).flatMap(Message::deliveries).hasSize(limitsMemory ? 16 : 8);
  }

  private Delivery takeDelivery() {
    return messages.removeFirst().deliveries().getFirst();
  }

  private void startDeliveries(Worker worker) {
    messages.stream()
        .filter(message -> message.worker().equals(worker))
        .flatMap(message -> message.deliveries().stream())
        .filter(delivery -> delivery.getTraced() || !eventData.isEmpty())
        .forEach(
            delivery ->
                fixture.partition.handleDeliveryStarted(
                    worker, DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).build()));
  }

  /** The partition reassigns the deliveries of each worker before it notices the next loss. */
  private void killWorkers(List<Worker> workers, boolean startsDeliveries) {
    for (Worker worker : workers) {
      if (startsDeliveries) {
        startDeliveries(worker);
      }
      fixture.partition.removeWorker(worker);
      fixture.runUntilIdle();
    }
  }

  @Test
  void silentWorkerLosesItsDeliveriesOnceAnotherResponds() {
    appendTogether(listStreams(20));
    Worker holder = messages.removeFirst().worker();
    allWorkers.forEach(worker -> worker.silent = true);
    fixture.runUntilIdle();
    holder.silent = false;
    fixture.runUntilIdle();
    assertThat(messages).isEmpty();

    allWorkers.forEach(worker -> worker.silent = worker.equals(holder));
    appendTogether(listStreams(200));

    assertThat(messages).flatMap(Message::deliveries).hasSize(200);
    assertThat(messages).map(Message::worker).doesNotContain(holder);
  }

  @Test
  void largeStateTravelsOnlyToAWorkerThatDidNotProduceIt() {
    appendTogether(List.of("s"));
    Worker producer = completeWithLargeState().get("s");
    fixture.changeLeader();
    appendTogether(List.of("s"));
    assertThat(messages.removeFirst().deliveries().getFirst().getStateIncluded()).isFalse();

    fixture.partition.removeWorker(producer);
    fixture.runUntilIdle();

    assertThat(messages.removeFirst().deliveries().getFirst().getStateCount()).isEqualTo(1);
  }

  @Test
  void readsALargeStateInShortTasksBesideOtherStreams() {
    storeManyEntries("large");
    allWorkers.forEach(fixture.partition::removeWorker);
    appendTogether(List.of("large", "small"));
    fixture.partition.addWorker(new Worker("new"));

    assertThat(measureLargestScan()).isBetween(1000, 2000);
    assertThat(messages)
        .flatMap(Message::deliveries)
        .map(Delivery::getStateCount)
        .containsExactly(0, 20_000);
  }

  @Test
  void resetsALargeStateInSmallCommands() {
    storeManyEntries("large");
    allWorkers.forEach(fixture.partition::removeWorker);

    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(2).setStateVersion(2)));
    appendTogether(List.of("large"));

    assertThat(fixture.entries)
        .flatMap(batch -> batch.getCommandsList())
        .allMatch(command -> command.getResetState().getSpilledKeysCount() <= 1024);
    var keys = new StreamKeys("large");
    var state = fixture.partition.getState();
    assertThat(state.findCheckpoint(keys, "main").getStateVersion()).isEqualTo(2);
    var prefix = keys.createKey(Table.SPILLED_STATE, "main", "");
    assertThat(state.scan(prefix, null, 30_000, StateEntry.parser()).entries()).isEmpty();
  }

  /** Runs 100 tasks, and returns the most entries that one of them scanned. */
  private int measureLargestScan() {
    int largestCount = 0;
    for (int index = 0; index < 100; index++) {
      fixture.scannedEntryCount = 0;
      fixture.partition.runPending();
      largestCount = Math.max(largestCount, fixture.scannedEntryCount);
    }
    return largestCount;
  }

  private void storeManyEntries(String stream) {
    appendTogether(List.of(stream));
    Message message = messages.removeFirst();
    var result = DeliveryResult.newBuilder().setEpoch(message.deliveries().getFirst().getEpoch());
    for (int index = 0; index < 20_000; index++) {
      result.addStateChanges(
          StateEntry.newBuilder().setKey("k" + index).setValueJson(ByteString.copyFromUtf8("1")));
    }
    fixture.partition.handleDeliveryResult(message.worker(), result.setProcessedCount(1).build());
    fixture.runUntilIdle();
    fixture.partition.flushChanges();
  }

  /** Replaces the first worker. Returns the isolation of each stream's next delivery. */
  private Map<String, Isolation> crashWorker(String... startedStreams) {
    Worker worker = allWorkers.getFirst();
    messages.stream()
        .flatMap(message -> message.deliveries().stream())
        .filter(delivery -> List.of(startedStreams).contains(delivery.getStream()))
        .forEach(
            delivery ->
                fixture.partition.handleDeliveryStarted(
                    worker, DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).build()));
    messages.clear();
    fixture.partition.removeWorker(worker);
    fixture.partition.addWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
    return messages.stream()
        .flatMap(message -> message.deliveries().stream())
        .collect(Collectors.toMap(Delivery::getStream, Delivery::getIsolation));
  }

  private boolean hasFailure(String stream) {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(stream), "main").hasFailure();
  }

  private static List<String> listStreams(int count) {
    return IntStream.range(0, count).mapToObj(index -> "s" + index).toList();
  }

  private void appendTogether(List<String> streams) {
    for (String stream : streams) {
      var append =
          AppendRequest.newBuilder()
              .addEvents(createEvent("id-" + eventCount++, "t").toBuilder().setData(eventData));
      fixture.partition.handleRequest(
          PartitionRequest.newBuilder().setStream(stream).setAppend(append).build(),
          response -> {});
    }
    fixture.runUntilIdle();
  }

  /** Returns the worker of each stream. */
  private Map<String, Worker> completeWithLargeState() {
    var state =
        StateEntry.newBuilder()
            .setKey("key")
            .setValueJson(ByteString.copyFromUtf8('"' + "x".repeat(4096) + '"'));
    Map<String, Worker> workers = new HashMap<>();
    for (Message message : messages) {
      for (Delivery delivery : message.deliveries()) {
        workers.put(delivery.getStream(), message.worker());
        var result = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch()).setProcessedCount(1);
        fixture.partition.handleDeliveryResult(
            message.worker(), result.addStateChanges(state).build());
      }
    }
    messages.clear();
    fixture.runUntilIdle();
    return workers;
  }

  private final class Worker implements WorkerLink {
    private final WorkerHello hello;
    boolean silent;

    Worker(String id) {
      this(fixture.getHello().toBuilder().setWorkerId(id));
    }

    Worker(WorkerHello.Builder hello) {
      this.hello = hello.build();
    }

    @Override
    public WorkerHello getHello() {
      return hello;
    }

    @Override
    public boolean isSilent() {
      return silent;
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      messages.add(new Message(this, deliveries));
    }
  }
}
