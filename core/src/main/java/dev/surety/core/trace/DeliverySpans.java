package dev.surety.core.trace;

import dev.surety.core.port.Clock;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.Traceparent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The spans of one delivery: one for each sampled event that does more than rebuild state. */
public final class DeliverySpans {
  private record TracedEvent(
      int index, Traceparent span, long parentId, Map<String, Object> attributes) {}

  private final SpanSink sink;
  private final Clock clock;
  private final String processorId;
  private final long seed;
  private final long startNs;
  private final List<TracedEvent> events = new ArrayList<>();

  private DeliverySpans(SpanSink sink, PartitionPorts ports, String processorId) {
    this.sink = sink;
    this.processorId = processorId;
    clock = ports.clock();
    seed = ports.random().nextLong(1, Long.MAX_VALUE);
    startNs = clock.getMonotonicNs();
  }

  /**
   * Makes each span the traceparent of its event in {@code delivery}. Returns null if there is
   * none.
   */
  public static @Nullable DeliverySpans startSpans(
      PartitionPorts ports,
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      Delivery.Builder delivery) {
    SpanSink sink = ports.spans();
    if (sink == null) {
      return null;
    }
    var spans = new DeliverySpans(sink, ports, checkpoint.getProcessorId());
    for (int index = 0; index < delivery.getEventsCount(); index++) {
      DeliveredEvent event = delivery.getEvents(index);
      if (!event.getImported()
          && (event.getRerun() || event.getOffset() >= checkpoint.getRebuildUntilOffset())) {
        spans.addEvent(
            keys.getStream(), state.log.getStoredRecord(keys, event.getOffset()), delivery, index);
      }
    }
    return spans.events.isEmpty() ? null : spans;
  }

  /** Returns the value for {@code Commit.span_seed}. */
  public long getSeed() {
    return seed;
  }

  /** Ends the spans of the processed events, and of the one that has failed. */
  public void exportSpans(DeliveryResult result) {
    long durationNs = clock.getMonotonicNs() - startNs;
    for (TracedEvent event : events) {
      String error = event.index == result.getProcessedCount() ? result.getError() : "";
      if (event.index < result.getProcessedCount() || !error.isEmpty()) {
        sink.exportSpan(
            new Span(
                Span.Kind.CONSUMER,
                "process " + processorId,
                event.span,
                event.parentId,
                durationNs,
                event.attributes,
                error));
      }
    }
  }

  private void addEvent(String stream, StreamRecord record, Delivery.Builder delivery, int index) {
    DeliveredEvent delivered = delivery.getEvents(index);
    Traceparent parent = SpanIds.findProducer(stream, delivered.getOffset(), record);
    if (parent == null) {
      return;
    }
    Traceparent span = parent.deriveSpan(seed, delivered.getOffset());
    Event event = EncodedAttributes.decodeEvent(delivered.getEvent());
    delivery.setEvents(
        index,
        delivered.toBuilder()
            .setEvent(event.toBuilder().putAttributes(Traceparent.NAME, span.formatHeader())));
    Map<String, Object> attributes =
        SpanAttributes.describeEvent(stream, delivered.getOffset(), event);
    attributes.put(SpanAttributes.PROCESSOR, processorId);
    events.add(new TracedEvent(index, span, parent.spanId(), attributes));
  }
}
