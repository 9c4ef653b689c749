package dev.surety.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.StreamRecord;

/**
 * Stores a large payload apart from its obligation's record. One small command can settle thousands
 * of obligations, and reads and rewrites the record of each.
 */
final class SeparatePayloads {
  private static final int MAX_INLINE_BYTES = 4 << 10;

  private SeparatePayloads() {}

  /** Returns what remains to be stored of {@code record}. */
  static StreamRecord storePayload(
      BufferedStore store, StreamKeys keys, long offset, StreamRecord record) {
    ByteString payload = getPayload(record);
    if (payload.size() <= MAX_INLINE_BYTES) {
      return record;
    }
    store.put(keys.createKey(Table.PAYLOADS, offset), BytesValue.of(payload));
    return replacePayload(record, ByteString.EMPTY);
  }

  /** Returns the whole record of which {@code stored} remained. */
  static StreamRecord loadPayload(
      BufferedStore store, StreamKeys keys, long offset, StreamRecord stored) {
    if (!stored.hasObligationRecorded() || !getPayload(stored).isEmpty()) {
      return stored;
    }
    BytesValue payload = store.get(keys.createKey(Table.PAYLOADS, offset), BytesValue.parser());
    return payload == null ? stored : replacePayload(stored, payload.getValue());
  }

  /** Returns the size of the payload that {@code stored} omits, or 0. */
  static int deletePayload(BufferedStore store, StreamKeys keys, long offset, StreamRecord stored) {
    int byteCount =
        getPayload(loadPayload(store, keys, offset, stored)).size() - getPayload(stored).size();
    if (byteCount > 0) {
      store.delete(keys.createKey(Table.PAYLOADS, offset));
    }
    return byteCount;
  }

  private static ByteString getPayload(StreamRecord record) {
    return record.getObligationRecorded().getRequest().getPayloadJson();
  }

  private static StreamRecord replacePayload(StreamRecord record, ByteString payload) {
    StreamRecord.Builder result = record.toBuilder();
    result.getObligationRecordedBuilder().getRequestBuilder().setPayloadJson(payload);
    return result.build();
  }
}
