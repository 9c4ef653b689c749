package dev.surety.examples;

import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;

/** The number of events that a processor has seen in a stream. */
final class EventCount {
  static final StateKey<Long> KEY = StateKey.of("event_count", Long.class);

  private EventCount() {}

  /** Counts the current event and returns the new count, which is 1 for the first event. */
  static long increment(ProcessorContext context) {
    long eventCount = context.get(KEY).orElse(0L) + 1;
    context.set(KEY, eventCount);
    return eventCount;
  }
}
