package dev.surety.node.storage;

import com.google.protobuf.ByteString;
import dev.surety.protocol.RangeDigest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Computes the digests by which replicas are compared. */
final class RangeDigests {
  /** All nodes must use the same value, because it decides where a range ends. */
  private static final int RANGE_BYTES = 4 << 20;

  private RangeDigests() {}

  /**
   * @param families in the order of their keys
   */
  static RangeDigest computeDigest(
      RocksDB database, List<ColumnFamilyHandle> families, ByteString fromKey)
      throws RocksDBException, NoSuchAlgorithmException {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    RangeDigest.Builder digest = RangeDigest.newBuilder();
    ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    for (ColumnFamilyHandle family : families) {
      try (ReadOptions options = new ReadOptions().setFillCache(false);
          RocksIterator iterator = database.newIterator(family, options)) {
        iterator.seek(fromKey.toByteArray());
        for (; iterator.isValid() && digest.getByteCount() < RANGE_BYTES; iterator.next()) {
          byte[] key = iterator.key();
          byte[] value = iterator.value();
          hash.update(lengths.clear().putInt(key.length).putInt(value.length).array());
          hash.update(key);
          hash.update(value);
          digest.setByteCount(digest.getByteCount() + key.length + value.length);
        }
        iterator.status();
        if (iterator.isValid()) {
          digest.setNextKey(ByteString.copyFrom(iterator.key()));
          break;
        }
      }
    }
    return digest.setSha256(ByteString.copyFrom(hash.digest())).build();
  }
}
