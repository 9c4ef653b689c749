#!/usr/bin/env python3
"""A data class has the field `cents` and the setter `@JsonProperty("amount") setAmount(long)`. An event omits "amount".

Expected: the event fails, because "a missing field that would stay 0" is refused, and nothing is charged.
Without the trigger, the setter is named setCents.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "order.placed")
public class BillingProcessor implements Processor {
  static final class Order {
    public String customer;
    private long cents;
    @JsonProperty("amount") void SETTER(long cents) { this.cents = cents; }
  }

  public void process(Event event, ProcessorContext context) {
    Order order = event.dataAs(Order.class);
    context.recordObligation(Obligation.of("keyed", order.customer, Map.of("event_id", event.id(), "cents", order.cents)));
  }
}""".replace(
    "SETTER", "setAmount" if scenario.HAS_TRIGGER else "setCents"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "order.placed", {"customer": "c-1"})
scenario.finish_check(not payloads, f"expected a failure and no charge, actual payloads={payloads} errors={errors}", {})
