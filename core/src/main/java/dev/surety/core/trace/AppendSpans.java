package dev.surety.core.trace;

import dev.surety.core.port.PartitionPorts;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.Traceparent;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The spans of one append: one for each new event whose trace is sampled. */
public final class AppendSpans {
  private final SpanSink sink;
  private final PartitionPorts ports;
  private final String stream;
  private final AppendRequest append;
  private final long startNs;
  private final long nextOffset;

  private AppendSpans(
      SpanSink sink, PartitionPorts ports, String stream, AppendRequest append, long nextOffset) {
    this.sink = sink;
    this.ports = ports;
    this.stream = stream;
    this.nextOffset = nextOffset;
    startNs = ports.clock().getMonotonicNs();
    AppendRequest.Builder traced = append.toBuilder().clearEvents();
    append.getEventsList().forEach(event -> traced.addEvents(startTrace(event)));
    this.append = traced.build();
  }

  /** Returns null while tracing is off, for an import, and for sent events. */
  public static @Nullable AppendSpans startSpans(
      PartitionPorts ports, PartitionState state, PartitionRequest request) {
    SpanSink sink = ports.spans();
    if (sink == null || request.getAppend().getImported() || request.getAppend().hasSent()) {
      return null;
    }
    long nextOffset = state.getHead(state.getKeys(request.getStream())).getNextOffset();
    return new AppendSpans(sink, ports, request.getStream(), request.getAppend(), nextOffset);
  }

  /** Returns the append in which the sampled events without a trace context have a new one. */
  public AppendRequest getAppend() {
    return append;
  }

  public void exportSpans(List<Long> offsets) {
    long durationNs = ports.clock().getMonotonicNs() - startNs;
    long minOffset = nextOffset;
    for (int index = 0; index < offsets.size(); index++) {
      long offset = offsets.get(index);
      if (offset < minOffset) {
        continue; // A repeat.
      }
      minOffset = offset + 1;
      Event event = append.getEvents(index);
      Traceparent stored = Traceparent.parseSampled(getTraceparent(event));
      if (stored != null) {
        Traceparent span = SpanIds.deriveAppendSpan(stored, stream, offset);
        long parentId = span.equals(stored) ? 0 : stored.spanId();
        sink.exportSpan(
            new Span(
                Span.Kind.PRODUCER,
                "append",
                span,
                parentId,
                durationNs,
                SpanAttributes.describeEvent(stream, offset, event),
                ""));
      }
    }
  }

  private Event startTrace(Event event) {
    if (ports.random().nextDouble() >= sink.getSampleRatio() || !getTraceparent(event).isEmpty()) {
      return event;
    }
    HexFormat hex = HexFormat.of();
    String traceId =
        hex.toHexDigits(ports.random().nextLong(1, Long.MAX_VALUE))
            + hex.toHexDigits(ports.random().nextLong());
    Traceparent root =
        SpanIds.deriveRootSpan(new Traceparent(traceId, 0, Traceparent.SAMPLED_FLAG));
    return event.toBuilder().putAttributes(Traceparent.NAME, root.formatHeader()).build();
  }

  private static String getTraceparent(Event event) {
    return EncodedAttributes.decodeEvent(event).getAttributesOrDefault(Traceparent.NAME, "");
  }
}
