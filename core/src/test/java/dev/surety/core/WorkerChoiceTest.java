package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void tracedDeliveriesOfALostWorkerAreSpread() {
    appendTogether(listStreams(20));
    fixture.partition.removeWorker(messages.removeFirst().worker());
    fixture.runUntilIdle();
    assertThat(messages)
        .hasSizeGreaterThan(5)
        .flatMap(Message::deliveries)
        .hasSize(20)
        .allMatch(Delivery::getTraced);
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

    Worker(String id) {
      hello = fixture.getHello().toBuilder().setWorkerId(id).build();
    }

    @Override
    public WorkerHello getHello() {
      return hello;
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      messages.add(new Message(this, deliveries));
    }
  }
}
