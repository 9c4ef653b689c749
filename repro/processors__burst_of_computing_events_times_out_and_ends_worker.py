#!/usr/bin/env python3
"""A worker has one core and --event-timeout 5s. Its handler computes for 500 ms of CPU time, like one that renders a
PDF. 120 streams get one event each at the same time, which is 60 s of work.

Expected: no event fails, because each needs a tenth of the timeout, and the worker keeps running.
Without the trigger, the same events are appended two at a time.
"""
import os
import time

import processors_support
import scenario

STREAMS = [f"project-{index}" for index in range(120)]
CPU_MS = 500
SOURCE = """
@ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class InvoiceProcessor implements Processor {
  static volatile long digest;
  static final long ITERATIONS_PER_MS = measureSpeed();

  static void compute(long iterationCount) {
    long value = digest;
    for (long index = 0; index < iterationCount; index++) {
      value = value * 6364136223846793005L + (value >>> 31) + 1;
    }
    digest = value;
  }

  static long measureSpeed() {
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    compute(50_000_000);
    long startNs = threads.getCurrentThreadCpuTime();
    compute(100_000_000);
    return 100_000_000L * 1_000_000 / (threads.getCurrentThreadCpuTime() - startNs);
  }

  public void process(Event event, ProcessorContext context) {
    compute(event.data().asLong() * ITERATIONS_PER_MS);
    context.recordObligation(Obligation.of("keyed", "mail", Map.of("event_id", event.id())));
  }
}"""


def is_finished(expected_count: int) -> bool:
    failed_streams.update(
        (failure["stream"], failure["error"].splitlines()[0])
        for failure in processors_support.list_failures(deployment)
    )
    time.sleep(0.2)
    return len(deployment.provider.effects) >= expected_count or worker.poll() is not None


scenario.prepare_check()
failed_streams: dict[str, str] = {}
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    worker = processors_support.start_worker(
        deployment,
        deployment.compile_class(SOURCE),
        "--event-timeout",
        "5s",
        java_options="-XX:ActiveProcessorCount=1",
        command_prefix=["taskset", "-c", str(max(os.sched_getaffinity(0)))],
    )
    processors_support.wait_until_connected(deployment, [worker])
    batch_size = len(STREAMS) if scenario.HAS_TRIGGER else 2
    for index in range(0, len(STREAMS), batch_size):
        processors_support.append_to_streams(
            deployment,
            STREAMS[index : index + batch_size],
            {"id": "invoice-1", "type": "invoice.finalized", "data": CPU_MS},
        )
        scenario.wait_until(lambda: is_finished(index + batch_size), 150)
    exit_status, effect_count = worker.poll(), len(deployment.provider.effects)
    exit_message = "" if exit_status is None else processors_support.get_last_line(worker)
scenario.finish_check(
    not failed_streams and effect_count == len(STREAMS),
    f"expected {len(STREAMS)} effects and no failure, actual effects={effect_count} failed_streams={len(failed_streams)} "
    f"errors={set(failed_streams.values())} worker_exit={exit_status} {exit_message}",
    {},
)
