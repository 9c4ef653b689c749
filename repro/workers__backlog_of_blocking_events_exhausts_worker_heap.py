#!/usr/bin/env python3
"""One node and one worker with default settings. 2,000 streams get one event of 100 kB each while no worker runs, as in a
deploy. The handler parses the event, blocks on another service that answers 25 s after the worker's start, and then uses
the data.

Expected: 2,000 effects, no failure, and the worker keeps running.
Without the trigger, the processor declares maxConcurrency = 480, which is what the byte credit of 0.2.0 allowed.
"""
import time

import processors_support
import scenario

STREAMS = [f"project-{index}" for index in range(2000)]
DATA = {"lines": [{"sku": f"sku-{index:06}", "quantity": 2, "cents": 1250} for index in range(2150)]}
SOURCE = """
@ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized" %s)
public class InvoiceProcessor implements Processor {
  static final long RECOVERY_TIME_MS = System.currentTimeMillis() + 25_000;

  public void process(Event event, ProcessorContext context) {
    var lines = event.data().get("lines");
    try {
      Thread.sleep(Math.max(0, RECOVERY_TIME_MS - System.currentTimeMillis()));
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    context.recordObligation(Obligation.of("keyed", "mail", Map.of("event_id", event.id(), "line_count", lines.size())));
  }
}""" % (
    "" if scenario.HAS_TRIGGER else ", maxConcurrency = 480"
)


def is_finished() -> bool:
    errors.update(
        (item["stream"], item["error"].splitlines()[0]) for item in processors_support.list_failures(deployment)
    )
    time.sleep(0.3)
    return len(deployment.provider.effects) == len(STREAMS) or bool(errors) or worker.poll() is not None


scenario.prepare_check(280)
errors: dict[str, str] = {}
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    for index in range(0, len(STREAMS), 40):
        event = {"id": "invoice-1", "type": "invoice.finalized", "data": DATA}
        processors_support.append_to_streams(deployment, STREAMS[index : index + 40], event)
    worker = processors_support.start_worker(deployment, deployment.compile_class(SOURCE))
    start_time = time.monotonic()
    scenario.wait_until(is_finished, 90)
    elapsed_s, effect_count, exit_status = (
        time.monotonic() - start_time,
        len(deployment.provider.effects),
        worker.poll(),
    )
    last_line = processors_support.get_last_line(worker)
scenario.finish_check(
    effect_count == len(STREAMS) and not errors,
    f"expected {len(STREAMS)} effects and no failure, actual effects={effect_count} after {elapsed_s:.0f} s, "
    f"failed_streams={len(errors)} errors={set(errors.values())} worker_exit={exit_status} last_log_line={last_line!r}",
    {},
)
