#!/usr/bin/env python3
"""The procedure "After history was lost" sends a withheld effect after a later effect of the same lane.

1. A processor sets a customer's plan at a provider. A backup has the open obligation for "basic". It is never sent.
2. The backup is restored. After step 3 of the guide, the customer upgrades to "premium".
3. The operator runs step 4. Every decision is true, and nothing was cancelled.

Expected: the provider never gets "basic" after "premium". Holding "premium" or refusing "basic" both pass.
With --without-trigger, the upgrade follows step 4.
"""

import sys

sys.dont_write_bytecode = True
from zones_support import (
    create_cluster,
    decide_withheld_work,
    list_obligations,
    require_precondition,
    restore_backup,
    run_cli,
    scenario,
    take_backup,
    wait_until,
)

SOURCE = """
@ProcessorSpec(id = "plans", start = StartPosition.EARLIEST, eventTypes = "plan.changed")
public class Plans implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("billing", "subscription", Map.of("event_id", event.id())));
  }
}"""


def list_plans() -> list[str]:
    return [call.payload["event_id"] for call in cluster.provider.effects]


def request_upgrade() -> None:
    cluster.append_event("customer-1", "premium", "plan.changed")
    wait_until(lambda: "premium" in list_plans(), 10)


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("billing"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    cluster.request_json("/v1/providers/billing/pause", {})
    cluster.start_workers(1, processors)
    cluster.append_event("customer-1", "basic", "plan.changed")
    require_precondition(wait_until(lambda: list_obligations(cluster, "open"), 30), "the first obligation is open")
    take_backup(cluster)

    restore_backup(cluster)
    run_cli(cluster, "providers", "resume", "billing")
    require_precondition(wait_until(lambda: list_obligations(cluster, "withheld"), 90), "the first plan is withheld")
    if scenario.HAS_TRIGGER:
        request_upgrade()
    decide_withheld_work(cluster)
    for obligation in list_obligations(cluster, "denied"):
        run_cli(cluster, "obligations", "dismiss", obligation["obligation_id"])
    if not scenario.HAS_TRIGGER:
        request_upgrade()
    require_precondition(wait_until(lambda: "premium" in list_plans(), 30), "the upgrade is sent")
    require_precondition(wait_until(lambda: not list_obligations(cluster, "open"), 30), "nothing is open")
    plans = list_plans()
scenario.finish_check(plans[-1] == "premium", f"the provider's last plan: expected premium; actual {plans}", {})
