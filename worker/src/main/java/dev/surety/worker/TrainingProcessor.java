package dev.surety.worker;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Uses the SDK and Jackson as typical processors do, so that a training run needs no user code. */
@ProcessorSpec(
    id = "training",
    start = StartPosition.LATEST,
    eventTypes = "order.*",
    timerNames = "reminder")
public final class TrainingProcessor implements Processor {
  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
  private static final StateKey<String> NOTE = StateKey.of("note", String.class);
  private static final StateKey<Summary> SUMMARY = StateKey.of("summary", Summary.class);

  private static final StateKey<Ledger> LEDGER = StateKey.of("ledger", Ledger.class);

  record Ledger(long revision, List<LedgerEntry> entries) {}

  record LedgerEntry(String id, String type, @JsonProperty("size_bytes") long sizeBytes) {}

  enum Status {
    OPEN,
    CLOSED
  }

  record Order(List<Item> items, @Nullable String note, @Nullable Summary summary) {}

  record Item(
      @JsonProperty(required = true) String target,
      JsonNode details,
      long cents,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs) {}

  record Summary(Status status, Instant time, Map<String, Integer> counts, boolean paid) {}

  record Payload(@JsonProperty("event_id") String eventId, long count, JsonNode details) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isPresent()) {
      context.cancelTimer("reminder");
      return;
    }
    Order order = event.dataAs(Order.class);
    long count = context.get(COUNT).orElse(0L) + 1;
    context.set(COUNT, count);
    context.set(
        LEDGER,
        new Ledger(
            context.get(LEDGER).orElseThrow().revision() + count,
            List.of(new LedgerEntry(event.id(), event.type(), 1))));
    count = context.get(LEDGER).orElseThrow().revision();
    for (Item item : order.items()) {
      Obligation obligation =
          Obligation.of("payments", item.target(), new Payload(event.id(), count, item.details()));
      context.recordObligation(
          item.ttlMs() == null ? obligation : obligation.withTtl(Duration.ofMillis(item.ttlMs())));
    }
    if (order.note() != null) {
      context.set(NOTE, order.note());
    }
    if (order.summary() != null) {
      context.set(SUMMARY, order.summary());
      context.emitEvent("order.summarized", event.data());
      context.setTimer("reminder", event.time().plusSeconds(60), Map.of("count", count));
    }
  }
}
