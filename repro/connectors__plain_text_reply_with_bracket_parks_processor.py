#!/usr/bin/env python3
"""A provider answers 200 with the text/plain body "[OK] sent", and a processor reads result() as the manual shows.

Expected: the processor handles the outcome, with no result. Without the trigger, the body is "OK sent".
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

SOURCE = """
@ProcessorSpec(id = "notifier", start = StartPosition.EARLIEST, eventTypes = {"start", Outcome.EVENT_TYPE})
public class Notifier implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().orElse(null) instanceof Outcome.Fulfilled fulfilled) {
      context.emitEvent("done", Map.of("id", fulfilled.result().path("id").asText()));
    } else {
      context.recordObligation(Obligation.of("hooks", "target", Map.of()));
    }
  }
}
"""
BODY = b"[OK] sent" if mocks.HAS_TRIGGER else b"OK sent"

provider = support.ScriptedProvider()
provider.create_response = lambda _: support.encode_response(200, BODY).replace(b"application/json", b"text/plain")
with support.create_deployment() as deployment:
    deployment.start_nodes({"hooks": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "event-1", "start", {})
    support.require_precondition(
        support.wait_until(lambda: any(deployment.read_data("project", name) for name in ("done", support.PARKED)), 90),
        "the processor handles the outcome or parks within 90 s",
    )
    parked = deployment.read_data("project", support.PARKED)
mocks.finish_check(0, len(parked), f"parked={str(parked)[:400]}")
