#!/usr/bin/env python3
"""A null Long, Integer or Boolean in a record with @JsonInclude(NON_DEFAULT) is read as 0 or false.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", and "A missing reference is null".

An invoice of 500 cents has no limit (null). The processor charges min(cents, limit), and 500 without a limit.
- Stream "emitted" passes the invoice through `emitEvent`.
- Stream "stored" passes it through its state.

Expected: each stream charges 500. Without the trigger, the record has NON_NULL, which writes the same JSON.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonInclude(JsonInclude.Include.%s)
  record Invoice(long cents, Long limit) {}

  static final StateKey<Invoice> INVOICE = StateKey.of("invoice", Invoice.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("emitted")) {
      chargeInvoice(event.dataAs(Invoice.class), context);
    } else if (event.stream().equals("emitted")) {
      context.emitEvent("emitted", new Invoice(500, null));
    } else {
      context.set(INVOICE, new Invoice(500, null));
      chargeInvoice(context.get(INVOICE).orElseThrow(), context);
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
    for stream in ("emitted", "stored"):
        deployment.append_event(stream, "1", "requested")
    for stream in ("emitted", "stored"):
        if failure := deployment.wait_until_processed(stream)["failure"]:
            failures.append(f"{stream}: parked: {failure['error'][:200]}")
        elif (payloads := support.wait_until(lambda: provider.get_payloads(stream), 30)) != [500]:
            failures.append(f"{stream}: expected the charge [500], actual {payloads}")
support.report_failures(failures, "each stream charged 500")
