package dev.surety.core.record;

import dev.surety.protocol.Commit;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TraceContext;
import dev.surety.protocol.Traceparent;

/**
 * Finds the trace context of a record, and derives that of its consequences.
 *
 * <p>Without an exporter, or if a context is not sampled, consequences and their requests carry it
 * unchanged. Timers that set each other stay in one trace. Rebuilds and imports have no spans.
 */
public final class TraceContexts {
  private TraceContexts() {}

  /** Returns an empty context if {@code record} has none. */
  public static TraceContext getContext(StreamRecord record) {
    if (record.hasEvent()) {
      Event event = EncodedAttributes.decodeEvent(record.getEvent());
      return createContext(
          event.getAttributesOrDefault(Traceparent.NAME, ""),
          event.getAttributesOrDefault(Traceparent.STATE_NAME, ""));
    }
    return record.hasObligationRecorded()
        ? getContext(record.getObligationRecorded())
        : record.getTrace();
  }

  public static TraceContext getContext(ObligationRecorded recorded) {
    return createContext(recorded.getTraceparent(), recorded.getTracestate());
  }

  /** Makes the span in which {@code commit} processed the event at {@code offset} the parent. */
  public static TraceContext deriveOutputContext(TraceContext source, Commit commit, long offset) {
    Traceparent parent =
        commit.getSpanSeed() == 0 ? null : Traceparent.parseSampled(source.getTraceparent());
    return parent == null
        ? source
        : source.toBuilder()
            .setTraceparent(parent.deriveSpan(commit.getSpanSeed(), offset).formatHeader())
            .build();
  }

  /** Adds nothing if {@code context} is empty. */
  public static Event.Builder addAttributes(Event.Builder event, TraceContext context) {
    if (!context.getTraceparent().isEmpty()) {
      event.putAttributes(Traceparent.NAME, context.getTraceparent());
      if (!context.getTracestate().isEmpty()) {
        event.putAttributes(Traceparent.STATE_NAME, context.getTracestate());
      }
    }
    return event;
  }

  private static TraceContext createContext(String traceparent, String tracestate) {
    return traceparent.isEmpty() && tracestate.isEmpty()
        ? TraceContext.getDefaultInstance()
        : TraceContext.newBuilder().setTraceparent(traceparent).setTracestate(tracestate).build();
  }
}
