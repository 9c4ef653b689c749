#!/usr/bin/env python3
"""An emitted event's class has a private field isbn with the accessor isbn(), which is no Jackson property.

Expected: the value reaches the next event, or emitEvent throws. Without the trigger, the field is named sku.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "books", start = StartPosition.EARLIEST, eventTypes = {"book.requested", "book.ordered"})
public class BookProcessor implements Processor {
  public static class Order {
    public int quantity = 2;
    private String NAME;

    public String NAME() { return NAME; }
  }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("book.requested")) {
      var order = new Order();
      order.NAME = "978-0";
      context.emitEvent("book.ordered", order);
    } else {
      String book = String.valueOf(event.dataAs(Order.class).NAME());
      context.recordObligation(Obligation.of("keyed", "shop", Map.of("event_id", event.id(), "book", book)));
    }
  }
}""".replace(
    "NAME", "isbn" if scenario.HAS_TRIGGER else "sku"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "book.requested", {})
books = [payload["book"] for payload in payloads]
scenario.finish_check(
    books in ([], ["978-0"]), f"expected the book 978-0 or a failed event, actual books={books} errors={errors}", {}
)
