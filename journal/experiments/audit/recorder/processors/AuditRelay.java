package dev.surety.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.util.Map;

/** Produces the output that each event lists, and counts its events and its fired timers. */
@ProcessorSpec(id = "audit-relay", start = StartPosition.EARLIEST, eventTypes = "effect.requested", timerNames = "*")
public final class AuditRelay implements Processor {
  private static final StateKey<Long> EVENT_COUNT = StateKey.of("event_count", Long.class);
  private static final StateKey<Long> TIMER_COUNT = StateKey.of("timer_count", Long.class);

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      incrementCount(TIMER_COUNT, context);
      return;
    }
    long eventCount = incrementCount(EVENT_COUNT, context);
    JsonNode data = event.data();
    if (data.has("cancel_key")) {
      context.cancelObligation(data.get("cancel_key").asText());
    }
    for (JsonNode effect : data.get("effects")) {
      context.recordObligation(createObligation(effect, event.id(), eventCount));
    }
    if (data.path("emits").asBoolean()) {
      context.emitEvent("audit.emitted", event.id());
    }
    if (data.has("timer")) {
      changeTimer(data.get("timer"), event, context);
    }
  }

  private static long incrementCount(StateKey<Long> key, ProcessorContext context) {
    long count = context.get(key).orElse(0L) + 1;
    context.set(key, count);
    return count;
  }

  private static Obligation createObligation(JsonNode effect, String eventId, long eventCount) {
    var payload =
        Map.of("event_id", eventId, "event_count", eventCount, "payload", effect.get("payload"));
    Obligation obligation =
        Obligation.of(effect.get("provider").asText(), effect.get("target").asText(), payload);
    if (effect.hasNonNull("ttl_ms")) {
      obligation = obligation.withTtl(Duration.ofMillis(effect.get("ttl_ms").asLong()));
    }
    if (effect.has("supersede_key")) {
      obligation = obligation.withSupersedeKey(effect.get("supersede_key").asText());
    }
    return obligation;
  }

  private static void changeTimer(JsonNode timer, Event event, ProcessorContext context) {
    String name = timer.get("name").asText();
    if (timer.hasNonNull("delay_ms")) {
      context.setTimer(name, event.time().plusMillis(timer.get("delay_ms").asLong()), event.id());
    } else {
      context.cancelTimer(name);
    }
  }
}
