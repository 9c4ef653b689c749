package dev.surety.core.state;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.StreamHead;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of stream heads, which nearly every command reads and changes. Only the heads
 * in active use are parsed. A parsed head is about ten objects, which the garbage collector would
 * copy and promote, so the others are one array each.
 */
final class HeadCache {
  private static final int MAX_PARSED_BYTES = 4 << 20;

  /** So few that a head is encoded while it is still in the processor's cache. */
  private static final int MAX_IDLE_COUNT = 32;

  private static final int PARSED_OVERHEAD_BYTES = 1024;
  private static final int MAX_ENCODED_BYTES = 8 << 20;
  private static final int ENCODED_OVERHEAD_BYTES = 96;

  private static final class ParsedHead {
    final StreamKeys keys;
    StreamHead head = StreamHead.getDefaultInstance();

    /** The store and the encoded heads have an older value. */
    boolean dirty;

    boolean queued;

    ParsedHead(StreamKeys keys) {
      this.keys = keys;
    }
  }

  private final BufferedStore store;
  private final PartitionMemory memory;
  private final LinkedHashMap<String, ParsedHead> parsedHeads = new LinkedHashMap<>();

  /** The parsed heads that were last seen without pending work, oldest first. */
  private final Deque<String> idleStreams = new ArrayDeque<>();

  /** In insertion order, so that a hit writes no reference in the old generation. */
  private final LinkedHashMap<String, byte[]> encodedHeads = new LinkedHashMap<>();

  private long parsedBytes;
  private long encodedBytes;

  HeadCache(BufferedStore store, PartitionMemory memory) {
    this.memory = memory;
    this.store = store;
  }

  /** Returns an empty head for a stream that has no record. */
  StreamHead getHead(StreamKeys keys) {
    ParsedHead parsed = parsedHeads.get(keys.getStream());
    if (parsed != null) {
      return parsed.head;
    }
    StreamHead head = loadHead(keys);
    if (head == null) {
      return StreamHead.getDefaultInstance();
    }
    setParsedHead(keys, head, /* dirty= */ false);
    return head;
  }

  void putHead(StreamKeys keys, StreamHead head) {
    setParsedHead(keys, head, /* dirty= */ true);
  }

  /** Brings the store up to date, as a flush or a scan of the heads requires. */
  void writeDirtyHeads() {
    parsedHeads.values().forEach(this::writeIfDirty);
  }

  /** Discards every head, dirty or not. */
  void clear() {
    parsedHeads.clear();
    idleStreams.clear();
    encodedHeads.clear();
    parsedBytes = 0;
    encodedBytes = 0;
  }

  private @Nullable StreamHead loadHead(StreamKeys keys) {
    byte[] encoded = encodedHeads.get(keys.getStream());
    return encoded == null
        ? store.get(keys.createKey(Table.STREAMS), StreamHead.parser())
        : BufferedStore.decodeValue(encoded, StreamHead.parser());
  }

  private void setParsedHead(StreamKeys keys, StreamHead head, boolean dirty) {
    ParsedHead parsed =
        parsedHeads.computeIfAbsent(keys.getStream(), unused -> new ParsedHead(keys));
    parsedBytes += head.getSerializedSize() - parsed.head.getSerializedSize();
    parsed.head = head;
    parsed.dirty = dirty;
    if (!parsed.queued && isIdle(head)) {
      parsed.queued = true;
      idleStreams.addLast(keys.getStream());
      if (idleStreams.size() > MAX_IDLE_COUNT) {
        evictIfIdle(parsedHeads.get(idleStreams.removeFirst()));
      }
    }
    while (parsedBytes + (long) parsedHeads.size() * PARSED_OVERHEAD_BYTES
        > memory.scaleLimit(MAX_PARSED_BYTES)) {
      evictHead(parsedHeads.firstEntry().getValue());
    }
  }

  private static boolean isIdle(StreamHead head) {
    return !head.getBehind() && head.getOpenObligationCount() == 0;
  }

  private void evictIfIdle(@Nullable ParsedHead parsed) {
    if (parsed != null) {
      parsed.queued = false;
      if (isIdle(parsed.head)) {
        evictHead(parsed);
      }
    }
  }

  private void evictHead(ParsedHead parsed) {
    parsedHeads.remove(parsed.keys.getStream());
    parsedBytes -= parsed.head.getSerializedSize();
    writeIfDirty(parsed);
  }

  private void writeIfDirty(ParsedHead parsed) {
    if (parsed.dirty) {
      parsed.dirty = false;
      byte[] encoded = parsed.head.toByteArray();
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
