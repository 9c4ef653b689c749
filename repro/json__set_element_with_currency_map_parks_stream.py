#!/usr/bin/env python3
"""A payload has a Set of records, each with a Map<Currency, Long>. Currency is not Comparable.

Expected: the provider gets both prices, as with 0.2.0. Without the trigger, the property is a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "catalog", start = StartPosition.EARLIEST, eventTypes = "catalog.requested")
public class CatalogProcessor implements Processor {
  record Price(String sku, Map<Currency, Long> cents) {}

  record Catalog(String event_id, COLLECTION<Price> prices) {}

  public void process(Event event, ProcessorContext context) {
    var cents = Map.of(Currency.getInstance("USD"), 500L);
    var prices = COLLECTION.of(new Price("a", cents), new Price("b", cents));
    context.recordObligation(Obligation.of("keyed", "catalog", new Catalog(event.id(), prices)));
  }
}""".replace(
    "COLLECTION", "Set" if scenario.HAS_TRIGGER else "List"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "catalog.requested", {})
scenario.finish_check(
    [sorted(price["sku"] for price in payload["prices"]) for payload in payloads] == [["a", "b"]],
    f"expected one effect with two prices, actual payloads={payloads} errors={errors}",
    {},
)
