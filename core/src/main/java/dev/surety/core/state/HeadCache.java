package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamHead;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The heads of recently used streams, which nearly every command reads. Bounded by heap size. */
final class HeadCache {
  private static final int MAX_BYTES = 8 << 20;
  private static final int OBJECT_OVERHEAD_BYTES = 128;

  private final LinkedHashMap<String, StreamHead> heads = new LinkedHashMap<>(1024, 0.75f, true);
  private long byteCount;

  @Nullable StreamHead getHead(String stream) {
    return heads.get(stream);
  }

  void putHead(String stream, StreamHead head) {
    StreamHead old = heads.put(stream, head);
    byteCount += estimateBytes(stream, head) - (old == null ? 0 : estimateBytes(stream, old));
    while (byteCount > MAX_BYTES) {
      var eldest = heads.pollFirstEntry();
      byteCount -= estimateBytes(eldest.getKey(), eldest.getValue());
    }
  }

  private static long estimateBytes(String stream, StreamHead head) {
    long bytes = OBJECT_OVERHEAD_BYTES + (long) stream.length();
    for (int index = 0; index < head.getCheckpointsCount(); index++) {
      Checkpoint checkpoint = head.getCheckpoints(index);
      bytes +=
          OBJECT_OVERHEAD_BYTES * (1L + checkpoint.getInlineStateCount())
              + Math.min(checkpoint.getStateBytes(), StateChanges.MAX_INLINE_BYTES)
              + (checkpoint.hasFailure() ? checkpoint.getFailure().getSerializedSize() : 0);
    }
    return bytes;
  }
}
