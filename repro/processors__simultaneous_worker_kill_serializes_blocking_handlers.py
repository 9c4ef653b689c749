#!/usr/bin/env python3
"""A deploy sends SIGKILL to all four workers at once, while 800 streams are in a handler that blocks for 1 s.
Then four new workers start.

Expected: the p99 of the time until a stream has its effect is under 5 s. The check counts only from the moment at which
the new workers are connected. It makes up to three deploys, and fails if one of them takes more than 8 s.
Without the trigger, one worker runs all streams before each deploy, so one connection is lost instead of four.
"""
import time

import processors_support
import scenario

WORKER_COUNT = 4
STREAMS = [f"project-{index}" for index in range(800)]
LIMIT_S = 8  # the promised 5 s, and a margin for a busy machine
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    try {
      Thread.sleep(1000); // stands for a database query
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""


def start_workers(worker_count: int) -> list:
    started = [processors_support.start_worker(deployment, processors) for _ in range(worker_count)]
    processors_support.wait_until_connected(deployment, started)
    return started


def kill_workers(running: list) -> None:
    for worker in running:
        worker.kill()
    for worker in running:
        worker.wait()


def append_invoices(event_id: str) -> None:
    processors_support.append_to_streams(deployment, STREAMS, {"id": event_id, "type": "invoice.finalized"})


def measure_p99(event_id: str, start_time: float) -> float:
    effect_times = deployment.provider.effect_times
    scenario.wait_until(lambda: all((stream, event_id) in effect_times for stream in STREAMS), 50)
    return scenario.compute_p99(
        effect_times.get((stream, event_id), time.monotonic()) - start_time for stream in STREAMS
    )


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = deployment.compile_class(SOURCE)
    workers = start_workers(WORKER_COUNT)
    append_invoices("warm-up")
    measure_p99("warm-up", time.monotonic())
    p99s_s = []
    while len(p99s_s) < 3 and max(p99s_s, default=0) <= LIMIT_S:
        if not scenario.HAS_TRIGGER:
            kill_workers(workers[1:])
            time.sleep(1)
        invoice_id = f"invoice-{len(p99s_s)}"
        append_invoices(invoice_id)
        time.sleep(0.2)
        kill_workers(workers)
        workers = start_workers(WORKER_COUNT)
        p99s_s.append(measure_p99(invoice_id, time.monotonic()))
scenario.finish_check(
    max(p99s_s) <= LIMIT_S,
    f"resume_p99_s: expected at most {LIMIT_S}, actual {[round(p99_s, 1) for p99_s in p99s_s]}",
    {},
)
