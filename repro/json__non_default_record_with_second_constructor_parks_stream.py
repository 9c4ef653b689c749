#!/usr/bin/env python3
"""A record with @JsonInclude(NON_DEFAULT) and a constructor without parameters is emitted, but cannot be read.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", and a missing primitive is refused
"unless it has @JsonInclude(NON_DEFAULT)".

Expected: the stream charges 500. Without the trigger, the record has only its canonical constructor, and the same JSON.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Invoice(long cents, long discount) { %s }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("emitted")) {
      Invoice invoice = event.dataAs(Invoice.class);
      context.recordObligation(Obligation.of("payments", "customer", invoice.cents() - invoice.discount()));
    } else if (event.type().equals("requested")) {
      context.emitEvent("emitted", new Invoice(500, 0));
    }
  }
}""" % (
    "Invoice() { this(0, 0); }" if HAS_TRIGGER else ""
)

failures = []
provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    if failure := deployment.wait_until_processed("project")["failure"]:
        failures.append(f"parked: {failure['error'][:200]}")
    elif (payloads := support.wait_until(lambda: provider.get_payloads("project"), 30)) != [500]:
        failures.append(f"expected the charge [500], actual {payloads}")
support.report_failures(failures, "the stream charged 500")
