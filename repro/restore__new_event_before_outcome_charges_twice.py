#!/usr/bin/env python3
"""After a restore, a new event precedes a restored outcome, so one item is charged twice and another never.

A processor collects items, and charges each one when the sandbox is fulfilled. Later items are charged at once.
1. The backup has the item "storage" and the open sandbox obligation.
2. The node runs on: the sandbox is fulfilled, and "storage" is charged. No client appends anything.
3. The backup is restored. While the providers are paused, a client appends the new item "compute".

Expected: no item is charged twice, and each fulfilled charge is observed.
With --without-trigger, the client appends "compute" after the sandbox's outcome.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"order", "item", Outcome.EVENT_TYPE})
public class BillingProcessor implements Processor {
  static final StateKey<Boolean> IS_PROVISIONED = StateKey.of("is_provisioned", Boolean.class);
  static final StateKey<String> ITEM = StateKey.of("item", String.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
    } else if (event.type().equals("item")) {
      context.set(ITEM.forId(event.id()), event.id());
    } else if (event.data().get("provider").asText().equals("sandboxes")) {
      context.set(IS_PROVISIONED, true);
    }
    if (context.get(IS_PROVISIONED).isPresent()) {
      for (String name : context.getStateKeyNames()) {
        if (name.startsWith("item/")) {
          String item = name.substring("item/".length());
          context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", item)));
          context.remove(ITEM.forId(item));
        }
      }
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


with create_cluster() as cluster:
    cluster.write_providers(
        {name: cluster.provider.get_configuration(name)[name] for name in ("sandboxes", "payments")}
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/sandboxes/pause", {})
    cluster.append_event(STREAM, "storage", "item")
    cluster.append_event(STREAM, "order", "order")
    wait_for_records(support.RECORDED, 1)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    cluster.resume_provider("sandboxes")
    wait_for_records(support.SETTLED, 2)
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    if scenario.HAS_TRIGGER:
        cluster.append_event(STREAM, "compute", "item")
    cluster.resume_provider("payments")
    cluster.resume_provider("sandboxes")
    if not scenario.HAS_TRIGGER:
        wait_for_records(support.SETTLED, 2)
        cluster.append_event(STREAM, "compute", "item")
    wait_for_records(support.SETTLED, 3)
    items = {data["obligation_id"]: data["payload"]["event_id"] for data in cluster.read_data(STREAM, support.RECORDED)}
    outcomes = {
        items[data["obligation_id"]]: data.get("reason") or data["outcome"]
        for data in cluster.read_data(STREAM, support.SETTLED)
    }
    effects = [call.payload["event_id"] for call in cluster.provider.effects]
scenario.finish_check(
    len(effects) == len(set(effects))
    and all(item in effects for item, outcome in outcomes.items() if outcome == "fulfilled"),
    f"expected one effect for each fulfilled obligation; actual outcomes {outcomes}, and effects {effects}",
    {},
)
