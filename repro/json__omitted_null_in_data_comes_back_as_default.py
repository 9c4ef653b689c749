#!/usr/bin/env python3
"""A null field of an emitted event comes back as the field's initial value, and the provider gets another amount.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of `emitEvent`.

1. The class Invoice has @JsonInclude(NON_NULL), and a late fee of 2500 by default.
2. The processor waives the fee by setting it to null, emits the invoice, and charges what the emitted event holds.

Expected: a charge of 500, or `emitEvent` throws, as `context.set` does for the same value.
Without the trigger, the class has no @JsonInclude.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  %s
  public static class Invoice {
    public long cents;
    public Long lateFeeCents = 2500L;
  }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("requested")) {
      var invoice = new Invoice();
      invoice.cents = 500;
      invoice.lateFeeCents = null;
      context.emitEvent("invoiced", invoice);
    } else {
      Invoice invoice = event.dataAs(Invoice.class);
      long totalCents = invoice.cents + Objects.requireNonNullElse(invoice.lateFeeCents, 0L);
      context.recordObligation(Obligation.of("payments", "customer", totalCents));
    }
  }
}""" % (
    "@JsonInclude(JsonInclude.Include.NON_NULL)" if HAS_TRIGGER else ""
)

provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    support.require_precondition(
        support.wait_until(lambda: provider.effects or deployment.read_data("project", support.PARKED), 60),
        "the provider gets a charge, or the stream parks, within 60 s",
    )
charges = provider.get_payloads("project")
support.report_failures(
    [f"expected a charge of 500 or none, actual {charges}"] * (charges not in ([], [500])), f"charges: {charges}"
)
