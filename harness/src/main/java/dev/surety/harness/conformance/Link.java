package dev.surety.harness.conformance;

import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Relays one upgraded connection between the worker and a node, and validates the worker's
 * messages. A check can add deliveries of its own, whose answers the node does not get.
 *
 * <p>It sends heartbeats to both ends, so a slow node never ends a connection.
 */
final class Link {
  /** Deliveries of this partition and above are the suite's own. */
  static final int FIRST_INJECTED_PARTITION = 10_000;

  private static final Duration HEARTBEAT_INTERVAL =
      Duration.ofMillis(WorkerProtocol.HEARTBEAT_INTERVAL_MS);

  private record DeliveryId(int partition, long epoch) {}

  private final WorkerProxy proxy;
  private final FrameSocket worker;
  private final FrameSocket node;
  private final Map<DeliveryId, Exchange> unanswered = new ConcurrentHashMap<>();
  private final AtomicInteger messageCount = new AtomicInteger();
  private volatile @Nullable WorkerHello hello;
  private volatile boolean open = true;
  private volatile boolean accepted;
  private volatile boolean draining;
  private volatile boolean drained;
  private volatile boolean muted;

  Link(WorkerProxy proxy, FrameSocket worker, FrameSocket node) {
    this.proxy = proxy;
    this.worker = worker;
    this.node = node;
  }

  /** Blocks until the connection has ended. */
  void relayMessages() {
    Thread.ofPlatform().daemon().start(this::relayWorkerMessages);
    Thread.ofPlatform().daemon().start(this::sendHeartbeats);
    try {
      while (true) {
        relayNodeMessage(node.readMessage(NodeMessage.parser()));
      }
    } catch (IOException _) {
      // The connection has ended.
    } finally {
      open = false;
    }
  }

  /** False only after every message of the worker is recorded, unless the node closed first. */
  boolean isOpen() {
    return open;
  }

  boolean hasHello() {
    return hello != null;
  }

  WorkerHello getHello() {
    return Objects.requireNonNull(hello, "hello");
  }

  boolean isAccepted() {
    return accepted;
  }

  boolean isDraining() {
    return draining;
  }

  /** Returns whether the node has sent {@code drained}. The worker gets it only from a check. */
  boolean isDrained() {
    return drained;
  }

  boolean hasChecksums() {
    return worker.hasChecksums();
  }

  int getMessageCount() {
    return messageCount.get();
  }

  /** Sends the deliveries in one message. */
  List<Exchange> injectDeliveries(List<Delivery> deliveries) {
    List<Exchange> exchanges = deliveries.stream().map(this::addExchange).toList();
    sendMessage(NodeMessage.newBuilder().addAllDeliveries(deliveries));
    return exchanges;
  }

  Exchange injectDelivery(Delivery.Builder delivery) {
    return injectDeliveries(List.of(delivery.build())).getFirst();
  }

  void sendMessage(NodeMessage.Builder message) {
    if (!muted) {
      worker.writeMessage(message.build());
    }
  }

  /** Sends a message that parses, but does not match its checksum. */
  void sendCorruptMessage() {
    byte[] frame =
        WorkerFrames.encodeFrame(NodeMessage.newBuilder().setStandbyReason("a").build(), true);
    frame[frame.length - 1] = 'b';
    worker.writeBytes(frame);
  }

  /** From now on, the worker receives no byte. */
  void mute() {
    muted = true;
  }

  void close() {
    open = false;
    worker.close();
    node.close();
  }

  private Exchange addExchange(Delivery delivery) {
    var exchange = new Exchange(delivery);
    unanswered.put(new DeliveryId(delivery.getPartition(), delivery.getEpoch()), exchange);
    return exchange;
  }

  private void relayNodeMessage(NodeMessage message) {
    NodeMessage.Builder relayed = message.toBuilder().clearDeliveries().clearDrained();
    relayed.putAllNodeUrls(proxy.replaceNodeUrls(message.getNodeUrlsMap()));
    for (Delivery delivery : message.getDeliveriesList()) {
      if (proxy.ownsStream(delivery.getStream())) {
        addExchange(delivery);
        relayed.addDeliveries(delivery);
      } else {
        skipDelivery(delivery);
      }
    }
    sendMessage(relayed);
    if (message.getAccepted()) {
      accepted = true;
    }
    if (message.getDrained()) {
      drained = true;
    }
    if (!message.getRefusal().isEmpty()) {
      proxy.recordViolation(
          new RuleViolation(Rule.HELLO, "a node refused the worker: " + message.getRefusal()));
    }
  }

  /** What an earlier check has left unprocessed must not affect this one. */
  private void skipDelivery(Delivery delivery) {
    DeliveryResult.Builder result =
        DeliveryResult.newBuilder()
            .setPartition(delivery.getPartition())
            .setEpoch(delivery.getEpoch())
            .setProcessedCount(delivery.getEventsCount());
    node.writeMessage(WorkerMessage.newBuilder().addResults(result).build());
  }

  private void relayWorkerMessages() {
    try {
      while (true) {
        relayWorkerMessage(worker.readMessage(WorkerMessage.parser()));
      }
    } catch (RuleViolation violation) {
      proxy.recordViolation(violation);
    } catch (IOException _) {
      // The connection has ended.
    } finally {
      open = false;
      node.shutDownOutput(); // The node reads the last results, and then closes.
    }
  }

  private void relayWorkerMessage(WorkerMessage message) {
    messageCount.incrementAndGet();
    if (hello == null) {
      Rule.HELLO.require(message.hasHello(), "the first message has no hello");
      proxy.recordHello(message.getHello());
    }
    WorkerMessage.Builder relayed = message.toBuilder().clearResults();
    if (message.hasStarted()) {
      DeliveryStarted started = message.getStarted();
      // That of a delivery without an isolation may pass its result.
      Exchange exchange =
          unanswered.get(new DeliveryId(started.getPartition(), started.getEpoch()));
      if (exchange != null) {
        exchange.recordStarted();
      }
      if (started.getPartition() >= FIRST_INJECTED_PARTITION) {
        relayed.clearStarted();
      }
    }
    for (DeliveryResult result : message.getResultsList()) {
      var id = new DeliveryId(result.getPartition(), result.getEpoch());
      Exchange exchange = unanswered.remove(id);
      if (exchange == null) {
        throw new RuleViolation(
            Rule.ONE_RESULT,
            "a result for partition %d and epoch %d, but no such delivery is unanswered on its connection"
                .formatted(id.partition, id.epoch));
      }
      exchange.recordResult(result);
      if (id.partition < FIRST_INJECTED_PARTITION) {
        relayed.addResults(result);
      }
    }
    node.writeMessage(relayed.build());
    if (hello == null) {
      hello = message.getHello();
    }
    if (message.getDraining()) {
      draining = true;
    }
  }

  private void sendHeartbeats() {
    while (open) {
      if (hasHello()) {
        node.writeMessage(WorkerMessage.getDefaultInstance());
        sendMessage(NodeMessage.newBuilder());
      }
      Waits.sleep(HEARTBEAT_INTERVAL);
    }
  }
}
