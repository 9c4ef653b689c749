#!/usr/bin/env python3
"""After a node's restart, one hung event with a large state holds up the other streams of its partition again.

1. One worker runs. A stream with a state of 5 MiB gets an event whose handler hangs until the event timeout.
2. The node is restarted with SIGTERM, and delivers that event again. Then 96 other streams get an ordinary event.

Expected: "Other streams and processors continue": all 96 have their effect within 15 s.
Without the trigger, the node is not restarted.
"""
import time

import processors_support
import scenario

STREAMS = [f"project-{index}" for index in range(96)]
LARGE_STREAMS = ["enterprise-11"]  # of 12 partitions, this hashes to the same one as project-0
LIMIT_S = 15
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"usage.imported", "report.requested", "invoice.finalized"})
public class BillingProcessor implements Processor {
  static final StateKey<String> USAGE = StateKey.of("usage", String.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("usage.imported")) {
      for (int index = 0; index < event.data().asInt(); index++) {
        context.set(USAGE.forId(Integer.toString(index)), "x".repeat(1024));
      }
    } else if (event.type().equals("report.requested")) {
      try {
        Thread.sleep(Long.MAX_VALUE);
      } catch (InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""


def start_workers() -> list:
    started = [processors_support.start_worker(deployment, processors, "--event-timeout", "120s")]
    processors_support.wait_until_connected(deployment, started)
    return started


def count_effects(streams: list[str], event_id: str) -> int:
    return sum((stream, event_id) in deployment.provider.effect_times for stream in streams)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = deployment.compile_class(SOURCE)
    workers = start_workers()
    processors_support.append_to_streams(
        deployment, LARGE_STREAMS, {"id": "import-1", "type": "usage.imported", "data": 5120}
    )
    scenario.require_precondition(
        scenario.wait_until(lambda: count_effects(LARGE_STREAMS, "import-1") == 1, 30), "the states are stored"
    )
    old_workers, workers = workers, start_workers()
    for worker in old_workers:
        worker.terminate()
        worker.wait()
    processors_support.append_to_streams(deployment, LARGE_STREAMS, {"id": "report-1", "type": "report.requested"})
    time.sleep(1)
    if scenario.HAS_TRIGGER:
        deployment.stop_nodes(deployment.nodes)
        deployment.restart_node(deployment.nodes[0])
        deployment.wait_until_ready(60)
        processors_support.wait_until_connected(deployment, workers)
    time.sleep(2)
    processors_support.append_to_streams(deployment, STREAMS, {"id": "invoice-1", "type": "invoice.finalized"})
    scenario.wait_until(lambda: count_effects(STREAMS, "invoice-1") == len(STREAMS), LIMIT_S)
    effect_count = count_effects(STREAMS, "invoice-1")
scenario.finish_check(
    effect_count == len(STREAMS),
    f"expected {len(STREAMS)} effects within {LIMIT_S} s, actual {effect_count}",
    {},
)
