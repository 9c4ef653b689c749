package com.example;

import dev.surety.sdk.*;

/** Counts the outcomes of each stream by kind, and the profiles that BillingProcessor emits. */
@ProcessorSpec(id = "audit", start = StartPosition.LATEST, eventTypes = {Outcome.EVENT_TYPE, "audit.profile"})
public final class AuditProcessor implements Processor {
  private static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);

  record Receipt(String key) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      BillingProcessor.checkEqual(Profile.createSample(), event.dataAs(Profile.class));
    }
    StateKey<Integer> key = COUNT.forId(event.outcome().map(AuditProcessor::getKind).orElse("profile"));
    context.set(key, context.get(key).orElse(0) + 1);
  }

  private static String getKind(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Fulfilled fulfilled -> {
        BillingProcessor.checkEqual(outcome.obligation().idempotencyKey(), fulfilled.resultAs(Receipt.class).key());
        yield "fulfilled";
      }
      case Outcome.Expired(SettledObligation obligation, Outcome.ExpiryCause cause) -> cause.name();
      case Outcome.Failed failed -> failed.reason().name();
      case Outcome.Unknown unknown -> "unknown";
    };
  }
}
