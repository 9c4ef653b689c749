import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import org.rocksdb.*;

/**
 * One replica at 100 times Balsa: 250,000 heads, and batches of 8,750 events that each read a head.
 * Usage: java -cp rocksdbjni.jar [-DOPTION=VALUE...] OptionsBenchmark.java DIRECTORY
 */
public class OptionsBenchmark {
  static final SplittableRandom random = new SplittableRandom(1);
  static final byte[] TEMPLATE = new byte[4096];

  static int option(String name, int defaultValue) {
    return Integer.getInteger(name, defaultValue);
  }

  static byte[] createKey(char tag, int stream, long suffix) {
    byte[] name = ("project-" + stream).getBytes();
    var key = ByteBuffer.allocate(7 + name.length + (suffix < 0 ? 0 : 8));
    key.put((byte) tag).putInt(stream * 0x9e3779b9).putShort((short) name.length).put(name);
    return (suffix < 0 ? key : key.putLong(suffix)).array();
  }

  /** Every value has the same field names, and a third of it is random. */
  static byte[] createValue(int size) {
    byte[] value = Arrays.copyOf(TEMPLATE, size);
    for (int index = 0; index + 24 <= size; index += 24) {
      ByteBuffer.wrap(value).putLong(index, random.nextLong());
    }
    return value;
  }

  static ColumnFamilyOptions createOptions(Cache cache, String prefix, int runCount) {
    var table = new BlockBasedTableConfig().setBlockCache(cache)
        .setBlockSize(option(prefix + "block", 8192))
        .setBlockRestartInterval(option(prefix + "restart", 16))
        .setFilterPolicy(option(prefix + "filter", 1) == 1 ? new BloomFilter(10) : null)
        .setCacheIndexAndFilterBlocks(option(prefix + "cached", 1) == 1)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setMetadataBlockSize(option(prefix + "meta", 4096))
        .setPinTopLevelIndexAndFilter(true).setPinL0FilterAndIndexBlocksInCache(true);
    if (option(prefix + "partitioned", 1) == 1) {
      table.setIndexType(IndexType.kTwoLevelIndexSearch).setPartitionFilters(true);
    }
    if (option(prefix + "hash", 0) == 1) {
      table.setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    }
    table.setEnableIndexCompression(option("indexlz4", 1) == 1);
    var properties = new Properties();
    properties.setProperty("uncache_aggressiveness", "300");
    var options = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
        .setTableFormatConfig(table).setWriteBufferSize(32 << 20).setArenaBlockSize(512 << 10)
        .setMaxWriteBufferNumber(3).setMemtableWholeKeyFiltering(option(prefix + "membloom", 1) == 1)
        .setMemtablePrefixBloomSizeRatio(0.01 * option(prefix + "membloom", 1))
        .setCompactionStyle(CompactionStyle.UNIVERSAL).setLevel0FileNumCompactionTrigger(runCount)
        .setLevel0SlowdownWritesTrigger(runCount + 24).setLevel0StopWritesTrigger(runCount + 40)
        .setTargetFileSizeBase(128L << 20)
        .setCompressionType(option(prefix + "lz4", 1) == 1 ? CompressionType.LZ4_COMPRESSION : CompressionType.NO_COMPRESSION);
    if (option(prefix + "lz4", 1) == 2) {
      options.setBottommostCompressionType(CompressionType.LZ4_COMPRESSION);
    }
    var universal = new CompactionOptionsUniversal().setSizeRatio(option(prefix + "ratio", 1))
        .setMinMergeWidth(option(prefix + "width", 2));
    if (prefix.equals("r")) {
      universal.setMaxSizeAmplificationPercent(10_000);
      options.setNumLevels(runCount + 2);
    }
    return options.setCompactionOptionsUniversal(universal);
  }

  static long readThreadNs(String name) throws Exception {
    long total = 0;
    for (var task : Files.list(Path.of("/proc/self/task")).toList()) {
      try {
        if (Files.readString(task.resolve("comm")).startsWith(name)) {
          total += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
        }
      } catch (java.io.IOException e) { /* The thread has ended. */ }
    }
    return total;
  }

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    random.nextBytes(TEMPLATE);
    long cacheBytes = (long) option("cache", 32) << 20;
    Cache cache = option("clock", 0) == 1 ? new HyperClockCache(cacheBytes, 0, -1, false) : new LRUCache(cacheBytes, 4, false, 0.5);
    var options = new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true).setAtomicFlush(true)
        .setAllowConcurrentMemtableWrite(false).setMaxBackgroundJobs(8).setBytesPerSync(1 << 20).setAllowFAllocate(false);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    var database = RocksDB.open(options, arguments[0], List.of(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, createOptions(cache, "l", option("lruns", 8))),
        new ColumnFamilyDescriptor("records".getBytes(), createOptions(cache, "r", option("rruns", 20)))), handles);
    var writeOptions = new WriteOptions().setDisableWAL(true);
    var readOptions = new ReadOptions().setFillCache(option("fill", 1) == 1);
    int streamCount = 250_000, batchSize = 8750, setupCount = streamCount / batchSize + 1, batchCount = option("batches", 72);
    var threads = ManagementFactory.getThreadMXBean();
    long readNs = 0, writeNs = 0, offset = 0, flushNs = 0, compactionNs = 0;
    for (int batchIndex = 0; batchIndex < setupCount + batchCount; batchIndex++) {
      if (batchIndex == setupCount) {
        readNs = writeNs = 0;
        flushNs = readThreadNs("rocksdb:high");
        compactionNs = readThreadNs("rocksdb:low");
      }
      var changes = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
      List<byte[]> heads = new ArrayList<>();
      for (int event = 0; event < batchSize; event++) {
        int stream = batchIndex < setupCount ? (batchIndex * batchSize + event) % streamCount : random.nextInt(streamCount);
        heads.add(createKey('S', stream, -1));
        changes.put(heads.getLast(), createValue(option("head", 400)));
        changes.put(createKey('I', stream, offset), new byte[4]);
        for (int size : new int[] {360, 200, 100}) {
          changes.put(createKey('R', stream, offset++), createValue(size));
        }
      }
      long startNs = threads.getCurrentThreadCpuTime();
      for (byte[] key : heads) {
        database.get(handles.get(0), readOptions, key);
      }
      readNs += threads.getCurrentThreadCpuTime() - startNs;
      try (var batch = new WriteBatch()) {
        for (var change : changes.entrySet()) {
          batch.put(handles.get(change.getKey()[0] == 'R' ? 1 : 0), change.getKey(), change.getValue());
        }
        startNs = threads.getCurrentThreadCpuTime();
        database.write(writeOptions, batch);
        writeNs += threads.getCurrentThreadCpuTime() - startNs;
      }
      if (batchIndex % option("flush", 1) == 0) {
        database.flush(new FlushOptions(), handles);
        while (database.getLongProperty("rocksdb.num-running-compactions") > 0) {
          Thread.sleep(5);
        }
      }
    }
    double scale = 1e-3 / batchCount / batchSize;
    flushNs = readThreadNs("rocksdb:high") - flushNs;
    compactionNs = readThreadNs("rocksdb:low") - compactionNs;
    System.out.printf("read %.1f, memtable %.1f, flush %.1f, compaction %.1f, three replicas %.1f us; %d MB%n",
        readNs * scale, writeNs * scale, flushNs * scale, compactionNs * scale,
        (readNs + 3 * (writeNs + flushNs + compactionNs)) * scale,
        database.getAggregatedLongProperty("rocksdb.live-sst-files-size") >> 20);
  }
}
