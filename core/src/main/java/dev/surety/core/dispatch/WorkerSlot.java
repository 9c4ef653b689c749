package dev.surety.core.dispatch;

import dev.surety.core.port.WorkerLink;
import dev.surety.core.processor.Build;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.ProcessorDefinition;
import java.util.ArrayList;
import java.util.List;

/** One processor on one worker, with its credit in one partition. */
final class WorkerSlot {
  private static final int MAX_IN_FLIGHT_COUNT = 512;
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** A slow worker reaches this soon, and then gets only its own share of the streams. */
  private static final int MAX_BATCHED_COUNT = 32;

  /** The low bits of a delivery's epoch are those of its worker's hash. */
  static final int EPOCH_STEP = 1 << 12;

  final WorkerLink worker;
  final Build build;

  /** A worker of release 0.1.0 discards the output of an event that runs again. */
  final boolean supportsRerun;

  /** Ascends in the order in which workers connect to this leader. */
  final long connectionIndex;

  /** While positive, the worker gets only the deliveries that no other can take. */
  int recentDeclineCount;

  boolean draining;
  boolean silent;

  private final int workerHash;
  private final int maxUncachedStateBytes;
  private List<Delivery> unsent = new ArrayList<>();
  private int inFlightCount;
  private long inFlightBytes;

  WorkerSlot(WorkerLink worker, ProcessorDefinition processor, long connectionIndex) {
    this.connectionIndex = connectionIndex;
    this.worker = worker;
    build = Build.of(worker.getHello(), processor);
    workerHash = worker.getHello().getWorkerId().hashCode();
    maxUncachedStateBytes = worker.getHello().getMaxUncachedStateBytes();
    supportsRerun = worker.getHello().getSupportsRerun() || maxUncachedStateBytes > 0;
  }

  /** Marks an epoch, so that every later leader can tell which worker produced a checkpoint. */
  long tagEpoch(long epoch) {
    return (epoch & -EPOCH_STEP) | (workerHash & (EPOCH_STEP - 1));
  }

  boolean isStateCacheable(Checkpoint checkpoint) {
    return checkpoint.getSpilledEntryCount() > 0
        && checkpoint.getStateBytes() > maxUncachedStateBytes;
  }

  /** Only a hint: a worker that has evicted the state asks for it. */
  boolean isStateCached(Checkpoint checkpoint) {
    return isStateCacheable(checkpoint) && tagEpoch(checkpoint.getEpoch()) == checkpoint.getEpoch();
  }

  boolean hasCredit() {
    return inFlightCount < MAX_IN_FLIGHT_COUNT && inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  /** Whether a message is about to be sent that can take the deliveries of other streams. */
  boolean hasOpenBatch() {
    return !unsent.isEmpty()
        && recentDeclineCount == 0
        && inFlightCount < MAX_BATCHED_COUNT
        && hasCredit();
  }

  boolean isPreferredTo(WorkerSlot other, String stream) {
    return (recentDeclineCount == 0) == (other.recentDeclineCount == 0)
        ? getWeight(stream) > other.getWeight(stream)
        : recentDeclineCount == 0;
  }

  /** Rendezvous hashing: a stream prefers the worker with the highest weight. */
  private long getWeight(String stream) {
    long mixed = (((long) workerHash << 32) ^ stream.hashCode()) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
  }

  /** A worker of release 0.3.0 keeps unknown state fields only if its code counts as older. */
  void protectUnknownFields(Delivery.Builder delivery) {
    if (worker.getHello().getFeatureVersion() == 0) {
      delivery.setRolledBack(true).setBuildNumber(-1);
    }
  }

  void addDelivery(Delivery delivery) {
    unsent.add(delivery);
    inFlightCount++;
    inFlightBytes += delivery.getSerializedSize();
  }

  void returnCredit(int deliveryBytes) {
    inFlightCount--;
    returnByteCredit(deliveryBytes);
  }

  void returnByteCredit(int deliveryBytes) {
    inFlightBytes -= deliveryBytes;
  }

  void sendDeliveries() {
    if (!unsent.isEmpty()) {
      worker.sendDeliveries(unsent);
      unsent = new ArrayList<>();
    }
  }
}
