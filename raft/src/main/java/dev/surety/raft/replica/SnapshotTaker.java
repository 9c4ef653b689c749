package dev.surety.raft.replica;

import dev.surety.raft.LogListener;
import dev.surety.raft.SnapshotPolicy;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftLog;
import dev.surety.raft.proto.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica's snapshots, one at a time, when its {@link SnapshotPolicy} calls for one. */
final class SnapshotTaker {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTaker.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** The wait after a listener has deferred every entry since the newest snapshot. */
  private static final Duration DEFERRAL_DELAY = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final Replica replica;
  private final ReplicaStorage storage;
  private final LogListener listener;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile CompletableFuture<Void> running = CompletableFuture.completedFuture(null);
  private volatile long dueBytes;
  private volatile long overdueBytes;

  /** When the log reached {@link #dueBytes}, or null. */
  private volatile @Nullable Long filledNanos;

  private volatile long dueNanos;
  private volatile long earliestNanos = System.nanoTime();

  SnapshotTaker(
      ReplicaContext context, Replica replica, ReplicaStorage storage, LogListener listener) {
    this.context = context;
    this.replica = replica;
    this.storage = storage;
    this.listener = listener;
    planSnapshot(
        storage.log().getAppendedBytes()
            - storage.log().sumBytesAfter(storage.snapshots().getNewestPosition().getIndex()));
  }

  /** Randomized, so that equally loaded groups, and a group's replicas, take turns. */
  private synchronized void planSnapshot(long coveredBytes) {
    SnapshotPolicy policy = context.options().snapshots();
    double share = ThreadLocalRandom.current().nextDouble(0.75, 1);
    dueBytes = coveredBytes + (long) (share * policy.logBytes());
    overdueBytes = coveredBytes + SnapshotPolicy.MAX_LOG_FACTOR * (dueBytes - coveredBytes);
    filledNanos = null;
    dueNanos = System.nanoTime() + (long) (share * policy.maxAge().toNanos());
  }

  /** Makes a snapshot due. Thread-safe. */
  void requestSnapshot() {
    dueBytes = 0;
    overdueBytes = 0;
  }

  /** Called on the replica's thread. */
  synchronized void takeSnapshotIfDue(long deliveredIndex) {
    long nowNanos = System.nanoTime();
    boolean isDue = isDueBySize(nowNanos) || nowNanos - dueNanos >= 0;
    if (isDue
        && running.isDone()
        && !closed.isDone()
        && nowNanos - earliestNanos >= 0
        && deliveredIndex > storage.snapshots().getNewestPosition().getIndex()) {
      running = CompletableFuture.runAsync(this::takeSnapshot, context.blockingExecutor());
    }
  }

  private boolean isDueBySize(long nowNanos) {
    long appendedBytes = storage.log().getAppendedBytes();
    if (appendedBytes < dueBytes) {
      return false;
    }
    long sinceNanos = Objects.requireNonNullElse(filledNanos, nowNanos);
    filledNanos = sinceNanos;
    return appendedBytes >= overdueBytes
        || nowNanos - sinceNanos >= context.options().snapshots().delay().toNanos();
  }

  private void takeSnapshot() {
    try {
      Path directory = storage.snapshots().beginSave();
      CompletableFuture<@Nullable SnapshotManifest> saving =
          replica
              .callCore(core -> startSaving(core, directory))
              .thenCompose(Function.identity())
              .thenCompose(
                  index -> replica.callCore(core -> describeSnapshot(core.getLog(), index)));
      CompletableFuture.anyOf(saving, closed).join();
      SnapshotManifest saved = closed.isDone() ? null : saving.join();
      if (saved != null) {
        long index = saved.getPosition().getIndex();
        storage.snapshots().finishSave(saved.getPosition(), saved.getVoters());
        storage.snapshots().deleteUnusedSnapshots();
        planSnapshot(storage.log().getAppendedBytes() - storage.log().sumBytesAfter(index));
      } else {
        earliestNanos = System.nanoTime() + DEFERRAL_DELAY.toNanos();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot take a snapshot of group {}: {}", storage.log().getGroupId(), e.toString());
      earliestNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    }
  }

  /** Saves nothing while the listener loads a snapshot from the leader. */
  CompletableFuture<Long> startSaving(RaftCore core, Path directory) {
    return core.getDeliveredIndex() < core.getLog().getBaseIndex()
        ? CompletableFuture.completedFuture(0L)
        : listener.saveSnapshot(directory, core.getDeliveredIndex());
  }

  /** Returns null if the store has a snapshot that is at least as new. */
  private @Nullable SnapshotManifest describeSnapshot(RaftLog log, long index) {
    return index <= storage.snapshots().getNewestPosition().getIndex()
        ? null
        : SnapshotManifest.newBuilder()
            .setPosition(LogPositions.of(log.getTerm(index), index))
            .setVoters(log.getVotersAt(index))
            .build();
  }

  /** Abandons a snapshot in progress. Does not block. */
  synchronized void stopSnapshots() {
    closed.complete(null);
  }

  void awaitTermination() {
    running.join();
  }
}
