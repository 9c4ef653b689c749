package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** One partition, and workers that answer only when a test tells them to. */
abstract class WorkerTestBase {
  static final Duration REDELIVERY_DELAY = Duration.ofMillis(200);

  record Message(Worker worker, List<Delivery> deliveries) {}

  final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  final List<Message> messages = new ArrayList<>();
  ByteString eventData = ByteString.EMPTY;
  private int eventCount;

  @BeforeEach
  void removeFixtureWorker() {
    fixture.partition.removeWorker(fixture);
  }

  WorkerHello.Builder createHello(String workerId) {
    return fixture.getHello().toBuilder()
        .setWorkerId(workerId)
        .setFeatureVersion(WorkerProtocol.FEATURE_VERSION);
  }

  Worker addWorker(WorkerHello.Builder hello) {
    var worker = new Worker(hello);
    fixture.partition.addWorker(worker);
    fixture.runUntilIdle();
    return worker;
  }

  /** Returns the deliveries that {@code worker} has got since the last call. */
  List<Delivery> takeDeliveries(Worker worker) {
    List<Delivery> deliveries =
        messages.stream()
            .filter(message -> message.worker().equals(worker))
            .flatMap(message -> message.deliveries().stream())
            .toList();
    messages.removeIf(message -> message.worker().equals(worker));
    return deliveries;
  }

  void sendStarted(Worker worker, Delivery delivery) {
    fixture.partition.handleDeliveryStarted(
        worker, DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).build());
  }

  void sendResult(Worker worker, Delivery delivery, DeliveryResult.Builder result) {
    fixture.partition.handleDeliveryResult(worker, result.setEpoch(delivery.getEpoch()).build());
  }

  static DeliveryResult.Builder createSuccess(Delivery delivery) {
    return DeliveryResult.newBuilder().setProcessedCount(delivery.getEventsCount());
  }

  ProcessorFailure getFailure(String stream) {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(stream), "main").getFailure();
  }

  List<Delivery> listDeliveries() {
    return messages.stream().flatMap(message -> message.deliveries().stream()).toList();
  }

  Delivery takeDelivery() {
    return messages.removeFirst().deliveries().getFirst();
  }

  boolean hasFailure(String stream) {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(stream), "main").hasFailure();
  }

  static List<String> listStreams(int count) {
    return IntStream.range(0, count).mapToObj(index -> "s" + index).toList();
  }

  void appendTogether(List<String> streams) {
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
  Map<String, Worker> completeWithLargeState() {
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

  final class Worker implements WorkerLink {
    private final WorkerHello hello;
    boolean silent;

    Worker(String id) {
      this(createHello(id));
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
