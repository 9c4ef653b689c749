package dev.surety.protocol;

/** Takes the spans of a process. Thread-safe. */
public interface SpanSink {
  /** Never blocks. Drops {@code span} if the collector is behind. */
  void exportSpan(Span span);

  /** Returns the share, from 0 to 1, of the events without a trace context that start a trace. */
  double getSampleRatio();
}
