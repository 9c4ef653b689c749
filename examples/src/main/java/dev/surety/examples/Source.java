package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.surety.sdk.Event;
import dev.surety.sdk.ProcessorContext;
import org.jspecify.annotations.Nullable;

/**
 * The payload fields by which a fault test matches an effect with its event. A vendor connector
 * refuses them, so only an event with {@code "include_source": true} gets them.
 */
record Source(
    @JsonProperty("event_id") String eventId, @JsonProperty("event_count") long eventCount) {
  /** Counts {@code event}, and returns null unless it asks for these fields. */
  static @Nullable Source countEvent(Event event, ProcessorContext context) {
    long eventCount = EventCount.increment(context);
    return event.data().path("include_source").asBoolean()
        ? new Source(event.id(), eventCount)
        : null;
  }
}
