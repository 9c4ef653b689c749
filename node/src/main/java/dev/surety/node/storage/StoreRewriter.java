package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;
import org.rocksdb.WriteOptions;

/** Rewrites all files of one database, so that none has a byte of a deleted key or value. */
public final class StoreRewriter implements AutoCloseable {
  /** The manifest is replaced at its first edit after it has reached this size, or has doubled. */
  static final int MAX_MANIFEST_BYTES = 64 << 10;

  /** A snapshot lacks this file, so a database that is installed from one is rewritten again. */
  private static final String GENERATION_FILE = "purged-generation";

  private static final String RECLAIMED_FILE = "reclaimed-bytes";

  private final Path directory;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;
  private final WriteOptions writeOptions;
  private final Executor writer;
  private final CompactRangeOptions compaction =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  private volatile long purgedGeneration;
  private volatile long rewrittenGeneration;
  private volatile long reclaimedBytes;
  private boolean closed;

  /**
   * @param writer the only thread that writes to {@code database}
   */
  StoreRewriter(
      Path directory,
      RocksDB database,
      List<ColumnFamilyHandle> families,
      WriteOptions writeOptions,
      Executor writer) {
    this.writer = writer;
    this.directory = directory;
    this.database = database;
    this.families = families;
    this.writeOptions = writeOptions;
    purgedGeneration = readNumber(directory.resolve(GENERATION_FILE));
    reclaimedBytes = readNumber(directory.resolve(RECLAIMED_FILE));
    rewrittenGeneration = purgedGeneration;
  }

  /** Returns the last value of {@link #recordPurge}, also of an earlier process. */
  public long getPurgedGeneration() {
    return purgedGeneration;
  }

  /** Returns the generation up to which no live file, and so no new checkpoint, has erased data. */
  public long getRewrittenGeneration() {
    return rewrittenGeneration;
  }

  /**
   * Blocks for a compaction of the whole database. Reads and writes continue.
   *
   * @param generation that of the changes which were handed to the store before this call
   */
  public synchronized void rewriteFiles(long generation) throws IOException {
    requireOpen();
    try {
      compactFamilies();
      replaceManifest();
      rewrittenGeneration = generation;
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(directory, e);
    }
  }

  /** Returns the argument of the last {@link #reclaimSpace}, also of an earlier process. */
  public long getReclaimedBytes() {
    return reclaimedBytes;
  }

  /** Returns the size of the keys and values in all files, deleted or not, before compression. */
  public synchronized long measureRawBytes() throws IOException {
    requireOpen();
    long byteCount = 0;
    try {
      for (ColumnFamilyHandle family : families) {
        for (TableProperties table : database.getPropertiesOfAllTables(family).values()) {
          byteCount += table.getRawKeySize() + table.getRawValueSize();
        }
      }
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(directory, e);
    }
    return byteCount;
  }

  /**
   * Blocks for a compaction of the whole database.
   *
   * @param trimmedBytes in all trims that were handed to the store before this call
   */
  public synchronized void reclaimSpace(long trimmedBytes) throws IOException {
    try {
      compactFamilies();
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(directory, e);
    }
    reclaimedBytes = trimmedBytes;
    Files.writeString(directory.resolve(RECLAIMED_FILE), Long.toString(trimmedBytes));
  }

  public synchronized void recordPurge(long generation) throws IOException {
    requireOpen();
    DurableFiles.writeFile(
        directory.resolve(GENERATION_FILE), Long.toString(generation).getBytes(UTF_8));
    purgedGeneration = generation;
  }

  /** Cancels a compaction, and waits for its end. */
  @Override
  public void close() {
    if (compaction.isOwningHandle()) {
      compaction.setCanceled(true);
    }
    synchronized (this) {
      closed = true;
      compaction.close();
    }
  }

  /**
   * The manifest has the first and last key of every table file that it has ever listed. RocksDB
   * has no call to replace it, so files with a long key, which no table has, make it reach its
   * limit.
   */
  private void replaceManifest() throws IOException, RocksDBException {
    byte[] padding = new byte[MAX_MANIFEST_BYTES / 2];
    Arrays.fill(padding, Byte.MAX_VALUE);
    Path pointer = directory.resolve("CURRENT");
    String oldName = Files.readString(pointer);
    while (Files.readString(pointer).equals(oldName)) {
      database.delete(families.getLast(), writeOptions, padding);
      flushMemtables();
    }
  }

  private void compactFamilies() throws IOException, RocksDBException {
    flushMemtables();
    for (ColumnFamilyHandle family : families) {
      database.compactRange(family, null, null, compaction);
    }
  }

  private static long readNumber(Path file) {
    try {
      return Long.parseLong(Files.readString(file));
    } catch (IOException | NumberFormatException e) {
      return 0; // Costs at most one more rewrite.
    }
  }

  /** Follows the queued writes. */
  private void flushMemtables() throws IOException {
    requireOpen();
    var flush =
        new FutureTask<>(
            () -> {
              MemtableFlush.flushAll(database, families);
              return true;
            });
    writer.execute(flush);
    try {
      flush.get();
    } catch (ExecutionException e) {
      throw new IOException("Cannot flush the database in " + directory + ": " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while flushing " + directory);
    }
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("The database in " + directory + " is closed");
    }
  }
}
