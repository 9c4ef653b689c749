#!/usr/bin/env python3
"""A deploy by the manual: a new worker connects, and then the old one gets SIGTERM. The old worker is in a handler that
takes 12 s, with the default event timeout of 30 s.

Expected: old workers "finish their current events and exit", so the handler starts once and the stream is not paused.
Without the trigger, the handler takes 4 s.
"""
import time

import processors_support
import scenario

HANDLER_S = 12 if scenario.HAS_TRIGGER else 4
SOURCE = """
@ProcessorSpec(id = "reports", start = StartPosition.EARLIEST, eventTypes = "report.requested")
public class ReportProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    System.out.println("handler started");
    try {
      Thread.sleep(1000 * event.data().asLong()); // stands for a slow query
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    context.recordObligation(Obligation.of("keyed", "mail", Map.of("event_id", event.id())));
  }
}"""


def count_starts(workers: list) -> int:
    return sum(worker.log_file.read_text().count("handler started") for worker in workers)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = deployment.compile_class(SOURCE)
    both_workers = [processors_support.start_worker(deployment, processors) for _ in range(2)]
    processors_support.wait_until_connected(deployment, both_workers)
    deployment.append_event("project-1", "report-1", "report.requested", HANDLER_S)
    scenario.require_precondition(scenario.wait_until(lambda: count_starts(both_workers), 10), "the handler starts")
    old_worker = next(worker for worker in both_workers if count_starts([worker]))
    start_time = time.monotonic()
    old_worker.terminate()
    old_worker.wait(60)
    exit_s = time.monotonic() - start_time
    scenario.require_precondition(
        scenario.wait_until(lambda: deployment.provider.effects, 60), "the event has its effect"
    )
    effect_s, start_count = time.monotonic() - start_time, count_starts(both_workers)
scenario.finish_check(
    start_count == 1,
    f"expected 1 start of the handler and the effect after {HANDLER_S} s, actual starts={start_count} "
    f"effect_s={effect_s:.1f} old_worker_exit_s={exit_s:.1f}",
    {},
)
