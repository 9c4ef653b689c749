#!/usr/bin/env python3
"""`processors cancel-obligations` reports nothing for a bad version's withheld work, which `resubmit --all` then sends.

1. A backup has an open obligation of version 2, which charges a wrong amount. It is never sent.
2. The backup is restored. The operator pauses the processor and cancels the obligations of version 2, as in
   "Undoing a bad deploy", and then follows "After history was lost".

Expected: the wrong charge is not sent, or the cancellation reports that it has left the obligation out.
With --without-trigger, the cancellation precedes the backup.
"""

import json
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
@ProcessorSpec(id = "billing", version = 2, start = StartPosition.EARLIEST, eventTypes = "order.placed")
public class Billing implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id(), "cents", 420000)));
  }
}"""


def undo_deploy() -> dict[str, int]:
    run_cli(cluster, "processors", "pause", "billing")
    arguments = ("processors", "cancel-obligations", "billing", "--processor-version", "2", "--json")
    return json.loads(run_cli(cluster, *arguments, may_fail=True).splitlines()[-1])


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments", call_timeout="2s"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.start_workers(1, processors)
    cluster.append_event("customer-1", "order-1", "order.placed")
    require_precondition(wait_until(lambda: list_obligations(cluster, "open"), 30), "the wrong charge is open")
    if not scenario.HAS_TRIGGER:
        totals = undo_deploy()
    take_backup(cluster)

    restore_backup(cluster)
    require_precondition(wait_until(lambda: not list_obligations(cluster, "open"), 60), "the charge has an outcome")
    if scenario.HAS_TRIGGER:
        totals = undo_deploy()
    run_cli(cluster, "providers", "resume", "payments")
    decide_withheld_work(cluster)
    require_precondition(wait_until(lambda: not list_obligations(cluster, "open"), 30), "nothing is open")
    charge_count = len(cluster.provider.effects)
scenario.finish_check(
    charge_count == 0 or totals["refused_count"] > 0,
    f"wrong charges: expected 0; actual {charge_count}, after a cancellation with {totals}",
    {},
)
