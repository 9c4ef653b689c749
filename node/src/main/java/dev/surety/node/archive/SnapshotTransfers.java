package dev.surety.node.archive;

import dev.surety.archive.RestoreReader;
import dev.surety.archive.proto.Base;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.metadata.Groups;
import dev.surety.node.cluster.MetadataReplica;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.node.storage.SnapshotFiles;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.FeatureVersions;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves groups' states between replicas and base snapshots. Methods block, and are thread-safe. */
public final class SnapshotTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfers.class);
  private static final Executor AFTER_RETRY_DELAY =
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS);

  private final Path directory;
  private final RocksResources storage;

  /** One transfer at a time bounds the disk space. */
  private final Semaphore permit = new Semaphore(1, /* fair= */ true);

  /** Receives a partition's snapshot, whose files it may move. */
  interface SnapshotConsumer {
    void acceptSnapshot(int group, Path snapshotDirectory) throws IOException;
  }

  /**
   * @param directory on the file system of the replicas, whose files it links
   */
  public SnapshotTransfers(Path directory, RocksResources storage) throws IOException {
    this.directory = directory;
    this.storage = storage;
    StorageFiles.deleteDirectory(directory);
  }

  /** Uploads the state of {@code log}, with its configuration as the base's attributes. */
  Base uploadBase(ArchiveSession session, int group, ReplicatedLog log, long purgeNumber)
      throws IOException, InterruptedException, ExecutionException {
    Path transfer = startTransfer();
    Path snapshot = transfer.resolve("base");
    CompletableFuture<Long> export = CompletableFuture.completedFuture(0L);
    try {
      export = log.exportSnapshot(Files.createDirectory(snapshot));
      long index = export.get();
      ClusterConfiguration configuration;
      if (group == Groups.METADATA) {
        configuration = MetadataReplica.readSnapshot(snapshot).getConfiguration();
      } else {
        try (RocksStore store = openSnapshot(snapshot, transfer.resolve("state"), storage)) {
          var machine = new StateMachine(store, 0);
          checkAppliedIndex(snapshot, machine, index);
          configuration = machine.getState().getConfiguration();
        }
      }
      Base header =
          Base.newBuilder()
              .setGroup(group)
              .setIndex(index + session.getIndexOffset(group))
              .setAttributes(configuration.toByteString())
              .setPurgeNumber(purgeNumber)
              .build();
      return session
          .getArchive()
          .uploadBase(session.getHistory(), header, snapshot, /* reusesChunks= */ true);
    } finally {
      // After an interrupt the export still runs, and its replica fails if a write does.
      var _ = export.whenComplete((_, _) -> deleteTransfer(transfer));
      permit.release();
    }
  }

  /** Applies the archived entries of {@code partitions} to their bases. */
  void rebuildPartitions(RestoreReader reader, List<Integer> partitions, SnapshotConsumer consumer)
      throws IOException, InterruptedException, ExecutionException {
    Path transfer = startTransfer();
    try {
      new PartitionRebuilder(transfer, storage, partitions.size())
          .rebuildPartitions(reader, partitions, consumer);
    } finally {
      deleteTransfer(transfer);
      permit.release();
    }
  }

  static RocksStore openSnapshot(Path snapshot, Path stateDirectory, RocksResources storage)
      throws IOException {
    FeatureVersions.requireSupported("A base snapshot", SnapshotFiles.readFeatureVersion(snapshot));
    SnapshotFiles.installSnapshot(snapshot, stateDirectory);
    // After a failed write, the store's next read or snapshot fails too.
    return new RocksStore(stateDirectory, storage, _ -> {});
  }

  /** The log continues after {@code index}, so a state that is behind would skip entries. */
  static void checkAppliedIndex(Path snapshot, StateMachine machine, long index)
      throws IOException {
    long expectedIndex = SnapshotFiles.readAppliedIndex(snapshot);
    long actualIndex = machine.getState().getAppliedIndex();
    if (actualIndex != expectedIndex || actualIndex > index) {
      throw new IOException(
          "the snapshot at index %d: expected applied index %d, actual %d"
              .formatted(index, expectedIndex, actualIndex));
    }
  }

  /** Takes the permit, and returns a new directory. */
  private Path startTransfer() throws IOException, InterruptedException {
    permit.acquire();
    try {
      return Files.createTempDirectory(Files.createDirectories(directory), "transfer");
    } catch (IOException e) {
      permit.release();
      throw e;
    }
  }

  /** Its files can have erased data, so a purge waits for this. */
  static void deleteTransfer(Path transfer) {
    // A cancelled upload is interrupted, which would fail the sync of the directory.
    boolean isInterrupted = Thread.interrupted();
    try {
      StorageFiles.deleteDirectory(transfer);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {} yet: {}", transfer, e.toString());
      AFTER_RETRY_DELAY.execute(() -> deleteTransfer(transfer));
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
