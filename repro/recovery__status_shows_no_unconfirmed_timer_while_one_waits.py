#!/usr/bin/env python3
"""`cluster status` shows that nothing waits, although an unconfirmed timer does.

1. A backup has two unprocessed events, each of which causes a charge.
   The processor sets a renewal timer when it learns that a charge was fulfilled.
2. The backup is restored, and the operator resolves each withheld charge as fulfilled.

Expected: within 5 s, unconfirmed_timer_count includes each new timer, so that step 5 of the guide does not end early.
With --without-trigger, a dry run of `confirm-timers` follows each timer, which starts a new count.
"""

import sys

sys.dont_write_bytecode = True
from zones_support import (
    create_cluster,
    list_obligations,
    require_precondition,
    restore_backup,
    run_cli,
    scenario,
    take_backup,
    wait_until,
)

SOURCE = """
@ProcessorSpec(id = "plans", start = StartPosition.EARLIEST,
    eventTypes = {"plan.started", dev.surety.sdk.Finding.EVENT_TYPE},
    timerNames = "renewal")
public class Plans implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.finding().isPresent()) {
      context.setTimer("renewal", event.time().plus(Duration.ofDays(30)), 1);
    } else {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
    }
  }
}"""


def get_timer_count() -> int:
    return cluster.request_json("/v1/cluster")["unconfirmed_timer_count"]


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    for stream in ("customer-1", "customer-2"):
        cluster.append_event(stream, "plan-1", "plan.started")
    take_backup(cluster)
    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])
    cluster.start_workers(1, processors)
    require_precondition(wait_until(lambda: len(cluster.provider.effects) == 2, 30), "both charges are sent")
    cluster.terminate_nodes([1])

    restore_backup(cluster)
    run_cli(cluster, "providers", "resume", "payments")
    require_precondition(wait_until(lambda: len(list_obligations(cluster, "withheld")) == 2, 60), "both are withheld")
    reported_counts = []
    for timer_count, obligation in enumerate(list_obligations(cluster, "withheld"), 1):
        cluster.request_json(f"/v1/obligations/{obligation['obligation_id']}/resolve", {"outcome": "fulfilled"})
        is_set = wait_until(lambda: len(cluster.request_json("/v1/timers")["timers"]) == timer_count, 30)
        require_precondition(is_set, "the renewal timer is set")
        if not scenario.HAS_TRIGGER:
            run_cli(cluster, "recovery", "confirm-timers", "--all", "--dry-run", may_fail=True)
        wait_until(lambda: get_timer_count() == timer_count, 5)
        reported_counts.append(get_timer_count())
scenario.finish_check(
    reported_counts == [1, 2], f"unconfirmed_timer_count: expected [1, 2]; actual {reported_counts}", {}
)
