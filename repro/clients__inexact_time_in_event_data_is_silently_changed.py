#!/usr/bin/env python3
"""A processor reads event data into a record and passes it to a provider. Each of five events has one value that its type cannot hold.

Expected: each event fails, and the provider gets no request (docs/guides/writing-processors.md, JSON).
Without the trigger, the values are valid, and the provider gets each of them.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "plan.ordered")
public class BillingProcessor implements Processor {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Plan(Duration term, java.sql.Timestamp due, TimeZone zone, UUID coupon) {}

  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("billing", "customer", event.dataAs(Plan.class)));
  }
}"""
CASES = [
    ("term", 1e19, 60),
    ("term", sys.float_info.max, 3600),
    ("due", "2027-13-02T00:00:00Z", "2027-02-13T00:00:00Z"),
    ("zone", "America/New York", "America/New_York"),
    ("coupon", "", "00000000-0000-0000-0000-000000000001"),
]
provider = support.ScriptedProvider()
failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"billing": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for index, (field, inexact_value, valid_value) in enumerate(CASES):
        deployment.append_event(
            f"s{index}", "order", "plan.ordered", {field: inexact_value if HAS_TRIGGER else valid_value}
        )
    for index, (field, inexact_value, _) in enumerate(CASES):
        has_failed = bool(deployment.wait_until_processed(f"s{index}")["failure"])
        payloads = has_failed or support.wait_until(lambda: provider.get_payloads(f"s{index}"), 10)
        if has_failed != HAS_TRIGGER:
            failures.append(
                f"{field}={inexact_value!r} reached the provider as {payloads}"
                if HAS_TRIGGER
                else f"a valid {field} failed"
            )
support.report_failures(failures, "only the inexact values fail their events")
