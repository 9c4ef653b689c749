package dev.surety.node.storage;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Waits until a database's files have all of its writes.
 *
 * <p>Before RocksDB 11.12, an atomic flush, also that of a checkpoint, waits for each column family
 * with the memtable id of another. So it can return when only an earlier flush has finished. See
 * journal/bugs/scrub-found-a-divergent-replica.md.
 */
final class MemtableFlush {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private MemtableFlush() {}

  /** Requires that no other thread writes. Each repeated flush reports a background error. */
  static void flushAll(RocksDB database, List<ColumnFamilyHandle> families)
      throws RocksDBException {
    try (var options = new FlushOptions()) {
      database.flush(options, families);
      while (database.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        database.flush(options, families);
      }
    }
  }
}
