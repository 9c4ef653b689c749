#!/usr/bin/env python3
"""One worker runs two processors. "thumbnail" has a bug that ends the JVM, as a crash in a native library would, and it
gets two events a second. "billing" is correct and blocks for 500 ms. It gets one event in each of 12 other streams.
A supervisor restarts the worker after 1 s, as deploy/surety-worker.service does.

Expected: "Other streams and processors continue": every billing event has its effect within 60 s.
Without the trigger, the bug throws an exception instead.
"""
import time

import processors_support
import scenario

BILLING_STREAMS = [f"customer-{index}" for index in range(12)]
BILLING_SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    try {
      Thread.sleep(500); // stands for a database query
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""
THUMBNAIL_SOURCE = """
@ProcessorSpec(id = "thumbnail", version = %d, start = StartPosition.EARLIEST, eventTypes = "image.uploaded")
public class ThumbnailProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
    %s
  }
}"""
BUG = "Runtime.getRuntime().halt(134);" if scenario.HAS_TRIGGER else "throw new IllegalStateException();"


def list_parked(processor_id: str) -> list[str]:
    return [
        failure["stream"]
        for failure in processors_support.list_failures(deployment)
        if failure["processor"] == processor_id and failure["parked"]
    ]


def count_effects() -> int:
    return len(deployment.provider.effects)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    billing = deployment.compile_class(BILLING_SOURCE)
    faulty_processors = f"{billing},{deployment.compile_class(THUMBNAIL_SOURCE % (1, BUG))}"
    worker = processors_support.start_worker(deployment, faulty_processors)
    processors_support.wait_until_connected(deployment, [worker])
    processors_support.append_to_streams(deployment, BILLING_STREAMS, {"id": "invoice-1", "type": "invoice.finalized"})
    deadline, image_count, exit_count, restart_time = time.monotonic() + 60, 0, 0, None
    while time.monotonic() < deadline and count_effects() < len(BILLING_STREAMS) and not list_parked("billing"):
        deployment.append_event(f"gallery-{image_count}", "image-1", "image.uploaded")
        image_count += 1
        if restart_time is None and worker.poll() is not None:
            exit_count, restart_time = exit_count + 1, time.monotonic() + 1
        elif restart_time is not None and time.monotonic() >= restart_time:
            worker, restart_time = processors_support.start_worker(deployment, faulty_processors), None
        time.sleep(0.5)
    effect_count, parked_count = count_effects(), len(list_parked("thumbnail"))
scenario.finish_check(
    effect_count == len(BILLING_STREAMS),
    f"expected {len(BILLING_STREAMS)} billing effects within 60 s, actual {effect_count}; "
    f"worker_exits={exit_count} parked_thumbnails={parked_count}",
    {},
)
