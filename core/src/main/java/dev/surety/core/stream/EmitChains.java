package dev.surety.core.stream;

import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.EmitCount;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Limits;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends a loop of emitted events. For each root, an event that was not emitted, it counts the events
 * that are emitted for the root's emitted descendants. A limit on the depth would not end a loop
 * that doubles.
 *
 * <p>Sent events count too. Their root is in another stream, so they carry a negative id in place
 * of its offset, and each stream of a loop has its own count.
 */
public final class EmitChains {
  /** Each event of the largest output can emit ten more. */
  static final int MAX_EVENT_COUNT = 10 * Limits.MAX_OUTPUT_COUNT;

  private final StreamWriter stream;

  /** By root offset, including the outputs that were added. */
  private final Map<Long, EmitCount.Builder> counts = new HashMap<>();

  public EmitChains(StreamWriter stream) {
    this.stream = stream;
  }

  /** Returns why {@code outputs} cannot be committed, or null. It stores nothing. */
  public @Nullable String addOutputs(List<EventOutput> outputs) {
    for (EventOutput output : outputs) {
      int eventCount = countEvents(output);
      if (eventCount == 0) {
        continue;
      }
      StreamRecord source = stream.state.log.getRecord(stream.keys, output.getSourceOffset());
      if (!source.hasEmitRootOffset()) {
        continue;
      }
      long rootOffset = source.getEmitRootOffset();
      EmitCount.Builder count = counts.computeIfAbsent(rootOffset, this::loadCount);
      count.setCount(count.getCount() + eventCount);
      if (stream.state.isApplying(Rule.RETENTION)) {
        long lastOffset =
            output.getEmittedEventsCount() > 0 ? stream.getNextOffset() : output.getSourceOffset();
        count.setLastOffset(Math.max(count.getLastOffset(), lastOffset));
      }
      if (count.getCount() > MAX_EVENT_COUNT) {
        String descendants =
            rootOffset < 0
                ? "descendants of one sent event in this stream"
                : "emitted descendants of the event at offset " + rootOffset;
        return "emitted events: the limit is %d for the %s. If this is no loop, retry the event, which restarts the count"
            .formatted(MAX_EVENT_COUNT, descendants);
      }
    }
    return null;
  }

  public void storeCounts() {
    counts.forEach((rootOffset, count) -> stream.store.put(createKey(rootOffset), count.build()));
  }

  /** Deletes a count with the last event that it includes, so that a trimmed root ends no limit. */
  public void deleteCount(long offset, StreamRecord trimmed) {
    if (trimmed.hasEmitRootOffset()) {
      Key key = createKey(trimmed.getEmitRootOffset());
      EmitCount count = stream.store.get(key, EmitCount.parser());
      if (count != null && offset >= count.getLastOffset()) {
        stream.store.delete(key);
      }
    }
  }

  /** Restarts the count that limits the output of the event at {@code offset}. */
  public void resetCount(long offset) {
    StreamRecord event = stream.state.log.findRecord(stream.keys, offset);
    if (event != null
        && event.hasEmitRootOffset()
        && loadCount(event.getEmitRootOffset()).getCount() > 0) {
      stream.store.delete(createKey(event.getEmitRootOffset()));
    }
  }

  public static void setRoot(
      StreamWriter stream, StreamRecord.Builder emitted, long sourceOffset, StreamRecord source) {
    if (stream.state.isApplying(Rule.EMIT_ROOTS)) {
      emitted.setEmitRootOffset(
          source.hasEmitRootOffset() ? source.getEmitRootOffset() : sourceOffset);
    }
  }

  /** Returns the id under which other streams count the descendants of {@code source}. */
  public static long getChainId(StreamWriter stream, long sourceOffset, StreamRecord source) {
    long rootOffset = source.hasEmitRootOffset() ? source.getEmitRootOffset() : sourceOffset;
    if (rootOffset < 0) {
      return rootOffset;
    }
    byte[] rootKey = stream.keys.createKey(Table.EMIT_COUNTS, rootOffset).getBytes();
    return ByteBuffer.wrap(DerivedIds.createDigest().digest(rootKey)).getLong() | Long.MIN_VALUE;
  }

  private static int countEvents(EventOutput output) {
    int count = output.getEmittedEventsCount();
    for (int index = 0; index < output.getObligationsCount(); index++) {
      count += SentEvents.isProvider(output.getObligations(index).getProvider()) ? 1 : 0;
    }
    return count;
  }

  private EmitCount.Builder loadCount(long rootOffset) {
    EmitCount stored = stream.store.get(createKey(rootOffset), EmitCount.parser());
    return stored == null ? EmitCount.newBuilder() : stored.toBuilder();
  }

  private Key createKey(long rootOffset) {
    return stream.keys.createKey(Table.EMIT_COUNTS, rootOffset);
  }
}
