#!/usr/bin/env python3
"""12 streams, one in each partition, have 520,000 small state values each: 29 MB, within the limit of 32 MiB.
After a deploy, each gets an event whose handler blocks for 15 s. The worker has its default heap.

Expected: no event fails, and all 12 have their effect within 90 s, which is time to run them four at a time.
Without the trigger, the events are appended four at a time.
"""
import time

import processors_support
import scenario

STREAMS = [f"enterprise-{index}" for index in (0, 2, 3, 5, 7, 9, 11, 12, 19, 20, 33, 34)]
BATCH_COUNT = 10
LIMIT_S = 90
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"usage.imported", "invoice.finalized"})
public class BillingProcessor implements Processor {
  static final StateKey<String> USAGE = StateKey.of("usage", String.class);
  static final int BATCH_SIZE = 52_000;

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("usage.imported")) {
      int firstIndex = event.data().asInt() * BATCH_SIZE;
      for (int index = firstIndex; index < firstIndex + BATCH_SIZE; index++) {
        context.set(USAGE.forId(Integer.toString(index)), "x".repeat(40));
      }
    } else {
      try {
        Thread.sleep(15_000); // stands for a slow query
      } catch (InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""


def start_worker():
    started = processors_support.start_worker(deployment, processors)
    processors_support.wait_until_connected(deployment, [started])
    return started


def count_effects(event_id: str) -> int:
    errors.update(failure["error"].splitlines()[0] for failure in processors_support.list_failures(deployment))
    time.sleep(0.2)
    return sum((stream, event_id) in deployment.provider.effect_times for stream in STREAMS)


scenario.prepare_check()
errors: set[str] = set()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = deployment.compile_class(SOURCE)
    worker = start_worker()
    for count, name in enumerate(STREAMS, 1):
        deployment.append_events(
            name, [{"id": f"import-{index}", "type": "usage.imported", "data": index} for index in range(BATCH_COUNT)]
        )
        scenario.require_precondition(
            scenario.wait_until(lambda: count_effects(f"import-{BATCH_COUNT - 1}") == count, 60) and not errors,
            f"the state of {name} is stored",
        )
    worker.kill()
    worker = start_worker()
    start_time, group_size = time.monotonic(), len(STREAMS) if scenario.HAS_TRIGGER else 4
    for first_index in range(0, len(STREAMS), group_size):
        processors_support.append_to_streams(
            deployment,
            STREAMS[first_index : first_index + group_size],
            {"id": "invoice-1", "type": "invoice.finalized"},
        )
        scenario.wait_until(
            lambda: count_effects("invoice-1") == first_index + group_size, start_time + LIMIT_S - time.monotonic()
        )
    effect_count, elapsed_s = count_effects("invoice-1"), time.monotonic() - start_time
    disconnection_count = deployment.nodes[0]["child"].log_file.read_text().count("disconnected") - 1
    exit_status = worker.poll()
scenario.finish_check(
    effect_count == len(STREAMS) and not errors,
    f"expected {len(STREAMS)} effects within {LIMIT_S} s and no failure, actual {effect_count} after {elapsed_s:.0f} s; "
    f"errors={sorted(errors)} disconnections={disconnection_count} worker_exit={exit_status}",
    {},
)
