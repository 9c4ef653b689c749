#!/usr/bin/env python3
"""A processor reads {"cents": 4200, "isRefund": true} into a nested class with the fields `long cents` and
`boolean isRefund`. The first is package-private. The second is private, with the getter isRefund().

Expected: dataAs returns both values, or fails the event. It must not return 0 and false.
Without the trigger, both fields are public.
"""
import processors_support
import scenario

FIELDS = (
    "long cents; private boolean isRefund; public boolean isRefund() { return isRefund; }"
    if scenario.HAS_TRIGGER
    else "public long cents; public boolean isRefund;"
)
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  static final class Invoice { FIELDS }

  public void process(Event event, ProcessorContext context) {
    Invoice invoice = event.dataAs(Invoice.class);
    context.recordObligation(Obligation.of("keyed", "customer",
        Map.of("event_id", event.id(), "cents", invoice.cents, "isRefund", invoice.isRefund)));
  }
}""".replace(
    "FIELDS", FIELDS
)
DATA = {"cents": 4200, "isRefund": True}

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", DATA)
actual = [{name: payload[name] for name in DATA} for payload in payloads]
scenario.finish_check(
    actual in ([], [DATA]),
    f"expected an effect with {DATA} or a failed event, actual effects={actual} errors={errors}",
    {},
)
