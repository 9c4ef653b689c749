package dev.surety.core.state;

import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a partition's streams. A stream has every record from its first offset up to
 * its next offset. Each read below the first offset throws {@link TrimmedException}, so no caller
 * can mistake a trimmed record for one that never existed. A caller that can do without the record
 * asks {@link #isTrimmed} first.
 */
public final class StreamLog {
  /** A range scan seeks in every file, so shorter ranges are read key by key. */
  private static final int MIN_SCAN_RECORD_COUNT = 32;

  private final BufferedStore store;
  private final HeadCache heads;
  private final IntSupplier featureVersion;

  StreamLog(BufferedStore store, HeadCache heads, IntSupplier featureVersion) {
    this.store = store;
    this.heads = heads;
    this.featureVersion = featureVersion;
  }

  /** Returns the lowest offset that is not trimmed. */
  public long getFirstOffset(StreamKeys keys) {
    return heads.getHead(keys).getFirstOffset();
  }

  public boolean isTrimmed(StreamKeys keys, long offset) {
    return offset >= 0 && offset < getFirstOffset(keys);
  }

  /** Throws {@link TrimmedException} if the record at {@code offset} is trimmed. */
  public void requireRetained(StreamKeys keys, long offset) {
    if (isTrimmed(keys, offset)) {
      throw new TrimmedException(offset, getFirstOffset(keys));
    }
  }

  /** Returns null if the stream has never had a record at {@code offset}. */
  public @Nullable StreamRecord findRecord(StreamKeys keys, long offset) {
    StreamRecord stored = findStoredRecord(keys, offset);
    return stored == null
        ? null
        : EncodedAttributes.decodeRecord(SeparatePayloads.loadPayload(store, keys, offset, stored));
  }

  /** Like {@link #findRecord}, but a large payload is not read and attributes may be encoded. */
  public @Nullable StreamRecord findStoredRecord(StreamKeys keys, long offset) {
    StreamRecord record = heads.findRecord(keys, offset);
    if (record == null) {
      record = store.get(keys.createKey(Table.RECORDS, offset), StreamRecord.parser());
      if (record == null) {
        requireRetained(keys, offset);
      } else {
        heads.offerRecord(keys, offset, record);
      }
    }
    return record;
  }

  public StreamRecord getStoredRecord(StreamKeys keys, long offset) {
    return PartitionState.requireStored(findStoredRecord(keys, offset), "record at offset", offset);
  }

  public StreamRecord getRecord(StreamKeys keys, long offset) {
    return PartitionState.requireStored(findRecord(keys, offset), "record at offset", offset);
  }

  /**
   * Returns the records from {@code offset} up to {@code endOffset}, which must not exceed the next
   * offset, or up to the one with which they reach {@code maxBytes}. Their attributes may be
   * encoded.
   */
  public List<StreamRecord> getRecords(
      StreamKeys keys, long offset, long endOffset, long maxBytes) {
    int count = Math.toIntExact(endOffset - offset);
    List<StreamRecord> records = new ArrayList<>();
    var attributes = new PageAttributeEncoder(featureVersion.getAsInt());
    long byteCount = 0;
    for (StreamRecord stored :
        scanStoredRecords(keys, offset, count, maxBytes, attributes::encodeExcess)) {
      records.add(SeparatePayloads.loadPayload(store, keys, offset + records.size(), stored));
      byteCount += records.getLast().getSerializedSize();
      if (byteCount >= maxBytes) {
        break;
      }
    }
    while (records.size() < count && byteCount < maxBytes) {
      long nextOffset = offset + records.size();
      StreamRecord stored = attributes.encodeExcess(getStoredRecord(keys, nextOffset));
      StreamRecord record = SeparatePayloads.loadPayload(store, keys, nextOffset, stored);
      records.add(record);
      byteCount += record.getSerializedSize();
    }
    return records;
  }

  /**
   * Returns those of the {@code count} records from {@code offset} on that one range scan finds:
   * none of a short range, and none that is only buffered. Large payloads are not read.
   */
  public List<StreamRecord> scanStoredRecords(
      StreamKeys keys, long offset, int count, long maxBytes, UnaryOperator<StreamRecord> convert) {
    if (count < MIN_SCAN_RECORD_COUNT) {
      return List.of();
    }
    // From the first offset on, the base store has the stream's records without a gap.
    requireRetained(keys, offset);
    Key from = keys.createKey(Table.RECORDS, offset);
    Key to = keys.createKey(Table.RECORDS, offset + count);
    return store.scanWritten(from, to, count, maxBytes, StreamRecord.parser(), convert);
  }
}
