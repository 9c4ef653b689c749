#!/usr/bin/env python3
"""A stream has 200,000 processed events. Its handler is in a new event when a deploy sends SIGKILL to both workers, half
a second apart. The new workers have another stateVersion, so the stream's state is rebuilt.

Expected: the rebuild takes a few seconds, and the new event has its effect within 40 s of the workers' connection.
Without the trigger, the new event is appended after the kill, so no event is in flight.
"""
import time

import processors_support
import scenario

STREAM = "project-1"
EVENT_COUNT = 200_000
BATCH_SIZE = 5_000
LIMIT_S = 40
SOURCE = """
@ProcessorSpec(id = "billing", version = %(version)d, stateVersion = %(version)d, start = StartPosition.EARLIEST,
    eventTypes = {"usage.recorded", "invoice.finalized"})
public class BillingProcessor implements Processor {
  static final StateKey<Long> USAGE_COUNT = StateKey.of("usage_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    long usageCount = context.get(USAGE_COUNT).orElse(0L);
    if (event.type().equals("usage.recorded")) {
      context.set(USAGE_COUNT, usageCount + 1);
      return;
    }
    try {
      Thread.sleep(2000); // stands for a database query
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "usage_count", usageCount)));
  }
}"""


def get_status() -> dict:
    return deployment.request_json(f"/v1/streams/{STREAM}")["processors"][0]


def append_invoice() -> None:
    deployment.append_event(STREAM, "invoice-1", "invoice.finalized")


def find_worker_in_handler(running: list):
    """The old code logs the start of the invoice's handler."""
    return next((worker for worker in running if "handler started" in worker.log_file.read_text()), None)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    old_code = deployment.compile_class(
        (SOURCE % {"version": 1}).replace("try {", 'try { System.out.println("handler started");')
    )
    new_code = deployment.compile_class(SOURCE % {"version": 2})
    workers = [processors_support.start_worker(deployment, old_code) for _ in range(2)]
    processors_support.wait_until_connected(deployment, workers)
    for first_index in range(0, EVENT_COUNT, BATCH_SIZE):
        deployment.append_events(
            STREAM,
            [
                {"id": f"usage-{index}", "type": "usage.recorded"}
                for index in range(first_index, first_index + BATCH_SIZE)
            ],
        )
    scenario.require_precondition(scenario.wait_until(lambda: get_status()["lag"] == 0, 60), "the history is processed")
    if scenario.HAS_TRIGGER:
        append_invoice()
        busy_worker = scenario.wait_until(lambda: find_worker_in_handler(workers), 5)
        scenario.require_precondition(busy_worker, "a worker starts the invoice's handler")
        workers.sort(key=lambda worker: worker is not busy_worker)
    for old_worker in workers:
        old_worker.kill()
        time.sleep(0.5)
    if not scenario.HAS_TRIGGER:
        append_invoice()
    processors_support.wait_until_connected(
        deployment, [processors_support.start_worker(deployment, new_code) for _ in range(2)]
    )
    start_time = time.monotonic()
    has_effect = scenario.wait_until(lambda: deployment.provider.effects, LIMIT_S)
    elapsed_s, cursor = time.monotonic() - start_time, get_status()["cursor"]
is_correct = bool(has_effect) and has_effect[0].payload["usage_count"] == EVENT_COUNT
scenario.finish_check(
    is_correct,
    f"expected the rebuild of {EVENT_COUNT} events and the effect within {LIMIT_S} s, actual: "
    f"cursor={cursor} effects={len(has_effect)} after {elapsed_s:.1f} s",
    {},
)
