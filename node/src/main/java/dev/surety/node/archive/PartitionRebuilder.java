package dev.surety.node.archive;

import dev.surety.archive.RestoreReader;
import dev.surety.archive.proto.Entry;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.state.StateObserver;
import dev.surety.node.ProcessLimits;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.CommandBatch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** Applies archived entries to their partitions' bases, with a thread for each partition. */
final class PartitionRebuilder {
  /** Bounds the entries that are read but not applied. */
  private static final int MAX_QUEUED_BYTES =
      (int) Math.min(128 << 20, ProcessLimits.HEAP_BYTES / 16);

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final Path directory;
  private final RocksResources storage;
  private final PartitionMemory memory = new PartitionMemory(ProcessLimits.HEAP_BYTES);
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);

  /** Fails with the first failure of any partition. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private interface Step {
    void runStep() throws IOException, InterruptedException, ExecutionException;
  }

  PartitionRebuilder(Path directory, RocksResources storage, int partitionCount) {
    this.directory = directory;
    this.storage = storage;
    memory.setReplicaCount(partitionCount);
  }

  /** Blocks. {@code consumer} is called from the partitions' threads. */
  void rebuildPartitions(
      RestoreReader reader, List<Integer> partitions, SnapshotTransfers.SnapshotConsumer consumer)
      throws IOException, InterruptedException, ExecutionException {
    Map<Integer, PartitionCopy> copies = new TreeMap<>();
    try {
      reader.downloadBases(
          partitions.stream().collect(Collectors.toMap(group -> group, this::getBaseDirectory)));
      for (int group : partitions) {
        copies.put(
            group,
            new PartitionCopy(group, getBaseDirectory(group), reader.getBase(group).getIndex()));
      }
      reader.readEntries(
          partitions,
          (group, entry) -> Objects.requireNonNull(copies.get(group)).submitEntry(entry));
      CompletableFuture.allOf(
              copies.values().stream()
                  .map(copy -> copy.submitStep(() -> copy.saveSnapshot(consumer)))
                  .toArray(CompletableFuture[]::new))
          .get();
      throwFailure();
    } finally {
      failure.cancel(false); // Skips the steps that are still queued.
      copies.values().forEach(PartitionCopy::closeCopy);
    }
  }

  private Path getBaseDirectory(int group) {
    return directory.resolve("base-" + group);
  }

  /** An IOException keeps its type, because the restore is repeated after one. */
  private void throwFailure() throws IOException {
    if (failure.isDone()) {
      Throwable cause = failure.exceptionNow();
      if (cause instanceof IOException ioCause) {
        throw ioCause;
      }
      throw new IllegalStateException("cannot apply the archived entries: " + cause, cause);
    }
  }

  /** One partition's state, which only its own thread uses after the constructor. */
  private final class PartitionCopy {
    private final int group;
    private final RocksStore store;
    private final StateMachine machine;
    private final ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("restore").daemon().factory());

    PartitionCopy(int group, Path base, long baseIndex) throws IOException {
      this.group = group;
      store = SnapshotTransfers.openSnapshot(base, directory.resolve("state-" + group), storage);
      try {
        machine = new StateMachine(store, new SecureRandom().nextLong(), memory);
        SnapshotTransfers.checkAppliedIndex(base, machine, baseIndex);
        StorageFiles.deleteDirectory(base);
      } catch (IOException | RuntimeException e) {
        store.close();
        throw e;
      }
    }

    void submitEntry(Entry entry) throws IOException {
      throwFailure();
      int size = Math.min(MAX_QUEUED_BYTES, entry.getData().size() + ENTRY_OVERHEAD_BYTES);
      try {
        freeBytes.acquire(size);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while restoring group " + group);
      }
      // The entry shares the bytes of its whole object, which the queue must not retain.
      long index = entry.getIndex();
      byte[] data = entry.getData().toByteArray();
      var _ = submitStep(() -> applyEntry(index, data)).thenRun(() -> freeBytes.release(size));
    }

    /** The result never fails: {@link #failure} does, and later steps are skipped. */
    CompletableFuture<Void> submitStep(Step step) {
      return CompletableFuture.runAsync(
          () -> {
            try {
              if (!failure.isDone()) {
                step.runStep();
              }
            } catch (IOException
                | InterruptedException
                | ExecutionException
                | RuntimeException
                | Error e) {
              failure.completeExceptionally(e);
            }
          },
          thread);
    }

    private void applyEntry(long index, byte[] data) throws IOException {
      machine.applyBatch(index, CommandBatch.parseFrom(data), StateObserver.NONE);
      if (machine.hasWriteBacklog()) {
        store.awaitWrites();
      }
    }

    void saveSnapshot(SnapshotTransfers.SnapshotConsumer consumer)
        throws IOException, InterruptedException, ExecutionException {
      machine.flushChanges();
      Path snapshot = directory.resolve("snapshot-" + group);
      store
          .saveSnapshot(
              snapshot,
              machine.getState().getAppliedIndex(),
              machine.getState().getFeatureVersion())
          .get();
      consumer.acceptSnapshot(group, snapshot);
    }

    void closeCopy() {
      thread.close();
      store.close();
    }
  }
}
