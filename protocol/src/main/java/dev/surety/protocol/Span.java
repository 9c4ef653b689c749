package dev.surety.protocol;

import java.util.Map;

/**
 * A span that has just ended.
 *
 * @param parentId 0 for the root of a trace
 * @param attributes each value is a String or a Long
 * @param error empty unless the operation has failed
 */
public record Span(
    Kind kind,
    String name,
    Traceparent context,
    long parentId,
    long durationNs,
    Map<String, Object> attributes,
    String error) {

  /** The span kinds of OpenTelemetry. */
  public enum Kind {
    INTERNAL,
    CLIENT,
    PRODUCER,
    CONSUMER
  }
}
