package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How much a worker gets at once, and who goes first. */
class WorkerCreditTest extends WorkerTestBase {
  private static final int TICK_MS = 100;

  @Test
  void workersThatJoinLaterShareABacklog() {
    List<LimitedWorker> workers = new ArrayList<>(List.of(new LimitedWorker("w0")));
    appendTogether(listStreams(1200));

    for (int timeMs = 0; timeMs < 18_000; timeMs += TICK_MS) {
      if (timeMs > 0 && timeMs <= 3000 && timeMs % 1000 == 0) {
        workers.add(new LimitedWorker("w" + workers.size()));
      }
      workers.forEach(LimitedWorker::runTick);
      fixture.advanceTime(Duration.ofMillis(TICK_MS));
    }

    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
    assertThat(workers).allMatch(worker -> worker.processedCount >= 250);
  }

  @Test
  void deliveriesThatTimeOutInAQueueMoveToANewWorker() {
    Worker first = addWorker(createHello("first"));
    appendTogether(listStreams(100));
    Worker second = addWorker(createHello("second"));

    for (Delivery delivery : takeDeliveries(first)) {
      var decline = DeliveryResult.newBuilder().setDeclined(true);
      sendResult(first, delivery, decline.setQueueTimeMs(delivery.getStartTimeoutMs()));
    }
    fixture.advanceTime(Duration.ofMillis(20));

    assertThat(takeDeliveries(second)).hasSize(100);
  }

  @Test
  void oneFastWorkerGetsMoreThanItsDeclaredConcurrency() {
    Worker worker = addWorker(createHello("w").putMaxConcurrency("main", 4));
    appendTogether(listStreams(2000));
    assertThat(listDeliveries()).hasSize(4);

    for (int round = 0; round < 12; round++) {
      answerDeliveries(worker, /* queueTimeMs= */ 0);
    }

    assertThat(listDeliveries()).hasSizeGreaterThan(100);
  }

  @Test
  void creditFollowsTheQueueTime() {
    Worker worker = addWorker(createHello("w"));
    assertThat(fillWorkerQueue(worker)).isEqualTo(512);

    assertThat(listDeliveries()).hasSize(128);
    answerDeliveries(worker, /* queueTimeMs= */ 0);
    assertThat(listDeliveries()).hasSize(256);
  }

  @Test
  void hungDeliveriesDoNotExhaustAReducedCredit() {
    Worker worker = addWorker(createHello("w"));
    fillWorkerQueue(worker);
    assertThat(takeDeliveries(worker)).hasSize(128);

    fixture.advanceTime(Duration.ofSeconds(3));

    assertThat(takeDeliveries(worker)).hasSize(128);
    fixture.advanceTime(Duration.ofSeconds(20));
    assertThat(takeDeliveries(worker)).as("512 in all").hasSize(256);
  }

  @Test
  void hungDeliveryWithALargeStateLeavesByteCreditForOtherStreams() {
    Worker producer = addWorker(createHello("producer"));
    appendTogether(List.of("large"));
    Delivery first = takeDelivery();
    DeliveryResult.Builder result = createSuccess(first);
    ByteString value = ByteString.copyFromUtf8('"' + "x".repeat(512 << 10) + '"');
    for (int index = 0; index < 10; index++) {
      result.addStateChanges(StateEntry.newBuilder().setKey("k" + index).setValueJson(value));
    }
    sendResult(producer, first, result);
    fixture.partition.removeWorker(producer);
    addWorker(createHello("w"));
    appendTogether(List.of("large"));
    assertThat(takeDelivery().getSerializedSize()).isGreaterThan(4 << 20);

    appendTogether(List.of("small"));
    fixture.advanceTime(Duration.ofSeconds(3));

    assertThat(listDeliveries()).map(Delivery::getStream).containsExactly("small");
  }

  @Test
  void startedDeliveriesReturnTheirByteCredit() {
    Worker worker = addWorker(createHello("w"));
    eventData = ByteString.copyFromUtf8('"' + "x".repeat(512 << 10) + '"');
    appendTogether(listStreams(20));
    assertThat(listDeliveries()).hasSize(8);

    listDeliveries().forEach(delivery -> sendStarted(worker, delivery));
    fixture.runUntilIdle();

    assertThat(listDeliveries()).hasSize(16);
  }

  @Test
  void streamWithABacklogHasOneTurnAmongTheOthers() {
    for (int count = 0; count < 600; count++) {
      appendTogether(List.of("hot"));
    }
    appendTogether(listStreams(3));
    Worker worker = addWorker(createHello("w").putMaxConcurrency("main", 1));

    List<String> streams = new ArrayList<>();
    while (!messages.isEmpty()) {
      listDeliveries().forEach(delivery -> streams.add(delivery.getStream()));
      answerDeliveries(worker, /* queueTimeMs= */ 500);
    }

    assertThat(streams).containsExactly("hot", "s0", "s1", "s2", "hot");
  }

  @Test
  void hungProcessorLeavesTheCreditOfAnother() {
    fixture.configure(
        next ->
            next.addProcessors(
                PartitionFixture.createProcessor("other", StartPosition.START_POSITION_EARLIEST)));
    fixture.partition.removeWorker(fixture);
    Worker worker = addWorker(createHello("w"));
    appendTogether(listStreams(2000));

    int processedCount = 0;
    while (!messages.isEmpty()) {
      for (Delivery delivery : takeDeliveries(worker)) {
        if (delivery.getProcessorId().equals("other")) {
          sendResult(worker, delivery, createSuccess(delivery));
          processedCount++;
        }
      }
      fixture.runUntilIdle();
    }

    assertThat(processedCount).isEqualTo(2000);
  }

  @Test
  void newEventsPrecedeTheRebuildsOfIdleStreams() {
    fixture.partition.addWorker(fixture);
    appendTogether(listStreams(2000));
    fixture.workerResponds = false;
    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(2).setStateVersion(2)));
    fixture.partition.drainWorker(fixture);
    fixture.partition.removeWorker(fixture);
    Worker worker = addWorker(createHello("w"));
    fixture.advanceTime(Duration.ofSeconds(1));
    List<Delivery> rebuilds = takeDeliveries(worker);
    assertThat(rebuilds).hasSize(128).allMatch(Delivery::getBackground);
    List<String> streams = new ArrayList<>(listStreams(2000));
    rebuilds.forEach(delivery -> streams.remove(delivery.getStream()));
    List<String> liveStreams = List.of("new", streams.getFirst(), streams.getLast());

    appendTogether(liveStreams);

    assertThat(takeDeliveries(worker))
        .noneMatch(Delivery::getBackground)
        .map(Delivery::getStream)
        .containsExactlyInAnyOrderElementsOf(liveStreams);
  }

  @Test
  void newEventPrecedesTheRebuildsThatWereDeferredWithIt() {
    fixture.partition.addWorker(fixture);
    appendTogether(listStreams(2000));
    fixture.workerResponds = false;
    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(3).setStateVersion(2)));
    fixture.partition.drainWorker(fixture);
    fixture.partition.removeWorker(fixture);
    WorkerHello.Builder standby = createHello("standby");
    standby.getProcessorsBuilder(0).setVersion(2);
    addWorker(standby);
    fixture.advanceTime(Duration.ofSeconds(5));
    List<String> liveStreams = List.of("s0", "s999", "s1999");
    appendTogether(liveStreams);
    assertThat(messages).isEmpty();

    Worker worker = addWorker(createHello("w"));

    assertThat(takeDeliveries(worker))
        .filteredOn(delivery -> !delivery.getBackground())
        .map(Delivery::getStream)
        .containsExactlyInAnyOrderElementsOf(liveStreams);
  }

  /** Answers a backlog slowly for a while. Returns the size of the first batch. */
  private int fillWorkerQueue(Worker worker) {
    appendTogether(listStreams(3000));
    int firstCount = listDeliveries().size();
    for (int round = 0; round < 5; round++) {
      answerDeliveries(worker, /* queueTimeMs= */ 500);
    }
    return firstCount;
  }

  private void answerDeliveries(Worker worker, int queueTimeMs) {
    for (Delivery delivery : takeDeliveries(worker)) {
      sendResult(worker, delivery, createSuccess(delivery).setQueueTimeMs(queueTimeMs));
    }
    fixture.runUntilIdle();
  }

  /** Runs four events at once, for two ticks each. */
  private final class LimitedWorker {
    private static final int MAX_CONCURRENCY = 4;

    private record Task(Delivery delivery, long timeMs, int queueTimeMs) {}

    int processedCount;

    private final Worker link;
    private final Deque<Task> queued = new ArrayDeque<>();
    private final Deque<Task> running = new ArrayDeque<>();

    LimitedWorker(String id) {
      link = addWorker(createHello(id).putMaxConcurrency("main", MAX_CONCURRENCY));
    }

    void runTick() {
      long nowMs = fixture.getWallMs();
      while (!running.isEmpty() && nowMs - running.getFirst().timeMs() >= 2 * TICK_MS) {
        Task task = running.removeFirst();
        sendResult(
            link,
            task.delivery(),
            createSuccess(task.delivery()).setQueueTimeMs(task.queueTimeMs()));
        processedCount++;
      }
      fixture.runUntilIdle();
      takeDeliveries(link).forEach(delivery -> queued.add(new Task(delivery, nowMs, 0)));
      while (!queued.isEmpty() && running.size() < MAX_CONCURRENCY) {
        Task task = queued.removeFirst();
        running.add(new Task(task.delivery(), nowMs, (int) (nowMs - task.timeMs())));
      }
    }
  }
}
