package dev.surety.node.storage;

import dev.surety.core.state.Table;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;

/**
 * The column families of one database, and which of them holds each table.
 *
 * @param lookups has heads, ids and other tables that are read by key, and the records of 0.1.0
 * @param indexes has the tables with a lower-case tag, which are scanned often
 */
record ColumnFamilies(
    ColumnFamilyHandle lookups, ColumnFamilyHandle records, ColumnFamilyHandle indexes) {
  private static final byte RECORD_TAG = Table.RECORDS.createKey().getBytes()[0];

  static byte getTag(byte[] key) {
    return key.length == 0 ? 0 : key[0];
  }

  static boolean isRecord(byte[] key) {
    return getTag(key) == RECORD_TAG;
  }

  /** A key in an earlier family hides the same key in a later one. */
  List<ColumnFamilyHandle> listAll() {
    return List.of(records, lookups, indexes);
  }

  /** Returns the family to which a key with {@code tag} is written. */
  ColumnFamilyHandle getFamily(byte tag) {
    if (tag == RECORD_TAG) {
      return records;
    }
    return tag >= 'a' ? indexes : lookups;
  }

  /** Returns every family that can hold {@code key}, in the order of {@link #listAll}. */
  List<ColumnFamilyHandle> listFamilies(byte[] key) {
    return isRecord(key) ? List.of(records, lookups) : List.of(getFamily(getTag(key)));
  }
}
