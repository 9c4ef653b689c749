#!/usr/bin/env python3
"""An event fills the worker's heap with small objects, so the JVM collects garbage for seconds before it throws.
The node closes the silent connection meanwhile.

Expected: once the worker has logged two failures of the event, /v1/failures lists it.
Without the trigger, the event throws at once.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"invoice.finalized", "report.requested"})
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("report.requested")) {
      var rows = new java.util.LinkedList<String>();
      while (%s) {
        rows.add("row-" + rows.size());
      }
      throw new IllegalStateException();
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""


def count_logged_failures() -> int:
    return worker.log_file.read_text(errors="replace").count('failed on stream "report"')


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = deployment.compile_class(SOURCE % ("rows.size() >= 0" if scenario.HAS_TRIGGER else "rows.size() < 1"))
    worker = processors_support.start_worker(deployment, processors)
    processors_support.wait_until_connected(deployment, [worker])
    deployment.append_event("report", "report-1", "report.requested")
    scenario.require_precondition(
        scenario.wait_until(lambda: count_logged_failures() >= 2, 140), "the worker logs two failures within 140 s"
    )
    failures = scenario.wait_until(lambda: processors_support.list_failures(deployment), 3)
scenario.finish_check(bool(failures), f"expected a recorded failure after two logged ones, actual {len(failures)}", {})
