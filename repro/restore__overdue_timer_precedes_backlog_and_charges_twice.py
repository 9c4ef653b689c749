#!/usr/bin/env python3
"""After a restore, an overdue timer fires before the backlog records an obligation, so a charge gets a second key.

A processor charges once a timer has fired and a sandbox is fulfilled.
1. The backup has the stored timer and an unprocessed event "order", which records the sandbox obligation.
2. The node runs on: the sandbox settles, and then the timer fires and causes the charge.
3. The backup is restored, and the timer fires at once. The worker processes the backlog, and the providers are resumed.

Expected: one charge. With --without-trigger, the sandbox also settles after the timer in step 2.
"""
import sys
from typing import Optional

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
TIMER_DELAY_S = 45
TIMER_FIRED = "surety.timer.fired"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"signup", "order", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final StateKey<Long> STEP_COUNT = StateKey.of("step_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("signup")) {
      context.setTimer("trial_end", event.time().plusSeconds(event.data().asLong()));
    } else if (event.type().equals("order")) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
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
    cluster.append_event(STREAM, "signup", "signup", TIMER_DELAY_S)
    require_precondition(
        wait_until(lambda: cluster.request_json(f"/v1/streams/{STREAM}")["processors"], 30),
        "the processor is registered",
    )
    cluster.wait_until_processed(STREAM)
    support.stop_process(worker)
    cluster.append_event(STREAM, "order", "order")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    worker = cluster.start_worker(class_directory) if scenario.HAS_TRIGGER else None
    start_node()
    if worker:
        wait_for_record(support.SETTLED, "sandboxes")
        require_precondition(not cluster.read_data(STREAM, TIMER_FIRED), "the sandbox settles before the timer fires")
    wait_for_record(TIMER_FIRED)
    worker = worker or cluster.start_worker(class_directory)
    wait_for_record(support.SETTLED, "payments")
    support.stop_process(worker)
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    wait_for_record(TIMER_FIRED)
    cluster.start_worker(class_directory)
    wait_for_record(support.RECORDED, "sandboxes")
    cluster.resume_provider("sandboxes")
    cluster.resume_provider("payments")
    wait_for_record(support.SETTLED, "payments")
    charge_count = sum(call.provider == "payments" for call in cluster.provider.effects)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(charge_count == 1, f"expected 1 charge; actual {charge_count}, with the outcomes {outcomes}", {})
