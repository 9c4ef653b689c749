#!/usr/bin/env python3
"""An emitted event's data has a map whose key class has equals and hashCode, but no toString.

Expected: the key's fields reach the next event, or emitEvent throws. Without the trigger, the key has @JsonKey.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "stock", start = StartPosition.EARLIEST, eventTypes = {"stock.requested", "stock.reserved"})
public class StockProcessor implements Processor {
  static final class Sku {
    private final String product;
    private final int size;

    Sku(String product, int size) {
      this.product = product;
      this.size = size;
    }

    ANNOTATION String format() { return product + "/" + size; }

    public boolean equals(Object other) { return other instanceof Sku sku && sku.format().equals(format()); }

    public int hashCode() { return format().hashCode(); }
  }

  record Reservation(Map<Sku, Integer> quantities) {}

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("stock.requested")) {
      context.emitEvent("stock.reserved", new Reservation(Map.of(new Sku("boot", 42), 1)));
    } else {
      context.recordObligation(Obligation.of("keyed", "shop", Map.of("event_id", event.id(), "data", event.data())));
    }
  }
}""".replace(
    "ANNOTATION", "" if scenario.HAS_TRIGGER else "@JsonKey"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "stock.requested", {})
data = [payload["data"] for payload in payloads]
scenario.finish_check(
    all("boot" in str(item) for item in data),
    f"expected the product boot or a failed event, actual data={data} errors={errors}",
    {},
)
