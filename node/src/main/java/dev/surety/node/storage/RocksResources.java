package dev.surety.node.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractImmutableNativeReference;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The memory budget and the settings that all of a node's databases share. */
public final class RocksResources implements AutoCloseable {
  /** RocksDB's own minimum, of which 10 are for files other than tables. */
  static final int MIN_OPEN_FILE_COUNT = 20;

  private static final int UNCACHED_FILE_COUNT = 10;

  /** Four of its directory, and one each of LOG, LOCK, MANIFEST and the unused log. */
  private static final int FIXED_FILE_COUNT = 8;

  private static final int MIN_TABLE_COUNT = 2;
  private static final int MIN_SHARDED_TABLE_COUNT = 256;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int LOOKUP_RUN_COUNT = 8;
  private static final int RECORD_RUN_COUNT = 20;

  static {
    RocksDB.loadLibrary();
  }

  final long memtableBytes;
  final BooleanSupplier isDiskFull;
  final Cache cache;
  final DBOptions databaseOptions;
  final ColumnFamilyOptions lookupOptions;
  final ColumnFamilyOptions recordOptions;
  final ColumnFamilyOptions indexOptions;

  /** The Raft log is the write-ahead log. */
  final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  final ExecutorService verificationThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("snapshot-verifier").daemon().factory());

  /** Needs no shutdown, because its thread ends when it is idle. */
  private final Executor spoolThread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("change-spool").daemon().factory());

  /**
   * RocksDB's own recovery from ENOSPC waits for a flush that it keeps rescheduling, and then
   * blocks the close too. See journal/full-disks.md.
   */
  private final AbstractEventListener recoveryVeto =
      new AbstractEventListener(
          AbstractEventListener.EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN) {
        @Override
        public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
          return false;
        }
      };

  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final CompactionOptionsUniversal recordCompaction =
      new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(10_000);
  private final WriteBufferManager writeBuffers;
  private final AtomicLong largestStoreBytes = new AtomicLong();
  private final Set<Path> openedDirectories = ConcurrentHashMap.newKeySet();
  private volatile BooleanSupplier hungDiskCheck = () -> false;
  private volatile int maxOpenFileCount = Integer.MAX_VALUE;

  /** Write buffers take up to half of {@code memoryBytes}, and the block cache has the rest. */
  public RocksResources(long memoryBytes) {
    this(memoryBytes, new DiskLimits(Long.MAX_VALUE), () -> false);
  }

  /** Also keeps the write buffers small enough for {@code disk}. */
  public RocksResources(long memoryBytes, DiskLimits disk, BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
    memtableBytes = disk.getMemtableBytes();
    cache = new LRUCache(memoryBytes, /* numShardBits= */ 4, false, /* highPriPoolRatio= */ 0.5);
    writeBuffers = new WriteBufferManager(disk.limitMemtables(memoryBytes / 2), cache);
    var manifestProperties = new Properties(); // The option has no setter in Java.
    manifestProperties.setProperty("max_manifest_space_amp_pct", "100");
    databaseOptions =
        DBOptions.getDBOptionsFromProps(manifestProperties)
            .setMaxManifestFileSize(StoreRewriter.MAX_MANIFEST_BYTES)
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // Without a write-ahead log, only this keeps the column families at one applied index.
            .setAtomicFlush(true)
            .setListeners(List.of(recoveryVeto))
            .setWriteBufferManager(writeBuffers)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8))
            .setMaxFileOpeningThreads(2)
            // Spreads write-back, so that the Raft log's fsync does not wait behind a whole file.
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    lookupOptions = createTieredOptions(LOOKUP_RUN_COUNT);
    // Records have most of the bytes, and are seldom replaced or read from a file. So they get more
    // sorted runs, and no compaction to reclaim space. See journal/storage-layout.md.
    recordOptions =
        createTieredOptions(RECORD_RUN_COUNT)
            .setNumLevels(RECORD_RUN_COUNT + 2)
            .setCompactionOptionsUniversal(recordCompaction);
    // Indexes are small queues: leveled compaction drops their tombstones soon.
    indexOptions =
        createFamilyOptions()
            .setLevel0FileNumCompactionTrigger(4)
            .setMaxBytesForLevelBase(64L << 20);
  }

  /** Returns the space that a compaction of the largest database would need. */
  public long getLargestStoreBytes() {
    return largestStoreBytes.get();
  }

  /** Returns a file for the changes that the database in {@code directory} cannot take yet. */
  public SpoolFile createSpoolFile(Path directory) {
    return new SpoolFile(StorageFiles.addSuffix(directory, ".spool"), spoolThread);
  }

  public void setHungDiskCheck(BooleanSupplier check) {
    hungDiskCheck = check;
  }

  boolean isDiskHung() {
    return hungDiskCheck.getAsBoolean();
  }

  /** Returns whether this is the first time that the process opens {@code directory}. */
  boolean recordOpening(Path directory) {
    return openedDirectories.add(directory);
  }

  void recordStoreSize(long byteCount) {
    largestStoreBytes.accumulateAndGet(byteCount, Math::max);
  }

  /**
   * Sets the descriptors of each database that is opened later, as far as it can do with so few.
   */
  public void setMaxOpenFileCount(int fileCount) {
    int tableCount = Math.max(MIN_TABLE_COUNT, fileCount - FIXED_FILE_COUNT);
    maxOpenFileCount = tableCount + UNCACHED_FILE_COUNT;
    databaseOptions
        .setMaxOpenFiles(Math.max(MIN_OPEN_FILE_COUNT, maxOpenFileCount))
        // Each shard's capacity is rounded up.
        .setTableCacheNumshardbits(tableCount < MIN_SHARDED_TABLE_COUNT ? 0 : 4);
  }

  /** RocksDB raises a lower limit to its minimum when it opens a database, but not afterwards. */
  void limitOpenFiles(RocksDB database) throws RocksDBException {
    if (maxOpenFileCount < MIN_OPEN_FILE_COUNT) {
      database.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(maxOpenFileCount).build());
    }
  }

  @Override
  public void close() {
    verificationThread.close();
    List.of(
            writeOptions,
            indexOptions,
            recordOptions,
            lookupOptions,
            recordCompaction,
            databaseOptions,
            recoveryVeto,
            writeBuffers,
            filter,
            cache)
        .forEach(AbstractImmutableNativeReference::close);
  }

  /**
   * Keys are written all over the key space, so tiered compaction rewrites them least. LZ4 saves as
   * much CPU in writing as it costs. See journal/storage.md.
   */
  private ColumnFamilyOptions createTieredOptions(int sortedRunCount) {
    return createFamilyOptions()
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(sortedRunCount)
        .setLevel0SlowdownWritesTrigger(sortedRunCount + 24)
        .setLevel0StopWritesTrigger(sortedRunCount + 40)
        .setTargetFileSizeBase(128L << 20)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  private ColumnFamilyOptions createFamilyOptions() {
    // Partitioned filters and indexes live in the cache, so memory does not grow with history.
    var table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setBlockSize(8 << 10)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    // Erases the cached blocks of deleted files, which would otherwise fill the cache at any load.
    // The option has no setter in Java. See journal/memory.md.
    var properties = new Properties();
    properties.setProperty("uncache_aggressiveness", "300");
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
        .setTableFormatConfig(table)
        .setDisableAutoCompactions(true) // Until a store has seen that there is space.
        .setWriteBufferSize(memtableBytes)
        .setArenaBlockSize(512 << 10)
        .setMaxWriteBufferNumber(3)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.01)
        .setCompressionType(CompressionType.NO_COMPRESSION);
  }
}
