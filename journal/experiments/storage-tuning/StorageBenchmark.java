import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.rocksdb.*;

/**
 * The CPU that one partition's store spends per event, background work included. Each event reads a
 * stream head and misses an event id, then writes both and three records.
 *
 * <p>java -cp rocksdbjni.jar StorageBenchmark.java DIRECTORY EVENT_COUNT level|universal
 * none|bottom|all whole|partitioned CACHE_MIB
 */
void main(String[] arguments) throws Exception {
  RocksDB.loadLibrary();
  int eventCount = Integer.parseInt(arguments[1]);
  var table =
      new BlockBasedTableConfig()
          .setBlockCache(new LRUCache(Long.parseLong(arguments[5]) << 20, 0, false, 0.5))
          .setBlockSize(8 << 10)
          .setFilterPolicy(new BloomFilter(10));
  if (arguments[4].equals("partitioned")) {
    table
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }
  var options =
      new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(table)
          .setWriteBufferSize(16 << 20)
          .setMaxWriteBufferNumber(3)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(0.01)
          .setAllowConcurrentMemtableWrite(false)
          .setMaxBackgroundJobs(4)
          .setCompressionType(getCompression(arguments[3].equals("all")))
          .setBottommostCompressionType(getCompression(!arguments[3].equals("none")));
  if (arguments[2].equals("universal")) {
    options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(8)
        .setLevel0SlowdownWritesTrigger(32)
        .setLevel0StopWritesTrigger(48);
  }
  var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  var random = new SplittableRandom(1);
  var writeOptions = new WriteOptions().setDisableWAL(true);
  long startCpuNs = system.getProcessCpuTime();
  long readNs = 0;
  try (RocksDB database = RocksDB.open(options, arguments[0])) {
    for (int offset = 0; offset < eventCount; ) {
      var changes = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
      for (int end = offset + 2000; offset < end; offset++) {
        int stream = random.nextInt(5000);
        byte[] head = createKey('S', stream, 0);
        byte[] id = createKey('I', stream, random.nextLong());
        long startNs = System.nanoTime();
        if (!changes.containsKey(head)) {
          database.get(head);
        }
        database.get(id);
        readNs += System.nanoTime() - startNs;
        changes.put(head, createValue(random, 20, 60));
        changes.put(id, createValue(random, 3, 1));
        changes.put(createKey('R', stream, 3L * offset), createValue(random, 280, 100));
        changes.put(createKey('R', stream, 3L * offset + 1), createValue(random, 300, 120));
        changes.put(createKey('R', stream, 3L * offset + 2), createValue(random, 60, 120));
      }
      try (var batch = new WriteBatch()) {
        for (var change : changes.entrySet()) {
          batch.put(change.getKey(), change.getValue());
        }
        database.write(writeOptions, batch);
      }
    }
    while (database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      Thread.sleep(100);
    }
    long writtenBytes = Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
    System.out.printf(
        "%s: cpu %.1f us/event, reads %.1f us/event, written %d B/event, stored %d B/event%n",
        List.of(arguments).subList(2, 6),
        (system.getProcessCpuTime() - startCpuNs) / 1e3 / eventCount,
        readNs / 1e3 / eventCount,
        writtenBytes / eventCount,
        database.getLongProperty("rocksdb.live-sst-files-size") / eventCount);
  }
}

CompressionType getCompression(boolean enabled) {
  return enabled ? CompressionType.LZ4_COMPRESSION : CompressionType.NO_COMPRESSION;
}

byte[] createKey(char table, int stream, long suffix) {
  return ByteBuffer.allocate(29)
      .put((byte) table)
      .putInt(stream * 0x9e3779b9)
      .put("project-".getBytes())
      .putLong(stream)
      .putLong(suffix)
      .array();
}

byte[] createValue(SplittableRandom random, int randomBytes, int constantBytes) {
  byte[] value = new byte[randomBytes];
  random.nextBytes(value);
  return Arrays.copyOf(value, randomBytes + constantBytes);
}
