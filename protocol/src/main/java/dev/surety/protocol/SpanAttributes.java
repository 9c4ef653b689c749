package dev.surety.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * The attributes that the spans of nodes and workers share. They never include data or payloads.
 */
public final class SpanAttributes {
  public static final String STREAM = "surety.stream";
  public static final String PROCESSOR = "surety.processor";

  private SpanAttributes() {}

  /** Returns a map to which the caller can add. */
  public static Map<String, Object> describeEvent(String stream, long offset, Event event) {
    Map<String, Object> attributes = new HashMap<>();
    attributes.put(STREAM, stream);
    attributes.put("surety.offset", offset);
    attributes.put("cloudevents.event_id", event.getId());
    attributes.put("cloudevents.event_type", event.getType());
    return attributes;
  }
}
