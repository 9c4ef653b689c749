#!/usr/bin/env python3
"""A processor reads a valid event into an immutable class with a Jackson builder and a `long` property, as Lombok's
@Value @Builder @Jacksonized generates it.

Expected: dataAs returns the invoice, and the provider gets a charge of 4200 cents.
Without the trigger, the property is a boxed Long.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = Invoice.Builder.class)
  public static final class Invoice {
    private final CENTS_TYPE cents;

    private Invoice(CENTS_TYPE cents) { this.cents = cents; }

    public CENTS_TYPE getCents() { return cents; }

    @com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder(withPrefix = "")
    public static final class Builder {
      private CENTS_TYPE cents;

      public Builder cents(CENTS_TYPE cents) { this.cents = cents; return this; }

      public Invoice build() { return new Invoice(cents); }
    }
  }

  public void process(Event event, ProcessorContext context) {
    long cents = event.dataAs(Invoice.class).getCents();
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "cents", cents)));
  }
}""".replace(
    "CENTS_TYPE", "long" if scenario.HAS_TRIGGER else "Long"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", {"cents": 4200})
charges = [payload["cents"] for payload in payloads]
scenario.finish_check(charges == [4200], f"expected charges=[4200], actual charges={charges} errors={errors}", {})
