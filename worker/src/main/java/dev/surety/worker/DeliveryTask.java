package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.Isolation;
import dev.surety.worker.host.HostId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A delivery and where its result goes. Compared by identity. Times are the executor's. */
final class DeliveryTask {
  final Delivery delivery;
  final ResultSink sink;
  final HostId host;

  /** Computed outside the executor's monitor. */
  final int serializedBytes;

  /** Later deliveries for the same host, which a node sends only after it gave up on this one. */
  @Nullable List<DeliveryTask> successors;

  /** What {@link DeliveryMemory} has reserved. */
  long heapBytes;

  /** Set when the task starts. */
  OutputMemory.Share.@Nullable Reservation outputs;

  /** Whether a tick has told the node that the delivery is running. */
  boolean announced;

  private final long receivedMs;
  private int queueTimeMs;

  DeliveryTask(Delivery delivery, ResultSink sink, long receivedMs) {
    this.delivery = delivery;
    this.sink = sink;
    this.receivedMs = receivedMs;
    host = HostId.of(delivery);
    serializedBytes = delivery.getSerializedSize();
  }

  boolean isLarge() {
    return serializedBytes >= DeliveryMemory.MIN_LIMITED_BYTES;
  }

  boolean isIsolated() {
    return delivery.getIsolation() != Isolation.ISOLATION_UNSPECIFIED;
  }

  boolean isExclusive() {
    return delivery.getIsolation() == Isolation.ISOLATION_EXCLUSIVE;
  }

  boolean hasTimedOut(long nowMs) {
    return delivery.getStartTimeoutMs() > 0 && nowMs - receivedMs >= delivery.getStartTimeoutMs();
  }

  /** Call when the task starts or is declined. */
  void recordQueueTime(long nowMs) {
    queueTimeMs = (int) Math.min(Integer.MAX_VALUE, nowMs - receivedMs);
  }

  DeliveryStarted createStarted() {
    return DeliveryStarted.newBuilder()
        .setPartition(delivery.getPartition())
        .setEpoch(delivery.getEpoch())
        .build();
  }

  DeliveryResult.Builder createResult() {
    return DeliveryResult.newBuilder()
        .setPartition(delivery.getPartition())
        .setEpoch(delivery.getEpoch());
  }

  void queueResult(DeliveryResult result) {
    sink.queueResult(
        queueTimeMs == 0 ? result : result.toBuilder().setQueueTimeMs(queueTimeMs).build());
  }

  void sendDecline(long nowMs) {
    recordQueueTime(nowMs);
    queueResult(createResult().setDeclined(true).build());
    sink.flushResults();
  }
}
