package dev.surety.node.storage;

import com.google.protobuf.ByteString;
import dev.surety.core.store.BaseStore.Entry;
import dev.surety.protocol.RangeDigest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Computes the digests by which replicas are compared. */
final class RangeDigests {
  /** All nodes must use the same value, because it decides where a range ends. */
  private static final int RANGE_BYTES = 4 << 20;

  private RangeDigests() {}

  /** The digest does not depend on which of the {@code families} holds a key. */
  static RangeDigest computeDigest(
      RocksDB database, List<ColumnFamilyHandle> families, ByteString fromKey)
      throws RocksDBException, NoSuchAlgorithmException {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    RangeDigest.Builder digest = RangeDigest.newBuilder();
    ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    try (ReadOptions options = new ReadOptions().setFillCache(false);
        var iterator = new MergingIterator(database, families, options, fromKey.toByteArray())) {
      for (Entry entry = iterator.readEntry(); entry != null; entry = iterator.readEntry()) {
        byte[] key = entry.key();
        byte[] value = entry.value();
        if (digest.getByteCount() >= RANGE_BYTES) {
          digest.setNextKey(ByteString.copyFrom(key));
          break;
        }
        hash.update(lengths.clear().putInt(key.length).putInt(value.length).array());
        hash.update(key);
        hash.update(value);
        digest.setByteCount(digest.getByteCount() + key.length + value.length);
      }
    }
    return digest.setSha256(ByteString.copyFrom(hash.digest())).build();
  }
}
