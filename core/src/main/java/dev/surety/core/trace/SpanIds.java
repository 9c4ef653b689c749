package dev.surety.core.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.record.TraceContexts;
import dev.surety.protocol.Limits;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.Traceparent;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Derives the id of a record's own span, so that any later leader can name it as a parent although
 * it is stored nowhere.
 */
final class SpanIds {
  private SpanIds() {}

  /** Returns the span that has produced {@code record}, or null if its trace is not sampled. */
  static @Nullable Traceparent findProducer(String stream, long offset, StreamRecord record) {
    Traceparent stored =
        Traceparent.parseSampled(TraceContexts.getContext(record).getTraceparent());
    if (stored == null) {
      return null;
    }
    return switch (record.getBodyCase()) {
      // An emitted or sent event has the context of its producer's span.
      case EVENT ->
          record.getEvent().getSource().startsWith(Limits.RESERVED_PREFIX)
              ? stored
              : deriveAppendSpan(stored, stream, offset);
      case OBLIGATION_SETTLED ->
          deriveRecordSpan(stored, stream, record.getObligationSettled().getObligationOffset());
      case OBLIGATION_NOTE ->
          deriveRecordSpan(stored, stream, record.getObligationNote().getObligationOffset());
      case TIMER_FIRED -> deriveTimerSpan(stored, record.getTimerFired().getEventId());
      default -> deriveRecordSpan(stored, stream, offset);
    };
  }

  static Traceparent deriveRecordSpan(Traceparent stored, String stream, long offset) {
    return stored.deriveSpan(StreamHash.hashStream(stream.getBytes(UTF_8)), offset);
  }

  static Traceparent deriveTimerSpan(Traceparent stored, String eventId) {
    return stored.deriveSpan(stored.spanId(), eventId.hashCode());
  }

  /** Returns {@code stored} itself if a leader has started its trace. */
  static Traceparent deriveAppendSpan(Traceparent stored, String stream, long offset) {
    return stored.equals(deriveRootSpan(stored))
        ? stored
        : deriveRecordSpan(stored, stream, offset);
  }

  /** Returns the span with which a leader starts the trace of {@code context}. */
  static Traceparent deriveRootSpan(Traceparent context) {
    return context.deriveSpan(HexFormat.fromHexDigitsToLong(context.traceId(), 16, 32), 0);
  }
}
