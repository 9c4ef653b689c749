#!/usr/bin/env python3
"""A Long of 0 in a record that inherits @JsonInclude(NON_DEFAULT) is accepted by `emitEvent`, and silently read as null.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of events and timers.

An invoice of 500 cents has a limit of 0. The processor charges min(cents, limit), and 500 without a limit.
Stream "emitted" passes the invoice through `emitEvent`, and stream "timer" through `setTimer`.

Expected: each stream charges 0, or parks because the write throws. Without the trigger, the interface has NON_NULL.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonInclude(JsonInclude.Include.%s)
  interface Document {}

  record Invoice(long cents, Long limit) implements Document {}

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("emitted")) {
      chargeInvoice(event.dataAs(Invoice.class), context);
    } else if (event.timer().isPresent()) {
      chargeInvoice(event.timer().get().dataAs(Invoice.class), context);
    } else if (event.type().equals("requested") && event.stream().equals("emitted")) {
      context.emitEvent("emitted", new Invoice(500, 0L));
    } else if (event.type().equals("requested")) {
      context.setTimer("charge", event.time(), new Invoice(500, 0L));
    }
  }

  void chargeInvoice(Invoice invoice, ProcessorContext context) {
    long cents = invoice.limit() == null ? invoice.cents() : Math.min(invoice.cents(), invoice.limit());
    context.recordObligation(Obligation.of("payments", "customer", cents));
  }
}""" % (
    "NON_DEFAULT" if HAS_TRIGGER else "NON_NULL"
)

failures = []
provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in ("emitted", "timer"):
        deployment.append_event(stream, "1", "requested")
    for stream in ("emitted", "timer"):
        if failure := deployment.wait_until_processed(stream)["failure"]:
            if "would be changed" not in failure["error"]:
                failures.append(f"{stream}: parked: {failure['error'][:200]}")
        elif (payloads := support.wait_until(lambda: provider.get_payloads(stream), 30)) != [0]:
            failures.append(f"{stream}: expected the charge [0], actual {payloads}")
support.report_failures(failures, "no stream charged more than its limit")
