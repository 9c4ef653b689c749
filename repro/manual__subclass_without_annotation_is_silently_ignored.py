#!/usr/bin/env python3
"""A jar has an abstract base class that implements Processor, and two public subclasses: ChargeProcessor with
@ProcessorSpec, and RefundProcessor, whose annotation was forgotten. The subclasses override only the base class's own hook.

Expected: the worker stops with a message, as the manual says of "a public processor without the annotation".
Without the trigger, RefundProcessor repeats `implements Processor`.
"""
import manual_support
import scenario

BASE_SOURCE = """
public abstract class PaymentProcessor implements Processor {
  protected abstract long computeCents(Event event);

  public final void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "cents", computeCents(event))));
  }
}"""
CHARGE_SOURCE = """
@ProcessorSpec(id = "charge", start = StartPosition.LATEST, eventTypes = "invoice.finalized")
public class ChargeProcessor extends PaymentProcessor {
  protected long computeCents(Event event) { return event.data().get("cents").asLong(); }
}"""
REFUND_SOURCE = """
public class RefundProcessor extends PaymentProcessor INTERFACES {
  protected long computeCents(Event event) { return -event.data().get("cents").asLong(); }
}""".replace(
    "INTERFACES", "" if scenario.HAS_TRIGGER else "implements Processor"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    jar_file = manual_support.create_jar(
        manual_support.compile_sources(deployment, BASE_SOURCE, CHARGE_SOURCE, REFUND_SOURCE)
    )
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    worker = deployment.start_worker(jar_file)
    manual_support.wait_until_started(worker)
    exit_status = scenario.wait_until(worker.poll, 15)
    is_reported = "RefundProcessor" in worker.log_file.read_text(errors="replace")
scenario.finish_check(
    bool(exit_status) and is_reported,
    "expected the worker to exit and name RefundProcessor, "
    f"actual exit_status={exit_status} named_in_log={is_reported}",
    {},
)
