#!/usr/bin/env python3
"""Data that 0.2.0 emits parks its stream, if a getter's @JsonIgnoreProperties drops a nested property and its field has a prefix.

docs/writing-processors.md#json: data "keeps the format that its annotations choose".

Expected: the event is emitted, as on 0.2.0. Without the trigger, the field is named `customer` instead of `_customer`.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "requested")
public class BillingProcessor implements Processor {
  record Customer(String id, String email) {}

  static class Invoice {
    private Customer FIELD;
    @JsonIgnoreProperties("email") public Customer getCustomer() { return FIELD; }
    public void setCustomer(Customer value) { FIELD = value; }
  }

  public void process(Event event, ProcessorContext context) {
    var invoice = new Invoice();
    invoice.setCustomer(new Customer("1", "a@example.invalid"));
    context.emitEvent("emitted", invoice);
  }
}""".replace(
    "FIELD", "_customer" if HAS_TRIGGER else "customer"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    failure = deployment.wait_until_processed("project")["failure"]
support.report_failures([f"parked: {failure['error'].splitlines()[0][:220]}"] if failure else [], "the data is emitted")
