package dev.surety.raft.replica;

import dev.surety.raft.LogListener;
import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.snapshot.SnapshotDownload;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.wal.FullDisk;
import dev.surety.raft.wal.GroupLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads and loads a replica's snapshots, one step at a time, outside the replica's thread. */
final class SnapshotInstaller implements ConsensusPorts.Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(60);
  private static final long FULL_DISK_RETRY_SECONDS = 5;

  /** Taking or copying a snapshot is worth sparing a follower entries of this size. */
  private static final long MIN_SKIPPED_BYTES = 2 << 20;

  /** A follower gets the older snapshot if a new one takes longer than this. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);

  private record Refresh(long staleIndex, long startNs) {}

  private record Transfer(String senderId, long index, SnapshotDownload download) {}

  private interface Step {
    void run() throws IOException;
  }

  private final ReplicaContext context;
  private final Replica replica;
  private final SnapshotStore store;
  private final GroupLog log;
  private final String groupId;
  private final LogListener listener;
  private volatile CompletableFuture<Void> lastStep = CompletableFuture.completedFuture(null);
  private volatile @Nullable Transfer transfer;

  /** The last snapshot that was requested for a follower. Belongs to the replica's thread. */
  private @Nullable Refresh refresh;

  SnapshotInstaller(
      ReplicaContext context, Replica replica, ReplicaStorage storage, LogListener listener) {
    this.context = context;
    this.replica = replica;
    this.listener = listener;
    store = storage.snapshots();
    log = storage.log();
    groupId = storage.log().getGroupId();
  }

  @Override
  public boolean isCheaperThanLog() {
    return log.sumBytes(1, store.getNewestPosition().getIndex()) >= MIN_SKIPPED_BYTES;
  }

  @Override
  public boolean prepareSnapshot() {
    long nowNs = ReplicaLoop.getNowNs();
    long newestIndex = store.getNewestPosition().getIndex();
    if (refresh == null || nowNs - refresh.startNs() > 2 * REFRESH_TIMEOUT.toNanos()) {
      if (log.sumBytesAfter(newestIndex) < MIN_SKIPPED_BYTES) {
        return true;
      }
      refresh = new Refresh(newestIndex, nowNs);
      replica.requestSnapshot();
    }
    return newestIndex > refresh.staleIndex()
        || nowNs - refresh.startNs() > REFRESH_TIMEOUT.toNanos();
  }

  @Override
  public LogPosition acquireSnapshot() {
    return Objects.requireNonNull(store.acquireNewest()).getPosition();
  }

  @Override
  public void releaseSnapshot(long index) {
    store.releaseSnapshot(index);
  }

  @Override
  public void downloadSnapshot(String leaderId, long index) {
    Transfer running = transfer;
    if (running == null) {
      var started = new Transfer(leaderId, index, createDownload(leaderId, index));
      transfer = started;
      addStep(() -> runTransfer(started));
    } else if (running.index() != index || !running.senderId().equals(leaderId)) {
      running.download().cancelDownload();
    }
  }

  @Override
  public void loadSnapshot() {
    addStep(
        () -> {
          SnapshotManifest loaded = Objects.requireNonNull(loadNewest());
          replica.submitInput(core -> core.finishLoading(loaded.getPosition(), loaded.getVoters()));
        });
  }

  /** Deletes what an abandoned download has left. Called on the replica's thread. */
  void discardDownload() {
    if (transfer == null) {
      addStep(store::deleteDownload);
    }
  }

  /** Gives the newest snapshot to the listener and returns it, if there is one. Blocks. */
  @Nullable SnapshotManifest loadNewest() throws IOException {
    SnapshotManifest manifest = store.acquireNewest();
    if (manifest != null) {
      long index = manifest.getPosition().getIndex();
      try {
        listener.loadSnapshot(store.getFilesDirectory(index), index);
      } finally {
        store.releaseSnapshot(index);
      }
    }
    return manifest;
  }

  /** Requires a stopped replica. Blocks until no step is running. */
  void awaitTermination() {
    Transfer running = transfer;
    if (running != null) {
      running.download().cancelDownload();
    }
    lastStep.join();
  }

  private SnapshotDownload createDownload(String senderId, long index) {
    return new SnapshotDownload(
        store,
        SnapshotRequest.newBuilder().setGroupId(groupId).setIndex(index).build(),
        request ->
            context
                .network()
                .sendRequest(
                    senderId, ReplicaService.SNAPSHOT_CHUNK, request.toByteArray(), CHUNK_TIMEOUT),
        context.receiveThrottle());
  }

  private void runTransfer(Transfer started) throws IOException {
    LOG.info(
        "Copying snapshot {} of group {} from {}", started.index(), groupId, started.senderId());
    try {
      started.download().runDownload();
      SnapshotManifest newest = Objects.requireNonNull(store.getNewest());
      replica.submitInput(core -> core.addSnapshot(newest.getPosition(), newest.getVoters()));
    } catch (RuntimeException e) {
      LOG.warn("Cannot copy snapshot {} of group {}: {}", started.index(), groupId, e.getMessage());
    } catch (IOException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
      LOG.warn(
          "Snapshot {} of group {} waits for disk space: {}",
          started.index(),
          groupId,
          e.getMessage());
      // The leader repeats its offer, which is ignored until the transfer is cleared.
      CompletableFuture.delayedExecutor(FULL_DISK_RETRY_SECONDS, TimeUnit.SECONDS)
          .execute(() -> replica.submitInput(_ -> transfer = null));
      return;
    }
    replica.submitInput(_ -> transfer = null);
  }

  private void addStep(Step step) {
    Runnable guarded =
        () -> {
          try {
            if (replica.isRunning()) {
              step.run();
            }
          } catch (IOException | RuntimeException e) {
            replica.failReplica(e);
          }
        };
    CompletableFuture<Void> previous = lastStep;
    lastStep = previous.thenRunAsync(guarded, context.blockingExecutor());
  }
}
