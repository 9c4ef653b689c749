package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.Entry;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.Key;
import dev.surety.core.store.UndoLog;
import dev.surety.protocol.RangeDigest;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.FullDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * One partition's RocksDB database. Reads run on the caller's thread, and writes and checkpoints in
 * order on a thread of the store. A failed checksum or an I/O error is a {@link
 * CorruptStateException}. On a full disk, writes wait for space.
 */
public final class RocksStore implements BaseStore, AutoCloseable {
  private static final int MAX_QUEUED_WRITE_COUNT = 3;

  /** The lookups of this many keys repay the hand-off to another thread. */
  private static final int KEYS_PER_READ_TASK = 128;

  /** What is not flushed is replayed from the log after a crash, by a JVM that is still cold. */
  private static final long MAX_UNFLUSHED_SECONDS = 5;

  /** A write that fails this often although there is space needs a reopened database. */
  private static final int MAX_RETRY_COUNT_WITH_SPACE = 5;

  private static final long DISK_POLL_INTERVAL_MS = 1_000;

  private final Path directory;
  private final RocksResources resources;
  private final Consumer<Throwable> onWriteFailure;
  private final RocksDB database;
  private final ColumnFamilies families;
  private final ChangeWriter changeWriter;
  private final StoreRewriter rewriter;
  private final ScheduledThreadPoolExecutor writer;
  private final FileVerifier verifier = new FileVerifier();
  private int queuedWriteCount;
  private long queuedWriteBytes;
  private volatile @Nullable Throwable writeFailure;
  private volatile long storedBytes;
  private volatile boolean isWaitingForSpace;

  // These belong to the writer thread.
  private @Nullable Future<?> flushTimer;
  private long writeBufferBytes;
  private boolean compacting;
  private boolean hasSpillMarker;

  /**
   * Opens the database in {@code directory}, or creates an empty one.
   *
   * @param onWriteFailure called if a write fails, after which no change is written, or if a
   *     snapshot has a damaged file
   */
  public RocksStore(Path directory, RocksResources resources, Consumer<Throwable> onWriteFailure) {
    this.directory = directory;
    this.resources = resources;
    this.onWriteFailure = onWriteFailure;
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, resources.lookupOptions),
            new ColumnFamilyDescriptor("records".getBytes(UTF_8), resources.recordOptions),
            new ColumnFamilyDescriptor("indexes".getBytes(UTF_8), resources.indexOptions));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    OpenedDatabase opened = openDatabase(descriptors, handles);
    database = opened.database();
    families = new ColumnFamilies(handles.get(0), handles.get(1), handles.get(2));
    changeWriter = new ChangeWriter(database, families, resources.writeOptions);
    writer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("store-" + directory.getFileName()).daemon().factory());
    writer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    writer.setRemoveOnCancelPolicy(true);
    rewriter =
        new StoreRewriter(directory, database, families.listAll(), resources.writeOptions, writer);
    RocksDBException openError = opened.writeError();
    if (openError != null) {
      // As after a failed flush, the writes wait for space, and the store then stops.
      enqueueTask(
          () -> {
            throw openError;
          });
    }
    enqueueTask(() -> resources.limitOpenFiles(database));
    enqueueTask(this::updateSpillMarker);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      byte[] value = database.get(families.getFamily(ColumnFamilies.getTag(key)), key);
      return value == null && ColumnFamilies.isRecord(key)
          ? database.get(families.lookups(), key)
          : value;
    } catch (RocksDBException e) {
      throw translateException(e);
    }
  }

  /**
   * Shares a large batch with the common pool, in ranges of keys that probe the same filter blocks.
   * RocksDB's multiGetAsList is no alternative: it has no status for each key.
   */
  @Override
  public Map<Key, byte[]> getAll(List<Key> keys) {
    int taskCount = keys.size() / KEYS_PER_READ_TASK;
    if (taskCount < 2) {
      return BaseStore.super.getAll(keys);
    }
    List<Key> sortedKeys = keys.stream().sorted().toList();
    Map<Key, byte[]> values = new ConcurrentHashMap<>();
    // A parallel stream would throw while other tasks still read a database that then closes.
    var failure = new AtomicReference<@Nullable RuntimeException>();
    IntStream.range(0, taskCount)
        .parallel()
        .forEach(
            task -> {
              List<Key> range =
                  sortedKeys.subList(
                      task * KEYS_PER_READ_TASK,
                      task == taskCount - 1 ? keys.size() : (task + 1) * KEYS_PER_READ_TASK);
              try {
                values.putAll(BaseStore.super.getAll(range));
              } catch (RuntimeException e) {
                failure.set(e);
              }
            });
    RuntimeException error = failure.get();
    if (error != null) {
      throw error;
    }
    return values;
  }

  @Override
  public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
    long byteCount = 0;
    List<Entry> entries = new ArrayList<>();
    try (var upperBound = new Slice(to);
        ReadOptions options = new ReadOptions().setIterateUpperBound(upperBound);
        var iterator = new MergingIterator(database, families.listFamilies(from), options, from)) {
      for (Entry entry = iterator.readEntry(); entry != null; entry = iterator.readEntry()) {
        entries.add(entry);
        byteCount += entry.value().length;
        if (entries.size() >= limit || byteCount >= maxBytes) {
          break;
        }
      }
      return entries;
    } catch (RocksDBException e) {
      throw translateException(e);
    }
  }

  /** Never blocks. Whoever feeds the partition checks {@link #hasCapacity} instead. */
  @Override
  public void write(ChangeSet changes) {
    long byteCount = changes.getByteCount();
    addQueuedWrites(1, byteCount);
    enqueueTask(() -> writeChanges(changes))
        .whenComplete((result, error) -> addQueuedWrites(-1, -byteCount));
  }

  /**
   * The caller's event loop also serves other partitions and clients. So the store stops, with a
   * {@link StoreStoppedException}, if the writes wait for a full or hung disk.
   */
  @Override
  public void awaitWrites() {
    CompletableFuture<Boolean> written = enqueueTask(() -> {}).thenApply(_ -> true);
    try {
      while (!written
          .copy()
          .completeOnTimeout(false, DISK_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)
          .join()) {
        if (isWaitingForSpace || resources.isDiskHung()) {
          var failure =
              new StoreStoppedException(
                  new IOException("The writes to " + directory + " wait for a full or hung disk"));
          writeFailure = failure;
          onWriteFailure.accept(failure);
          throw failure;
        }
      }
    } catch (CompletionException e) {
      throw writeFailure instanceof RuntimeException failure ? failure : e;
    }
  }

  /** False while too many change sets of {@code bufferBytes}, or their size, wait to be written. */
  public synchronized boolean hasCapacity(long bufferBytes) {
    return queuedWriteCount < MAX_QUEUED_WRITE_COUNT
        && queuedWriteBytes < MAX_QUEUED_WRITE_COUNT * bufferBytes;
  }

  /**
   * Flushes all earlier writes, links the resulting files into {@code snapshotDirectory}, and
   * verifies them, so that the checksums of a snapshot never cover damage.
   */
  public CompletableFuture<Void> saveSnapshot(
      Path snapshotDirectory, long appliedIndex, int featureVersion) {
    return enqueueTask(
            () -> {
              Path checkpointDirectory = StorageFiles.addSuffix(directory, ".checkpoint");
              StorageFiles.deleteDirectory(checkpointDirectory);
              MemtableFlush.flushAll(database, families.listAll());
              try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(checkpointDirectory.toString());
              }
              SnapshotFiles.publishCheckpoint(
                  checkpointDirectory, snapshotDirectory, appliedIndex, featureVersion);
            })
        .thenRunAsync(() -> verifySnapshot(snapshotDirectory), resources.verificationThread);
  }

  /** Computes the digest after all earlier writes, and before any later one. */
  public CompletableFuture<RangeDigest> digestRange(ByteString fromKey) {
    return CompletableFuture.supplyAsync(
        () -> {
          requireNoWriteFailure();
          try {
            return RangeDigests.computeDigest(database, families.listAll(), fromKey);
          } catch (RocksDBException e) {
            throw translateException(e);
          } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
          }
        },
        writer);
  }

  public CompletableFuture<List<Path>> listTableFiles() {
    return CompletableFuture.supplyAsync(
        () ->
            database.getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .toList(),
        writer);
  }

  public StoreRewriter getRewriter() {
    return rewriter;
  }

  /** Reads every block. */
  public void verifyChecksums() {
    try {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw translateException(e);
    }
  }

  /** Returns the size of the files and write buffers after the latest write. */
  public long getStoredBytes() {
    return storedBytes;
  }

  /** Waits for the queued writes and flushes them. No read may run or follow. */
  @Override
  public void close() {
    rewriter.close();
    writer.close();
    families.listAll().forEach(ColumnFamilyHandle::close);
    database.close();
  }

  /**
   * Renames the closed database in {@code directory}, in place of any that was set aside before.
   */
  public static void setAside(Path directory) throws IOException {
    Path target = StorageFiles.addSuffix(directory, ".corrupt");
    if (Files.exists(directory)) {
      StorageFiles.deleteDirectory(target);
      DurableFiles.movePath(directory, target);
    }
  }

  /** With a {@code writeError}, the database is read-only. */
  private record OpenedDatabase(RocksDB database, @Nullable RocksDBException writeError) {}

  /**
   * Opening for writes creates files. So a start on a full disk opens the database read-only. A
   * store that has stopped waits for space instead, because the same entries would stop it again.
   */
  private OpenedDatabase openDatabase(
      List<ColumnFamilyDescriptor> descriptors, List<ColumnFamilyHandle> handles) {
    boolean isStart = resources.recordOpening(directory);
    String path = directory.toString();
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        FullDisk.retryWrite(() -> SpillMarker.setMarked(directory, false));
        return new OpenedDatabase(
            RocksDB.open(resources.databaseOptions, path, descriptors, handles), null);
      } catch (RocksDBException e) {
        if (!FullDisk.isCauseOf(e)) {
          throw translateException(e);
        }
        if (isStart && !hasSpace()) {
          isStart = false;
          try {
            return new OpenedDatabase(
                RocksDB.openReadOnly(resources.databaseOptions, path, descriptors, handles), e);
          } catch (RocksDBException readError) {
            e.addSuppressed(readError); // A new database, or one of release 0.1.0, needs space.
          }
        }
        FullDisk.awaitRetry(e, isFirst);
      } catch (IOException e) {
        throw RocksErrors.translateError(directory, e);
      }
    }
  }

  /** Removes the marker only once the files have the write that deleted the undo log. */
  private void updateSpillMarker() throws RocksDBException, IOException {
    boolean isSpilling = UndoLog.hasChunks(this);
    if (isSpilling == hasSpillMarker) {
      return;
    }
    if (!isSpilling) {
      MemtableFlush.flushAll(database, families.listAll());
    }
    SpillMarker.setMarked(directory, isSpilling);
    hasSpillMarker = isSpilling;
  }

  private void verifySnapshot(Path snapshotDirectory) {
    try {
      verifier.verifyCheckpoint(snapshotDirectory);
    } catch (CorruptStateException e) {
      if (!writer.isShutdown()) {
        onWriteFailure.accept(e);
      }
      throw e;
    }
  }

  private interface WriterTask {
    void run() throws RocksDBException, IOException;
  }

  private CompletableFuture<Void> enqueueTask(WriterTask task) {
    return CompletableFuture.runAsync(() -> runTask(task), writer);
  }

  /** After a failure nothing is written, because the store must show a prefix of the writes. */
  private void requireNoWriteFailure() {
    if (writeFailure != null) {
      throw new IllegalStateException("An earlier write to " + directory + " failed", writeFailure);
    }
  }

  /** Waits for space, while reads continue. After a failed flush RocksDB repeats that error. */
  private void retryOnFullDisk(WriterTask task) throws RocksDBException, IOException {
    int retryCountWithSpace = 0;
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        task.run();
        isWaitingForSpace = false;
        return;
      } catch (RocksDBException | IOException e) {
        if (!FullDisk.isCauseOf(e)) {
          throw e;
        }
        retryCountWithSpace = hasSpace() ? retryCountWithSpace + 1 : 0;
        if (retryCountWithSpace > MAX_RETRY_COUNT_WITH_SPACE || writer.isShutdown()) {
          throw new StoreStoppedException(e);
        }
        isWaitingForSpace = true;
        FullDisk.awaitRetry(e, isFirst);
      }
    }
  }

  private boolean hasSpace() {
    return directory.toFile().getUsableSpace() >= resources.memtableBytes;
  }

  private void runTask(WriterTask task) {
    requireNoWriteFailure();
    try {
      retryOnFullDisk(task);
      storedBytes =
          database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
              + database.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables");
      resources.recordStoreSize(storedBytes);
    } catch (RocksDBException | IOException | RuntimeException | Error e) {
      Throwable failure = e instanceof RocksDBException rocks ? translateException(rocks) : e;
      writeFailure = failure;
      onWriteFailure.accept(failure);
      throw new IllegalStateException("A write to " + directory + " failed", failure);
    }
  }

  /** On a full disk a compaction would take the space that acknowledged work needs. */
  private void updateCompactions() throws RocksDBException {
    boolean full = resources.isDiskFull.getAsBoolean();
    if (compacting == full) {
      for (ColumnFamilyHandle family : families.listAll()) {
        database.setOptions(
            family, MutableColumnFamilyOptions.builder().setDisableAutoCompactions(full).build());
      }
      compacting = !full;
    }
  }

  private void writeChanges(ChangeSet changes) throws RocksDBException, IOException {
    updateCompactions();
    boolean changesUndoLog = changeWriter.writeChanges(changes);
    // A spill's first write is a chunk alone, so the marker precedes every incomplete state.
    if (changesUndoLog) {
      updateSpillMarker();
    }
    changes.markWritten();
    scheduleFlush();
  }

  /** A write buffer that has shrunk was flushed for its size, so its age starts again. */
  private void scheduleFlush() throws RocksDBException {
    long previousBytes = writeBufferBytes;
    writeBufferBytes = database.getAggregatedLongProperty("rocksdb.cur-size-active-mem-table");
    if (flushTimer != null && writeBufferBytes < previousBytes) {
      flushTimer.cancel(false);
    }
    if (flushTimer == null || flushTimer.isDone()) {
      try {
        flushTimer =
            writer.schedule(
                () -> runTask(this::startFlush), MAX_UNFLUSHED_SECONDS, TimeUnit.SECONDS);
      } catch (RejectedExecutionException e) {
        flushTimer = null; // The store is closing, which flushes too.
      }
    }
  }

  private void startFlush() throws RocksDBException {
    try (FlushOptions options = new FlushOptions().setWaitForFlush(false)) {
      database.flush(options, families.listAll());
    } catch (RocksDBException e) {
      // Writes are stalled behind earlier flushes, and the next write schedules another.
      if (!RocksErrors.hasCode(e, Status.Code.TryAgain)) {
        throw e;
      }
    }
  }

  private synchronized void addQueuedWrites(int count, long byteCount) {
    queuedWriteBytes += byteCount;
    queuedWriteCount += count;
  }

  private RuntimeException translateException(RocksDBException error) {
    return RocksErrors.translateError(directory, error);
  }
}
