package dev.surety.raft.replica;

import dev.surety.raft.SnapshotPolicy;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.proto.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica's snapshots, one at a time, when its {@link SnapshotPolicy} calls for one. */
final class SnapshotTaker {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTaker.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** The wait after a listener has deferred every entry since the newest snapshot. */
  private static final Duration DEFERRAL_DELAY = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final JRaftNode node;
  private final ReplicaStorage storage;
  private final ListenerAdapter listener;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile CompletableFuture<Void> running = CompletableFuture.completedFuture(null);
  private volatile long dueBytes;
  private volatile long dueNanos;
  private volatile long earliestNanos = System.nanoTime();

  SnapshotTaker(
      ReplicaContext context, JRaftNode node, ReplicaStorage storage, ListenerAdapter listener) {
    this.context = context;
    this.node = node;
    this.storage = storage;
    this.listener = listener;
    planSnapshot(
        storage.log().getAppendedBytes()
            - storage.log().sumBytesAfter(storage.snapshots().getNewestPosition().getIndex()));
  }

  /** Randomized, so that equally loaded groups, and a group's replicas, take turns. */
  private void planSnapshot(long coveredBytes) {
    SnapshotPolicy policy = context.options().snapshots();
    double share = ThreadLocalRandom.current().nextDouble(0.75, 1);
    dueBytes = coveredBytes + (long) (share * policy.logBytes());
    dueNanos = System.nanoTime() + (long) (share * policy.maxAge().toNanos());
  }

  synchronized void takeSnapshotIfDue() {
    long nowNanos = System.nanoTime();
    boolean isDue = storage.log().getAppendedBytes() >= dueBytes || nowNanos - dueNanos >= 0;
    if (isDue
        && running.isDone()
        && !closed.isDone()
        && nowNanos - earliestNanos >= 0
        && listener.getDeliveredIndex() > storage.snapshots().getNewestPosition().getIndex()) {
      running = CompletableFuture.runAsync(this::takeSnapshot, context.blockingExecutor());
    }
  }

  private void takeSnapshot() {
    try {
      CompletableFuture<Long> snapshot = listener.startSnapshot(storage.snapshots().beginSave());
      if (snapshot == null) {
        return;
      }
      CompletableFuture.anyOf(snapshot, closed).join();
      if (closed.isDone()) {
        return;
      }
      long index = snapshot.join();
      LogPosition position = node.getPositionAt(index);
      // The term is 0 if a snapshot from the leader has replaced the log meanwhile.
      if (position.getTerm() > 0 && index > storage.snapshots().getNewestPosition().getIndex()) {
        storage.snapshots().finishSave(position, node.getVotersAt(index));
        storage.snapshots().deleteUnusedSnapshots();
        planSnapshot(storage.log().getAppendedBytes() - storage.log().sumBytesAfter(index));
      } else {
        earliestNanos = System.nanoTime() + DEFERRAL_DELAY.toNanos();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot take a snapshot of group {}: {}", node.getGroupId(), e.toString());
      earliestNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    }
  }

  /** Abandons a snapshot in progress. Does not block. */
  synchronized void stopSnapshots() {
    closed.complete(null);
  }

  void awaitTermination() {
    running.join();
  }
}
