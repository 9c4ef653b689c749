#!/usr/bin/env python3
"""After a restore, two racing outcomes that read no state replace one timer in another order, so its charge repeats.

A processor sets the timer "invoice" for each outcome, and charges when it fires. Either order causes one charge.
1. The backup has two open obligations, at the providers "sandboxes" and "databases".
2. The node runs on: the sandbox settles, then the database, and the timer causes a charge.
3. The backup is restored. The database settles, and then the sandbox. No client appends anything.

Expected: one charge. With --without-trigger, step 3 has the order of step 2.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
PROVIDERS = ["sandboxes", "databases"]
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"order", Outcome.EVENT_TYPE})
public class BillingProcessor implements Processor {
  static final StateKey<String> ORDER_ID = StateKey.of("order_id", String.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.set(ORDER_ID, event.id());
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
      context.recordObligation(Obligation.of("databases", "database", Map.of("event_id", "database")));
    } else if (!event.type().equals(Outcome.EVENT_TYPE)) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
    } else if (!event.data().get("provider").asText().equals("payments")) {
      context.setTimer("invoice", event.time().plusSeconds(8));
    }
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_records(event_type: str, count: int) -> None:
    require_precondition(
        wait_until(lambda: len(cluster.read_data(STREAM, event_type)) >= count, 60),
        f"the stream has {count} records of type {event_type}",
    )


def settle_obligations(providers: list[str]) -> None:
    require_precondition(wait_until(lambda: cluster.request_json("/v1/cluster")["workers"], 30), "a worker connects")
    cluster.resume_provider("payments")
    for count, provider in enumerate(providers, 1):
        cluster.resume_provider(provider)
        wait_for_records(support.SETTLED, count)
    wait_for_records(support.SETTLED, 3)
    require_precondition(len(cluster.read_data(STREAM, "surety.timer.fired")) == 1, "the timer fires once")


with create_cluster() as cluster:
    cluster.write_providers({name: cluster.provider.get_configuration(name)[name] for name in [*PROVIDERS, "payments"]})
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    for name in PROVIDERS:
        cluster.request_json(f"/v1/providers/{name}/pause", {})
    cluster.append_event(STREAM, "order", "order")
    wait_for_records(support.RECORDED, 2)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    settle_obligations(PROVIDERS)
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    settle_obligations(PROVIDERS[::-1] if scenario.HAS_TRIGGER else PROVIDERS)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
    keys = [call.key for call in cluster.provider.effects if call.provider == "payments"]
scenario.finish_check(len(keys) == 1, f"expected 1 charge; actual keys {keys}, outcomes {outcomes}", {})
