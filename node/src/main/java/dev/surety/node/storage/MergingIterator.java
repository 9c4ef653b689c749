package dev.surety.node.storage;

import dev.surety.core.store.BaseStore.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads several column families in key order. Of equal keys, it returns the first family's. */
final class MergingIterator implements AutoCloseable {
  private final List<RocksIterator> iterators = new ArrayList<>();

  /** The current key of each iterator, or null at its end. */
  private final List<byte @Nullable []> keys = new ArrayList<>();

  private byte @Nullable [] returnedKey;

  MergingIterator(
      RocksDB database, List<ColumnFamilyHandle> families, ReadOptions options, byte[] fromKey) {
    for (ColumnFamilyHandle family : families) {
      iterators.add(database.newIterator(family, options));
      iterators.getLast().seek(fromKey);
    }
  }

  /** Returns null at the end. Does not read ahead, which could cross many tombstones. */
  @Nullable Entry readEntry() throws RocksDBException {
    byte[] leastKey = null;
    int leastIndex = 0;
    for (int index = 0; index < iterators.size(); index++) {
      RocksIterator iterator = iterators.get(index);
      if (index == keys.size()) {
        keys.add(readKey(iterator));
      } else if (returnedKey != null && Arrays.equals(keys.get(index), returnedKey)) {
        iterator.next();
        keys.set(index, readKey(iterator));
      }
      byte[] key = keys.get(index);
      if (key != null && (leastKey == null || Arrays.compareUnsigned(key, leastKey) < 0)) {
        leastKey = key;
        leastIndex = index;
      }
    }
    returnedKey = leastKey;
    return leastKey == null ? null : new Entry(leastKey, iterators.get(leastIndex).value());
  }

  @Override
  public void close() {
    iterators.forEach(RocksIterator::close);
  }

  private static byte @Nullable [] readKey(RocksIterator iterator) throws RocksDBException {
    if (iterator.isValid()) {
      return iterator.key();
    }
    iterator.status();
    return null;
  }
}
