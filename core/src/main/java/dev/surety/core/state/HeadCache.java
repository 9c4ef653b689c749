package dev.surety.core.state;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of stream heads, which nearly every command reads and changes. Only the heads
 * in active use are parsed. A parsed head is about ten objects, which the garbage collector would
 * copy and promote, so the others are one array each. A parsed head also has its stream's newest
 * record, which is the one that the next step of an event reads.
 */
final class HeadCache {
  private static final int MAX_PARSED_BYTES = 4 << 20;

  /** Heads that are behind have this much more, because a delivery and a commit will read them. */
  private static final int MAX_BEHIND_BYTES = 6 << 20;

  /** So few that a head is encoded while it is still in the processor's cache. */
  private static final int MAX_IDLE_COUNT = 32;

  private static final int PARSED_OVERHEAD_BYTES = 1024;
  private static final int CHECKPOINT_OVERHEAD_BYTES = 256;

  /** Parsing or encoding a head with this much heap costs about as much as reading a record. */
  private static final int BYTES_PER_COST_UNIT = 8 << 10;

  /** A caller searches the checkpoints of each head that it gets. */
  private static final int SEARCHED_BYTES_PER_CHECKPOINT = 64;

  private static final int MAX_RECORD_BYTES = 2048;

  /** Parsed attributes take many times their encoded size. */
  private static final int MAX_RECORD_ATTRIBUTE_COUNT = 8;

  private static final int MAX_ENCODED_BYTES = 8 << 20;
  private static final int ENCODED_OVERHEAD_BYTES = 96;

  private static final class ParsedHead {
    final StreamKeys keys;
    StreamHead head = StreamHead.getDefaultInstance();
    @Nullable StreamRecord newestRecord;

    /**
     * The last event that was read while the stream was behind. Each of its hosts reads it twice.
     */
    @Nullable StreamRecord pendingRecord;

    long pendingOffset;
    int byteCount;

    /** {@link #head} after the deploys since it was written, for {@link #updateVersion}. */
    @Nullable StreamHead updatedHead;

    long updateVersion;

    /** It fell behind when such heads had no space left, and has had no delivery since. */
    boolean overflowed;

    /** The store and the encoded heads have an older value. */
    boolean dirty;

    /** It is in {@link HeadCache#idleHeads}, and has not been evicted. */
    boolean queued;

    ParsedHead(StreamKeys keys) {
      this.keys = keys;
    }
  }

  private final BufferedStore store;
  private final PartitionMemory memory;
  private final LinkedHashMap<String, ParsedHead> parsedHeads = new LinkedHashMap<>();

  /** The parsed heads that were last seen without pending work or overflowed, oldest first. */
  private final Deque<ParsedHead> idleHeads = new ArrayDeque<>();

  /** In insertion order, so that a hit writes no reference in the old generation. */
  private final LinkedHashMap<String, byte[]> encodedHeads = new LinkedHashMap<>();

  private @Nullable ParsedHead lastUsed;
  private long parsedBytes;
  private long behindBytes;
  private long encodedBytes;
  private long processedBytes;

  HeadCache(BufferedStore store, PartitionMemory memory) {
    this.memory = memory;
    this.store = store;
  }

  StreamKeys getKeys(String stream) {
    ParsedHead parsed = findParsedHead(stream);
    return parsed == null ? new StreamKeys(stream) : parsed.keys;
  }

  long getCost() {
    return processedBytes / BYTES_PER_COST_UNIT;
  }

  /** Returns an empty head for a stream that has no record. */
  StreamHead getHead(StreamKeys keys) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed != null) {
      processedBytes += (long) SEARCHED_BYTES_PER_CHECKPOINT * parsed.head.getCheckpointsCount();
      return parsed.head;
    }
    StreamHead head = loadHead(keys);
    if (head == null) {
      return StreamHead.getDefaultInstance();
    }
    parsed = addParsedHead(keys);
    setParsedHead(parsed, head, null);
    processedBytes += parsed.byteCount;
    return head;
  }

  /**
   * Returns the result of {@code update} for a stream's head, which is computed once for each head
   * and {@code version}.
   */
  StreamHead getUpdatedHead(StreamKeys keys, long version, UnaryOperator<StreamHead> update) {
    StreamHead head = getHead(keys);
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed == null) {
      return update.apply(head);
    }
    if (parsed.updatedHead == null || parsed.updateVersion != version) {
      StreamHead updated = update.apply(head);
      if (parsed.updatedHead == null && updated.getGeneration() != head.getGeneration()) {
        addBytes(parsed, CHECKPOINT_OVERHEAD_BYTES * (1 + updated.getCheckpointsCount()));
      }
      parsed.updatedHead = updated;
      parsed.updateVersion = version;
      evictExcessHeads();
      return updated;
    }
    return parsed.updatedHead;
  }

  /**
   * @param newestRecord the stored record before {@code head}'s next offset, or null
   */
  void putHead(StreamKeys keys, StreamHead head, @Nullable StreamRecord newestRecord) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed == null) {
      parsed = addParsedHead(keys);
    }
    parsed.dirty = true;
    if (head.getBehind() && !parsed.head.getBehind()) {
      // Hosts take turns in this order, so a newer head must not evict an older one.
      parsed.overflowed = behindBytes >= memory.scaleLimit(MAX_BEHIND_BYTES + MAX_PARSED_BYTES / 2);
      parsedHeads.putLast(keys.getStream(), parsed);
    } else {
      parsed.overflowed = false;
    }
    boolean keepsRecord = head.getNextOffset() == parsed.head.getNextOffset();
    setParsedHead(parsed, head, keepsRecord ? parsed.newestRecord : newestRecord);
  }

  /** Returns null unless the stored record at {@code offset} is cached. */
  @Nullable StreamRecord findRecord(StreamKeys keys, long offset) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed == null) {
      return null;
    }
    if (parsed.pendingRecord != null && offset == parsed.pendingOffset) {
      return parsed.pendingRecord;
    }
    return offset == parsed.head.getNextOffset() - 1 ? parsed.newestRecord : null;
  }

  /** Keeps {@code record}, the stored one at {@code offset}, if a commit is about to read it. */
  void offerRecord(StreamKeys keys, long offset, StreamRecord record) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed != null && parsed.head.getBehind() && record.hasEvent() && isSmall(record)) {
      parsed.overflowed = false;
      addBytes(parsed, estimateBytes(record) - estimateBytes(parsed.pendingRecord));
      parsed.pendingRecord = record;
      parsed.pendingOffset = offset;
      evictExcessHeads();
    }
  }

  void evictRecord(StreamKeys keys) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed != null) {
      parsed.newestRecord = null;
      parsed.pendingRecord = null;
    }
  }

  void deleteHead(StreamKeys keys) {
    ParsedHead parsed = findParsedHead(keys.getStream());
    if (parsed != null) {
      parsed.dirty = false;
      evictHead(parsed);
    }
    byte[] encoded = encodedHeads.remove(keys.getStream());
    if (encoded != null) {
      encodedBytes -= estimateBytes(keys.getStream(), encoded);
    }
    store.delete(keys.createKey(Table.STREAMS));
  }

  /** Brings the store up to date, as a flush or a scan of the heads requires. */
  void writeDirtyHeads() {
    parsedHeads.values().forEach(this::writeIfDirty);
  }

  /** Discards every head, dirty or not. */
  void clear() {
    parsedHeads.clear();
    idleHeads.clear();
    encodedHeads.clear();
    lastUsed = null;
    parsedBytes = 0;
    behindBytes = 0;
    encodedBytes = 0;
  }

  /** One step of an event looks up its stream several times in a row. */
  private @Nullable ParsedHead findParsedHead(String stream) {
    if (lastUsed == null || !lastUsed.keys.getStream().equals(stream)) {
      lastUsed = parsedHeads.get(stream);
    }
    return lastUsed;
  }

  private ParsedHead addParsedHead(StreamKeys keys) {
    var parsed = new ParsedHead(keys);
    parsedHeads.put(keys.getStream(), parsed);
    lastUsed = parsed;
    return parsed;
  }

  private @Nullable StreamHead loadHead(StreamKeys keys) {
    byte[] encoded = encodedHeads.get(keys.getStream());
    return encoded == null
        ? store.get(keys.createKey(Table.STREAMS), StreamHead.parser())
        : BufferedStore.decodeValue(encoded, StreamHead.parser());
  }

  private void setParsedHead(ParsedHead parsed, StreamHead head, @Nullable StreamRecord record) {
    long maxBytes = memory.scaleLimit(MAX_PARSED_BYTES);
    addBytes(parsed, -parsed.byteCount);
    parsed.head = head;
    parsed.updatedHead = null;
    parsed.pendingRecord = head.getBehind() ? parsed.pendingRecord : null;
    int byteCount = estimateParsedBytes(head) + estimateBytes(parsed.pendingRecord);
    // In a burst, the heads need the space, and a record would be promoted before its next read.
    if (record != null && parsedBytes < maxBytes / 2 && !isIdle(head) && isSmall(record)) {
      parsed.newestRecord = record;
      byteCount += estimateBytes(record);
    } else {
      parsed.newestRecord = null;
    }
    addBytes(parsed, byteCount);
    if (!parsed.queued && (isIdle(head) || parsed.overflowed)) {
      parsed.queued = true;
      idleHeads.addLast(parsed);
      if (idleHeads.size() > MAX_IDLE_COUNT) {
        evictIfIdle(idleHeads.removeFirst());
      }
    }
    evictExcessHeads();
  }

  private void addBytes(ParsedHead parsed, int byteCount) {
    parsed.byteCount += byteCount;
    parsedBytes += byteCount;
    behindBytes += parsed.head.getBehind() ? byteCount : 0;
  }

  /** One head stays whatever its size, or each of a step's lookups would parse it again. */
  private void evictExcessHeads() {
    while (parsedBytes - Math.min(behindBytes, memory.scaleLimit(MAX_BEHIND_BYTES))
            > memory.scaleLimit(MAX_PARSED_BYTES)
        && parsedHeads.size() > 1) {
      evictHead(parsedHeads.firstEntry().getValue());
    }
  }

  private static int estimateBytes(@Nullable StreamRecord record) {
    return record == null ? 0 : PARSED_OVERHEAD_BYTES + record.getSerializedSize();
  }

  private static int estimateParsedBytes(StreamHead head) {
    int objectBytes = 0;
    for (int index = 0; index < head.getCheckpointsCount(); index++) {
      objectBytes +=
          CHECKPOINT_OVERHEAD_BYTES
              + HeapSizes.ITEM_BYTES * head.getCheckpoints(index).getInlineStateCount();
    }
    return Math.max(PARSED_OVERHEAD_BYTES, objectBytes) + head.getSerializedSize();
  }

  private static boolean isSmall(StreamRecord record) {
    return record.getSerializedSize() <= MAX_RECORD_BYTES
        && record.getEvent().getAttributesCount() <= MAX_RECORD_ATTRIBUTE_COUNT;
  }

  private static boolean isIdle(StreamHead head) {
    return !head.getBehind() && head.getOpenObligationCount() == 0;
  }

  private void evictIfIdle(ParsedHead parsed) {
    if (parsed.queued) {
      parsed.queued = false;
      if (isIdle(parsed.head) || parsed.overflowed) {
        evictHead(parsed);
      }
    }
  }

  private void evictHead(ParsedHead parsed) {
    parsedHeads.remove(parsed.keys.getStream());
    if (parsed == lastUsed) {
      lastUsed = null;
    }
    writeIfDirty(parsed);
    addBytes(parsed, -parsed.byteCount);
    parsed.updatedHead = null;
    parsed.pendingRecord = null;
    parsed.queued = false;
    parsed.head = StreamHead.getDefaultInstance(); // It can still be in idleHeads.
  }

  private void writeIfDirty(ParsedHead parsed) {
    if (parsed.dirty) {
      parsed.dirty = false;
      byte[] encoded = parsed.head.toByteArray();
      processedBytes += parsed.byteCount;
      store.putEncoded(parsed.keys.createKey(Table.STREAMS), encoded);
      setEncodedHead(parsed.keys.getStream(), encoded);
    }
  }

  private void setEncodedHead(String stream, byte[] encoded) {
    byte[] old = encodedHeads.get(stream);
    if (old != null && old.length == encoded.length) {
      ByteBuffer.wrap(old).put(encoded);
      return;
    }
    encodedHeads.put(stream, encoded);
    encodedBytes += old == null ? estimateBytes(stream, encoded) : encoded.length - old.length;
    while (encodedBytes > memory.scaleLimit(MAX_ENCODED_BYTES)) {
      var eldest = encodedHeads.pollFirstEntry();
      encodedBytes -= estimateBytes(eldest.getKey(), eldest.getValue());
    }
  }

  private static int estimateBytes(String stream, byte[] encoded) {
    return ENCODED_OVERHEAD_BYTES + stream.length() + encoded.length;
  }
}
