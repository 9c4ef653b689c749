#!/usr/bin/env python3
"""A payload of 480 kB is an invoice with 8,000 lines. Each line has a HashSet of two taxes, and back references to its owner.

Expected: the event has its effect within the event timeout of 10 s. Without the trigger, the taxes are in a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public static class Invoice {
    public String event_id;
    @JsonManagedReference public List<Line> lines = new ArrayList<>();
  }

  public static class Line {
    public int index;
    @JsonBackReference public Invoice invoice;
    @JsonManagedReference public Collection<Tax> taxes = new @COLLECTION@<>();
  }

  public static class Tax {
    public String code;
    @JsonBackReference public Line line;
  }

  public void process(Event event, ProcessorContext context) {
    var invoice = new Invoice();
    invoice.event_id = event.id();
    for (int index = 0; index < 8000; index++) {
      var line = new Line();
      line.index = index;
      line.invoice = invoice;
      for (String code : List.of("vat", "city")) {
        var tax = new Tax();
        tax.code = code;
        tax.line = line;
        line.taxes.add(tax);
      }
      invoice.lines.add(line);
    }
    context.recordObligation(Obligation.of("keyed", "customer", invoice));
  }
}""".replace(
    "Collection<Tax>", "Set<Tax>" if scenario.HAS_TRIGGER else "List<Tax>"
).replace(
    "@COLLECTION@", "HashSet" if scenario.HAS_TRIGGER else "ArrayList"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    worker = processors_support.start_worker(deployment, deployment.compile_class(SOURCE), "--event-timeout", "10s")
    processors_support.wait_until_connected(deployment, [worker])
    deployment.append_event("project-1", "event-1", "invoice.finalized")
    scenario.wait_until(lambda: deployment.provider.effects or processors_support.list_failures(deployment), 60)
    errors = [failure["error"].splitlines()[0] for failure in processors_support.list_failures(deployment)]
    effect_count = len(deployment.provider.effects)
scenario.finish_check(effect_count == 1, f"expected 1 effect, actual {effect_count}; errors={errors}", {})
