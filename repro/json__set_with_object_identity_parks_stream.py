#!/usr/bin/env python3
"""An order with @JsonIdentityInfo has a Set of lines, and each line refers to its order.

Expected: the provider gets the order, as with 0.2.0. Without the trigger, the lines are a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "orders", start = StartPosition.EARLIEST, eventTypes = "order.requested")
public class OrderProcessor implements Processor {
  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "event_id")
  public static class Order {
    public String event_id;
    public LINES;
  }

  public static class Line {
    public String sku = "a";
    public Order order;
  }

  public void process(Event event, ProcessorContext context) {
    var order = new Order();
    order.event_id = event.id();
    var line = new Line();
    line.order = order;
    order.lines.add(line);
    context.recordObligation(Obligation.of("keyed", "orders", order));
  }
}""".replace(
    "LINES", "Set<Line> lines = new HashSet<>()" if scenario.HAS_TRIGGER else "List<Line> lines = new ArrayList<>()"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "order.requested", {})
scenario.finish_check(
    payloads == [{"event_id": "event-1", "lines": [{"sku": "a", "order": "event-1"}]}],
    f"expected one effect with one line, actual payloads={payloads} errors={[error[:200] for error in errors]}",
    {},
)
