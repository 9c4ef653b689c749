package dev.surety.node.archive;

import dev.surety.archive.RestoreReader;
import dev.surety.archive.proto.Base;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.metadata.Groups;
import dev.surety.core.state.StateObserver;
import dev.surety.node.ProcessLimits;
import dev.surety.node.cluster.MetadataReplica;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.node.storage.SnapshotFiles;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/** Moves groups' states between replicas and base snapshots. Methods block, and are thread-safe. */
public final class SnapshotTransfers {
  private final Path directory;
  private final RocksResources storage;

  /** One transfer at a time bounds the disk space, and lets each clear {@code directory}. */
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
  Base uploadBase(ArchiveSession session, int group, ReplicatedLog log)
      throws IOException, InterruptedException, ExecutionException {
    permit.acquire();
    try {
      // An interrupted export may still write to its directory.
      Path snapshot = Files.createTempDirectory(Files.createDirectories(directory), "base");
      long index = log.exportSnapshot(snapshot).get();
      ClusterConfiguration configuration;
      if (group == Groups.METADATA) {
        configuration = MetadataReplica.readSnapshot(snapshot).getConfiguration();
      } else {
        try (RocksStore store = openSnapshot(snapshot, directory.resolve("state"))) {
          var machine = new StateMachine(store, 0);
          checkAppliedIndex(snapshot, machine, index);
          configuration = machine.getState().getConfiguration();
        }
      }
      return session
          .archive()
          .uploadBase(
              session.history(),
              group,
              index + session.getIndexOffset(group),
              snapshot,
              configuration.toByteString(),
              /* reusesChunks= */ true);
    } finally {
      releaseDirectory();
    }
  }

  /** Applies the archived entries of {@code partitions} to their bases. */
  void rebuildPartitions(RestoreReader reader, List<Integer> partitions, SnapshotConsumer consumer)
      throws IOException, InterruptedException, ExecutionException {
    var memory = new PartitionMemory(ProcessLimits.HEAP_BYTES);
    memory.setReplicaCount(partitions.size());
    Map<Integer, RocksStore> stores = new TreeMap<>();
    Map<Integer, StateMachine> machines = new TreeMap<>();
    permit.acquire();
    try {
      for (int group : partitions) {
        Path base = Files.createDirectories(directory.resolve("base-" + group));
        reader.downloadBase(group, base);
        RocksStore store = openSnapshot(base, directory.resolve("state-" + group));
        stores.put(group, store);
        var machine = new StateMachine(store, new SecureRandom().nextLong(), memory);
        checkAppliedIndex(base, machine, reader.getBase(group).getIndex());
        machines.put(group, machine);
        StorageFiles.deleteDirectory(base);
      }
      reader.readEntries(
          partitions,
          (group, entry) -> {
            StateMachine machine = Objects.requireNonNull(machines.get(group));
            machine.applyBatch(
                entry.getIndex(), CommandBatch.parseFrom(entry.getData()), StateObserver.NONE);
            if (machine.hasWriteBacklog()) {
              Objects.requireNonNull(stores.get(group)).awaitWrites();
            }
          });
      for (int group : partitions) {
        StateMachine machine = Objects.requireNonNull(machines.get(group));
        machine.flushChanges();
        Path snapshot = directory.resolve("snapshot-" + group);
        Objects.requireNonNull(stores.get(group))
            .saveSnapshot(
                snapshot,
                machine.getState().getAppliedIndex(),
                machine.getState().getFeatureVersion())
            .get();
        consumer.acceptSnapshot(group, snapshot);
      }
    } finally {
      stores.values().forEach(RocksStore::close);
      releaseDirectory();
    }
  }

  private RocksStore openSnapshot(Path snapshot, Path stateDirectory) throws IOException {
    FeatureVersions.requireSupported("A base snapshot", SnapshotFiles.readFeatureVersion(snapshot));
    SnapshotFiles.installSnapshot(snapshot, stateDirectory);
    // After a failed write, the store's next read or snapshot fails too.
    return new RocksStore(stateDirectory, storage, _ -> {});
  }

  /** The log continues after {@code index}, so a state that is behind would skip entries. */
  private static void checkAppliedIndex(Path snapshot, StateMachine machine, long index)
      throws IOException {
    long expectedIndex = SnapshotFiles.readAppliedIndex(snapshot);
    long actualIndex = machine.getState().getAppliedIndex();
    if (actualIndex != expectedIndex || actualIndex > index) {
      throw new IOException(
          "the snapshot at index %d: expected applied index %d, actual %d"
              .formatted(index, expectedIndex, actualIndex));
    }
  }

  private void releaseDirectory() throws IOException {
    try {
      StorageFiles.deleteDirectory(directory);
    } finally {
      permit.release();
    }
  }
}
