package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the obligations that an event lists. Benchmarks and fault tests use it. */
@ProcessorSpec(
    id = "relay",
    start = StartPosition.EARLIEST,
    eventTypes = "effect.requested",
    onStateVersionChange = StateChange.REBUILD)
public final class RelayProcessor implements Processor {
  /** Gives a host a state of a chosen size. */
  private static final StateKey<String> PADDING = StateKey.of("padding", String.class);

  record Request(@Nullable List<Effect> effects, @Nullable JsonNode state) {}

  record Effect(
      String provider,
      String target,
      @Nullable JsonNode payload,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs,
      @Nullable String account,
      @Nullable String operation) {}

  record Payload(
      @JsonProperty("event_id") String eventId,
      @JsonProperty("event_count") long eventCount,
      @Nullable JsonNode payload) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    long eventCount = EventCount.increment(context);
    if (!event.hasData()) {
      return;
    }
    Request request = event.dataAs(Request.class);
    if (request.state() != null && request.state().isTextual()) {
      context.set(PADDING, request.state().textValue());
    }
    if (request.effects() != null) {
      recordEffects(request.effects(), event, eventCount, context);
    }
  }

  static void recordEffects(
      List<Effect> effects, Event event, long eventCount, ProcessorContext context) {
    for (Effect effect : effects) {
      var payload = new Payload(event.id(), eventCount, effect.payload());
      Obligation obligation =
          Obligations.create(effect.provider(), effect.target(), payload, effect.ttlMs());
      if (effect.account() != null) {
        obligation = obligation.withAccount(effect.account());
      }
      context.recordObligation(
          effect.operation() == null ? obligation : obligation.withOperation(effect.operation()));
    }
  }
}
