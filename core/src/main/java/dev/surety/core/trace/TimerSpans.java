package dev.surety.core.trace;

import dev.surety.core.port.PartitionPorts;
import dev.surety.protocol.FireTimer;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.Traceparent;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The span of a timer, from its due time to the record of its firing. */
public final class TimerSpans {
  private TimerSpans() {}

  public static void exportSpan(
      PartitionPorts ports, String stream, FireTimer fired, PendingTimer timer) {
    SpanSink sink = ports.spans();
    Traceparent parent =
        sink == null ? null : Traceparent.parseSampled(timer.getTrace().getTraceparent());
    if (sink == null || parent == null) {
      return;
    }
    sink.exportSpan(
        new Span(
            Span.Kind.INTERNAL,
            "timer " + fired.getProcessorId(),
            SpanIds.deriveTimerSpan(parent, timer.getEventId()),
            parent.spanId(),
            TimeUnit.MILLISECONDS.toNanos(
                ports.clock().getTimeRange().latestMs() - timer.getDueAtMs()),
            Map.of(
                SpanAttributes.STREAM,
                stream,
                SpanAttributes.PROCESSOR,
                fired.getProcessorId(),
                "surety.timer",
                fired.getName()),
            ""));
  }
}
