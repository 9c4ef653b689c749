#!/usr/bin/env python3
"""A payload has a set of two records, each with an Iterator of line items.

Expected: the provider gets the items, as with 0.2.0, or the event fails. Without the trigger, the set is a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public record Order(Iterator<String> items) {}

  public void process(Event event, ProcessorContext context) {
    var orders = @COLLECTION@.of(new Order(List.of("a").iterator()), new Order(List.of("b").iterator()));
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "orders", orders)));
  }
}""".replace(
    "@COLLECTION@", "Set" if scenario.HAS_TRIGGER else "List"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", None)
has_items = all(order["items"] for payload in payloads for order in payload["orders"])
scenario.finish_check(has_items, f"expected an item in each order, actual {payloads}; errors={errors}", {})
