package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StateEntry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of 12 workers gets the deliveries of streams that become ready together. */
class WorkerChoiceTest extends WorkerTestBase {
  private final List<Worker> allWorkers =
      IntStream.range(0, 12).mapToObj(index -> new Worker("w" + index)).toList();

  @BeforeEach
  void addWorkers() {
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
  void declinedDeliveryMovesToAnotherWorker() {
    appendTogether(List.of("s"));
    Worker worker = messages.getFirst().worker();
    var result = DeliveryResult.newBuilder().setEpoch(takeDelivery().getEpoch()).setDeclined(true);

    fixture.partition.handleDeliveryResult(worker, result.build());
    fixture.advanceTime(Duration.ofMillis(100));

    assertThat(messages).singleElement().extracting(Message::worker).isNotEqualTo(worker);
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
    fixture.advanceTime(REDELIVERY_DELAY);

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
}
