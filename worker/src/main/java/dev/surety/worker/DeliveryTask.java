package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.worker.host.HostId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A delivery and where its result goes. Compared by identity. */
final class DeliveryTask {
  final Delivery delivery;
  final ResultSink sink;
  final HostId host;
  final SuspectLevel level;

  /** Later deliveries for the same host, which a node sends only after it gave up on this one. */
  @Nullable List<DeliveryTask> successors;

  /** What {@link DeliveryMemory} has reserved. */
  long heapBytes;

  /** Whether a tick has told the node that the delivery is running. */
  boolean announced;

  /** Whether {@link SuspectGate} has admitted it. */
  boolean admitted;

  /** Whether it is serial, and another suspect has run beside it. */
  volatile boolean overlapped;

  DeliveryTask(Delivery delivery, ResultSink sink) {
    this.delivery = delivery;
    this.sink = sink;
    host = HostId.of(delivery);
    level = SuspectLevel.of(delivery);
  }

  DeliveryStarted createStarted() {
    return DeliveryStarted.newBuilder()
        .setPartition(delivery.getPartition())
        .setEpoch(delivery.getEpoch())
        .setOverlapped(overlapped)
        .build();
  }

  boolean isLarge() {
    return delivery.getSerializedSize() >= DeliveryMemory.MIN_LIMITED_BYTES;
  }

  DeliveryResult.Builder createResult() {
    return DeliveryResult.newBuilder()
        .setPartition(delivery.getPartition())
        .setEpoch(delivery.getEpoch());
  }

  void sendDecline() {
    sink.queueResult(createResult().setDeclined(true).build());
    sink.flushResults();
  }

  boolean isExclusive() {
    return level == SuspectLevel.EXCLUSIVE;
  }

  boolean isSuspect() {
    return level != SuspectLevel.NONE;
  }
}
