package dev.surety.core.dispatch;

import dev.surety.core.port.WorkerLink;
import dev.surety.core.processor.Build;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.List;

/** One processor on one worker, with its credit in one partition. */
final class WorkerSlot {
  /** A slow worker reaches this soon, and then gets only its own share of the streams. */
  private static final int MAX_BATCHED_COUNT = 32;

  /** Background rebuilds have a credit of their own, of this part of the size. */
  private static final int BACKGROUND_DIVISOR = 4;

  /** The low bits of a delivery's epoch are those of its worker's hash. */
  static final int EPOCH_STEP = 1 << 12;

  final WorkerLink worker;
  final Build build;

  /** The worker is of release 0.3.0, and knows no start timeout or queue time. */
  final boolean legacy;

  /** A worker of release 0.1.0 discards the output of an event that runs again. */
  final boolean supportsRerun;

  /** Ascends in the order in which workers connect to this leader. */
  final long connectionIndex;

  /** The slot gets no delivery before this time. See {@link CrashLoop}. */
  final long startNs;

  /** The unanswered deliveries whose {@link SuspectRange.Level} limits their number. */
  int suspectCount;

  boolean draining;
  boolean silent;

  private final int workerHash;
  private final int maxUncachedStateBytes;
  private final int maxConcurrency;
  private final Credit liveCredit;
  private final Credit backgroundCredit;
  private List<Delivery> unsent = new ArrayList<>();

  /** Until then, the worker gets only the deliveries that no other can take. */
  private long avoidedUntilNs = Long.MIN_VALUE;

  private long nowNs = Long.MIN_VALUE;

  WorkerSlot(WorkerLink worker, ProcessorDefinition processor, long connectionIndex, long startNs) {
    this.worker = worker;
    this.connectionIndex = connectionIndex;
    this.startNs = startNs;
    WorkerHello hello = worker.getHello();
    build = Build.of(hello, processor);
    legacy = hello.getFeatureVersion() == 0;
    workerHash = hello.getWorkerId().hashCode();
    maxUncachedStateBytes = hello.getMaxUncachedStateBytes();
    supportsRerun = !legacy || hello.getSupportsRerun() || maxUncachedStateBytes > 0;
    maxConcurrency = hello.getMaxConcurrencyOrDefault(processor.getId(), Integer.MAX_VALUE);
    liveCredit = new Credit(Credit.MAX_LIVE_COUNT, Credit.MAX_LIVE_BYTES, maxConcurrency);
    backgroundCredit =
        new Credit(
            Credit.MAX_LIVE_COUNT / BACKGROUND_DIVISOR,
            Credit.MAX_LIVE_BYTES / BACKGROUND_DIVISOR,
            maxConcurrency);
  }

  void advanceTime(long nowNs) {
    this.nowNs = nowNs;
    if (!legacy) {
      liveCredit.releaseRunningDeliveries(nowNs);
      backgroundCredit.releaseRunningDeliveries(nowNs);
    }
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

  Credit getCredit(Host host) {
    return host.background ? backgroundCredit : liveCredit;
  }

  boolean isResponsive() {
    return !silent && nowNs >= startNs;
  }

  boolean canTake(Host host) {
    return isResponsive() && getCredit(host).isAvailable();
  }

  /** Whether a message is about to be sent that can take the delivery of {@code host} too. */
  boolean hasOpenBatch(Host host) {
    return !unsent.isEmpty()
        && !isBusy()
        && getCredit(host).getInFlightCount() < MAX_BATCHED_COUNT
        && canTake(host);
  }

  void avoidUntil(long endNs) {
    avoidedUntilNs = endNs;
  }

  boolean isPreferredTo(WorkerSlot other, String stream) {
    return isBusy() == other.isBusy() ? getWeight(stream) > other.getWeight(stream) : !isBusy();
  }

  /** Rendezvous hashing: a stream prefers the worker with the highest weight. */
  long getWeight(String stream) {
    return computeWeight(workerHash, stream);
  }

  static long computeWeight(int workerHash, String name) {
    long mixed = (((long) workerHash << 32) ^ name.hashCode()) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
  }

  /**
   * A worker of release 0.3.0 keeps unknown state fields only if its code counts as older, and has
   * further fields for what an isolation now implies.
   */
  void adaptToRelease(Delivery.Builder delivery) {
    if (legacy) {
      delivery.setRolledBack(true).setBuildNumber(-1).clearLossCount();
      if (delivery.getIsolation() != Isolation.ISOLATION_UNSPECIFIED) {
        delivery.setTraced(true).setSequential(true);
      }
    }
  }

  void addDelivery(Delivery delivery) {
    unsent.add(delivery);
  }

  void sendDeliveries() {
    if (!unsent.isEmpty()) {
      worker.sendDeliveries(unsent);
      unsent = new ArrayList<>();
    }
  }

  private boolean isBusy() {
    return nowNs < avoidedUntilNs || liveCredit.getInFlightCount() >= maxConcurrency;
  }
}
