#!/usr/bin/env python3
"""A payload has a set of entities. Each has a private list that is no JSON property, and that throws when it is read,
as an ORM's lazy collection does outside its session.

Expected: "A payload has exactly its Jackson properties", so the event has its effect. Without the trigger, the set is a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public static class Product {
    public final String sku;
    private final List<String> reviews = new AbstractList<>() {
      public String get(int index) {
        throw new IllegalStateException("the session is closed");
      }

      public int size() {
        throw new IllegalStateException("the session is closed");
      }
    };

    Product(String sku) {
      this.sku = sku;
    }
  }

  public void process(Event event, ProcessorContext context) {
    var products = @COLLECTION@.of(new Product("a"), new Product("b"));
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "products", products)));
  }
}""".replace(
    "@COLLECTION@", "Set" if scenario.HAS_TRIGGER else "List"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", None)
scenario.finish_check(len(payloads) == 1, f"expected 1 effect, actual {len(payloads)}; errors={errors}", {})
