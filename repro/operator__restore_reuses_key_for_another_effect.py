#!/usr/bin/env python3
"""After a restore, a different obligation gets a forgotten one's key, and is recorded as fulfilled without an effect.

The processor is the last step of the documented OrderProcessor. "sandboxes" has only key_retention 20s.
1. The backup has the sandbox open. 2. The node runs on: the sandbox is fulfilled, and "Order is ready" is posted.
3. The backup is restored after the sandbox's key window, so the sandbox ends as outcome_unknown, and the processor
   records "Order needs a decision" for the operations channel.

Expected: the provider has observed every obligation that is recorded as fulfilled.
With --without-trigger, "sandboxes" stays paused in step 2, so the forgotten history posts nothing.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project-1"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order.placed", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
    } else if (event.outcome().get().obligation().provider().equals("sandboxes")) {
      context.recordObligation(event.outcome().get() instanceof Outcome.Fulfilled
          ? Obligation.of("chat", "customer", Map.of("event_id", "Order is ready"))
          : Obligation.of("chat", "operations", Map.of("event_id", "Order needs a decision")));
    }
  }
}"""


def wait_for_record(event_type: str, provider: str) -> dict:
    records = wait_until(
        lambda: [data for data in cluster.read_data(STREAM, event_type) if data["provider"] == provider], 90
    )
    require_precondition(records, f"the stream has {event_type} for {provider}")
    return records[0]


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


with create_cluster() as cluster:
    provider = cluster.provider
    cluster.write_providers(
        {
            **provider.get_configuration("sandboxes", contract={"key_retention": "20s"}, doubt_timeout="20s"),
            **provider.get_configuration("chat"),
        }
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/sandboxes/pause", {})
    cluster.append_event(STREAM, "order", "order.placed")
    wait_for_record(support.RECORDED, "sandboxes")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    if scenario.HAS_TRIGGER:
        cluster.resume_provider("sandboxes")
        wait_for_record(support.SETTLED, "chat")
    cluster.terminate_nodes([1])
    time.sleep(11)

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    for name in ("sandboxes", "chat"):
        cluster.resume_provider(name)
    outcome = wait_for_record(support.SETTLED, "chat")["outcome"]
    message = wait_for_record(support.RECORDED, "chat")
    recorded = (message["target"], message["payload"]["event_id"])
    observed = [(call.target, call.payload["event_id"]) for call in provider.effects if call.provider == "chat"]
scenario.finish_check(
    outcome != "fulfilled" or recorded in observed,
    f"recorded as {outcome}: {recorded}; the provider observed {observed}",
    {},
)
