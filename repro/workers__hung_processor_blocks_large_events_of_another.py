#!/usr/bin/env python3
"""One node, and one worker with a heap of 512 MiB and two processors. The handler of "archive" blocks on a service that
is down, for 400 streams with one event of 800 kB each. Then 20 other streams get one event of 10 kB for "billing".

Expected: "Other streams and processors continue": the 20 effects arrive within 15 s.
Without the trigger, the events of "billing" have 1 kB.
"""
import time

import processors_support
import scenario

ARCHIVE_SOURCE = """
@ProcessorSpec(id = "archive", start = StartPosition.EARLIEST, eventTypes = "document.uploaded")
public class ArchiveProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    System.out.println("archive is blocked");
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}"""
BILLING_SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "order.placed")
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("keyed", "card", Map.of("event_id", event.id())));
  }
}"""
STREAMS = [f"project-{index}" for index in range(20)]

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    for index in range(0, 400, 5):
        streams = [f"documents-{index + offset}" for offset in range(5)]
        processors_support.append_to_streams(
            deployment, streams, {"id": "1", "type": "document.uploaded", "data": "x" * 800_000}
        )
    processors = ",".join(map(deployment.compile_class, [ARCHIVE_SOURCE, BILLING_SOURCE]))
    worker = processors_support.start_worker(deployment, processors, java_options="-Xmx512m")
    processors_support.wait_until_connected(deployment, [worker])
    scenario.wait_until(lambda: worker.log_file.read_text().count("archive is blocked") >= 300, 8)
    blocked_count = worker.log_file.read_text().count("archive is blocked")
    event = {"id": "order-1", "type": "order.placed", "data": "x" * (10_000 if scenario.HAS_TRIGGER else 1_000)}
    processors_support.append_to_streams(deployment, STREAMS, event)
    start_time = time.monotonic()
    scenario.wait_until(lambda: len(deployment.provider.effects) == len(STREAMS), 15)
    effect_count, elapsed_s = len(deployment.provider.effects), time.monotonic() - start_time
    exit_status = worker.poll()
scenario.finish_check(
    effect_count == len(STREAMS),
    f"expected {len(STREAMS)} effects within 15 s, actual {effect_count} after {elapsed_s:.1f} s; "
    f"blocked_handlers={blocked_count} worker_exit={exit_status}",
    {},
)
