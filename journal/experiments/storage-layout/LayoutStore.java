import dev.surety.core.store.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;
import org.rocksdb.*;

/**
 * The competing layouts, each with one flush for each change set.
 *
 * <ul>
 *   <li>single: one column family of 8 sorted runs
 *   <li>split: records in a family of 20 runs
 *   <li>ingest: split, with table files that are written directly. Not atomic across families
 *   <li>blob: split, with the records' values in RocksDB's blob files
 *   <li>segment: split, with the records' values in one append-only file. No checksum or compression
 *   <li>page: split, with 16 consecutive records merged under one key
 * </ul>
 */
final class LayoutStore implements BaseStore {
  static long writeNs;
  private final Path directory;
  private final String layout;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final List<ColumnFamilyOptions> options;
  private final Cache cache = new LRUCache(16 << 20);
  private final java.nio.channels.FileChannel segment;
  private final ByteBuffer values = ByteBuffer.allocate(16 << 20);
  private byte[] pageKey;

  LayoutStore(Path directory, String layout) throws Exception {
    this.directory = directory;
    this.layout = layout;
    options = List.of(createOptions(8), createOptions(20).setNumLevels(22)
        .setCompactionOptionsUniversal(new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(10_000))
        .setMergeOperator(new StringAppendOperator("")).setEnableBlobFiles(layout.equals("blob")));
    database = RocksDB.open(
        new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true).setAtomicFlush(true)
            .setAllowConcurrentMemtableWrite(false).setMaxBackgroundJobs(4),
        directory.toString(),
        List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.get(0)), new ColumnFamilyDescriptor("records".getBytes(), options.get(1))),
        families);
    segment = new java.io.RandomAccessFile(directory.resolve("segment").toFile(), "rw").getChannel();
  }

  @Override
  public byte[] get(byte[] key) {
    try {
      if (key[0] == 'R' && layout.equals("page")) {
        byte[] page = database.get(families.get(1), getPageKey(key));
        return page == null ? null : parsePage(page)[key[key.length - 1] & 15];
      }
      return resolveValue(key, database.get(families.get(getFamilyIndex(key)), key));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
    List<Entry> entries = new ArrayList<>();
    boolean isPaged = from[0] == 'R' && layout.equals("page");
    try (var bound = new Slice(to);
        var readOptions = new ReadOptions().setIterateUpperBound(bound);
        var iterator = database.newIterator(families.get(getFamilyIndex(from)), readOptions)) {
      for (iterator.seek(isPaged ? getPageKey(from) : from); iterator.isValid() && entries.size() < limit; iterator.next()) {
        byte[] key = iterator.key();
        if (!isPaged) {
          entries.add(new Entry(key, resolveValue(key, iterator.value())));
          continue;
        }
        for (byte[] value : parsePage(iterator.value())) {
          if (value != null && Arrays.compareUnsigned(key, from) >= 0 && entries.size() < limit) {
            entries.add(new Entry(key.clone(), value));
          }
          key[key.length - 1]++;
        }
      }
      return entries;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void write(ChangeSet changes) {
    writeNs -= ApplyBenchmark.THREADS.getCurrentThreadCpuTime();
    try {
      if (layout.equals("ingest")) {
        ingestFiles(changes);
      } else {
        writeBatch(changes);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
    changes.markWritten();
    writeNs += ApplyBenchmark.THREADS.getCurrentThreadCpuTime();
  }

  private void writeBatch(ChangeSet changes) throws Exception {
    long segmentSize = segment.size();
    try (var batch = new WriteBatch((int) changes.getByteCount())) {
      changes.visitChanges((key, value) -> {
        ColumnFamilyHandle family = families.get(getFamilyIndex(key));
        if (value == null) {
          batch.delete(family, key);
        } else if (key[0] == 'R' && layout.equals("segment")) {
          batch.put(family, key, ByteBuffer.allocate(12).putLong(segmentSize + values.position()).putInt(value.length).array());
          values.put(value);
        } else if (key[0] == 'R' && layout.equals("page")) {
          if (!Arrays.equals(pageKey, getPageKey(key))) {
            finishPage(batch);
            pageKey = getPageKey(key);
          }
          values.put((byte) (key[key.length - 1] & 15)).putInt(value.length).put(value);
        } else {
          batch.put(family, key, value);
        }
      });
      finishPage(batch);
      if (layout.equals("segment")) {
        segment.write(values.flip(), segmentSize);
        segment.force(false);
        values.clear();
      }
      database.write(new WriteOptions().setDisableWAL(true), batch);
    }
    database.flush(new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true), families);
  }

  private void ingestFiles(ChangeSet changes) throws Exception {
    List<SstFileWriter> writers = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      writers.add(new SstFileWriter(new EnvOptions(), new Options(new DBOptions(), options.get(index))));
      writers.get(index).open(directory + "/ingest-" + index);
    }
    changes.visitChanges((key, value) -> {
      if (value == null) {
        writers.get(getFamilyIndex(key)).delete(key);
      } else {
        writers.get(getFamilyIndex(key)).put(key, value);
      }
    });
    for (int index = 0; index < 2; index++) {
      writers.get(index).finish();
      writers.get(index).close();
      database.ingestExternalFile(families.get(index), List.of(directory + "/ingest-" + index), new IngestExternalFileOptions().setMoveFiles(true));
    }
  }

  private void finishPage(WriteBatch batch) throws RocksDBException {
    if (pageKey != null) {
      batch.merge(families.get(1), pageKey, Arrays.copyOf(values.array(), values.position()));
      values.clear();
      pageKey = null;
    }
  }

  private byte[] resolveValue(byte[] key, byte[] stored) throws Exception {
    if (stored == null || key[0] != 'R' || !layout.equals("segment")) {
      return stored;
    }
    ByteBuffer value = ByteBuffer.allocate(ByteBuffer.wrap(stored).getInt(8));
    segment.read(value, ByteBuffer.wrap(stored).getLong());
    return value.array();
  }

  private static byte[][] parsePage(byte[] page) {
    byte[][] records = new byte[16][];
    for (ByteBuffer input = ByteBuffer.wrap(page); input.hasRemaining(); ) {
      input.get(records[input.get()] = new byte[input.getInt()]);
    }
    return records;
  }

  private static byte[] getPageKey(byte[] key) {
    byte[] result = key.clone();
    result[key.length - 1] &= ~15;
    return result;
  }

  private int getFamilyIndex(byte[] key) {
    return key[0] == 'R' && !layout.equals("single") ? 1 : 0;
  }

  private ColumnFamilyOptions createOptions(int runCount) {
    return new ColumnFamilyOptions()
        .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(cache).setBlockSize(8 << 10).setFilterPolicy(new BloomFilter(10))
            .setIndexType(IndexType.kTwoLevelIndexSearch).setPartitionFilters(true).setCacheIndexAndFilterBlocks(true).setPinL0FilterAndIndexBlocksInCache(true))
        .setCompactionStyle(CompactionStyle.UNIVERSAL).setLevel0FileNumCompactionTrigger(runCount)
        .setLevel0SlowdownWritesTrigger(runCount + 24).setLevel0StopWritesTrigger(runCount + 40)
        .setTargetFileSizeBase(128L << 20).setArenaBlockSize(512 << 10).setMaxWriteBufferNumber(3)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }
}
