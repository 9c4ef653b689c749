#!/usr/bin/env python3
"""After a restore, an emitted event and an outcome commit in the other order, so a charge gets a second key.

A processor charges once the sandbox is fulfilled and it has seen its own emitted event "approved".
1. The backup has the open sandbox obligation and an unprocessed event "review", which emits "approved".
2. The node runs on: the sandbox settles, the worker processes the backlog, and "approved" causes the charge.
3. The backup is restored. As the manual says, the worker processes the backlog, and then the providers are resumed.

Expected: one charge. With --without-trigger, the worker also processes the backlog first in step 2.
"""
import sys
from typing import Optional

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order", "review", "approved", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final StateKey<Long> STEP_COUNT = StateKey.of("step_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
    } else if (event.type().equals("review")) {
      context.emitEvent("approved", Map.of());
    } else {
      long stepCount = context.get(STEP_COUNT).orElse(0L) + 1;
      context.set(STEP_COUNT, stepCount);
      if (stepCount == 2) {
        context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
      }
    }
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_record(event_type: str, provider: Optional[str] = None) -> None:
    def has_record() -> bool:
        return any(provider is None or data["provider"] == provider for data in cluster.read_data(STREAM, event_type))

    require_precondition(wait_until(has_record, 60), f"the stream has {event_type} (provider {provider})")


with create_cluster() as cluster:
    cluster.write_providers(
        {name: cluster.provider.get_configuration(name)[name] for name in ("sandboxes", "payments")}
    )
    start_node()
    class_directory = cluster.compile_class(PROCESSOR_SOURCE)
    [worker] = cluster.start_workers(1, class_directory)
    cluster.request_json("/v1/providers/sandboxes/pause", {})
    cluster.append_event(STREAM, "order", "order")
    wait_for_record(support.RECORDED, "sandboxes")
    support.stop_process(worker)
    cluster.append_event(STREAM, "review", "review")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    if scenario.HAS_TRIGGER:
        cluster.resume_provider("sandboxes")
        wait_for_record(support.SETTLED, "sandboxes")
    cluster.start_workers(1, class_directory)
    wait_for_record("approved")
    cluster.resume_provider("sandboxes")
    wait_for_record(support.SETTLED, "payments")
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    wait_for_record("approved")
    cluster.resume_provider("sandboxes")
    cluster.resume_provider("payments")
    wait_for_record(support.SETTLED, "payments")
    charge_count = sum(call.provider == "payments" for call in cluster.provider.effects)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(charge_count == 1, f"expected 1 charge; actual {charge_count}, with the outcomes {outcomes}", {})
