package dev.surety.node.storage;

import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.UndoLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Writes change sets to one database, each as one batch. Belongs to the store's thread. */
final class ChangeWriter {
  private static final int MAX_RESERVED_BATCH_BYTES = 16 << 20;
  private static final int MAX_DIRECT_BYTES = 16 << 10;

  private final RocksDB database;
  private final ColumnFamilies families;
  private final WriteOptions options;

  /** RocksDB reads a direct buffer in place, whereas it allocates a copy of each array. */
  private final ByteBuffer directKey = ByteBuffer.allocateDirect(MAX_DIRECT_BYTES);

  private final ByteBuffer directValue = directKey.duplicate();
  private boolean changesUndoLog;

  ChangeWriter(RocksDB database, ColumnFamilies families, WriteOptions options) {
    this.database = database;
    this.families = families;
    this.options = options;
  }

  /** Returns whether {@code changes} has a key of the undo log. */
  boolean writeChanges(ChangeSet changes) throws RocksDBException {
    changesUndoLog = false;
    int reservedBytes = (int) Math.min(changes.getByteCount(), MAX_RESERVED_BATCH_BYTES);
    try (var batch = new WriteBatch(reservedBytes)) {
      changes.visitSlices(
          (bytes, keyIndex, keyLength, valueLength) ->
              addChange(batch, bytes, keyIndex, keyLength, valueLength));
      database.write(options, batch);
    }
    return changesUndoLog;
  }

  private void addChange(
      WriteBatch batch, byte[] bytes, int keyIndex, int keyLength, int valueLength)
      throws RocksDBException {
    byte tag = bytes[keyIndex];
    changesUndoLog |= UndoLog.isChunkTag(tag);
    int valueIndex = keyIndex + keyLength;
    int byteCount = keyLength + valueLength;
    if (valueLength < 0) {
      byte[] key = Arrays.copyOfRange(bytes, keyIndex, valueIndex);
      for (ColumnFamilyHandle family : families.listFamilies(key)) {
        batch.delete(family, key);
      }
    } else if (byteCount <= MAX_DIRECT_BYTES) {
      directKey.clear().put(0, bytes, keyIndex, byteCount).limit(keyLength);
      directValue.limit(byteCount).position(keyLength);
      batch.put(families.getFamily(tag), directKey, directValue);
    } else {
      batch.put(
          families.getFamily(tag),
          Arrays.copyOfRange(bytes, keyIndex, valueIndex),
          Arrays.copyOfRange(bytes, valueIndex, valueIndex + valueLength));
    }
  }
}
