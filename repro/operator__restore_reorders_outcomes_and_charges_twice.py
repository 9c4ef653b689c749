#!/usr/bin/env python3
"""After a restore, two outcomes of one stream commit in the other order, so a follow-up charge gets a second key.

A processor records two obligations for an order, and charges the customer once both are fulfilled.
1. The backup has both open. 2. The node runs on: "sandboxes" settles, then "reviews", and the customer is charged.
3. The backup is restored within seconds. The operator resumes "reviews", then "sandboxes", then "payments".

Expected: each customer is charged once. With --without-trigger, step 3 resumes the providers in the order of step 2.
"""
import collections
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAMS = [f"project-{index}" for index in range(8)]
PROVIDERS = ["sandboxes", "reviews", "payments"]
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order.placed", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final StateKey<Long> FULFILLED_COUNT = StateKey.of("fulfilled_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
      context.recordObligation(Obligation.of("reviews", "review", Map.of("event_id", "review")));
    } else if (event.outcome().get() instanceof Outcome.Fulfilled) {
      long fulfilledCount = context.get(FULFILLED_COUNT).orElse(0L) + 1;
      context.set(FULFILLED_COUNT, fulfilledCount);
      if (fulfilledCount == 2) {
        context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
      }
    }
  }
}"""


def wait_for_records(event_type: str, provider: str) -> None:
    require_precondition(
        wait_until(
            lambda: all(
                any(data["provider"] == provider for data in cluster.read_data(stream, event_type))
                for stream in STREAMS
            ),
            40,
        ),
        f"each stream has {event_type} for {provider}",
    )


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def resume_in_order(names: list[str]) -> None:
    for name in names:
        cluster.resume_provider(name)
        wait_for_records(support.SETTLED, name)


with create_cluster() as cluster:
    cluster.write_providers({name: cluster.provider.get_configuration(name)[name] for name in PROVIDERS})
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    for name in PROVIDERS:
        cluster.request_json(f"/v1/providers/{name}/pause", {})
    for stream in STREAMS:
        cluster.append_event(stream, "order", "order.placed")
    wait_for_records(support.RECORDED, "reviews")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    resume_in_order(PROVIDERS)
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    resume_in_order(["reviews", "sandboxes", "payments"] if scenario.HAS_TRIGGER else PROVIDERS)
    charge_counts = collections.Counter(call.stream for call in cluster.provider.effects if call.provider == "payments")
    duplicate_count = sum(count > 1 for count in charge_counts.values())
scenario.finish_check(
    duplicate_count == 0, f"expected 0 customers charged twice; actual {duplicate_count} of {len(STREAMS)}", {}
)
