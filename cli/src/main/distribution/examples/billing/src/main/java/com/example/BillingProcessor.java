package com.example;

import dev.surety.sdk.*;
import java.time.Duration;

/** Charges each finalized invoice, and keeps the total of each stream. */
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public final class BillingProcessor implements Processor {
  static final StateKey<Long> TOTAL_CENTS = StateKey.of("total_cents", Long.class);

  record Invoice(String customerId, long cents) {}

  record Charge(long cents) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Invoice invoice = event.dataAs(Invoice.class);
    context.set(TOTAL_CENTS, context.get(TOTAL_CENTS).orElse(0L) + invoice.cents());
    context.recordObligation(
        Obligation.of("payments", invoice.customerId(), new Charge(invoice.cents()))
            .withTtl(Duration.ofHours(1)));
  }
}
