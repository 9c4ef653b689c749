#!/usr/bin/env python3
"""`confirm-timers --since` confirms a timer that the lost history has fired, if the processor has read a clock.

1. A processor charges a fee 20 s after it has started a trial, by Instant.now(). A backup has the unprocessed event.
2. In the period that is then lost, the timer is set and fires, and the fee is charged.
3. The backup is restored. The event sets the timer again, for a later time. The operator follows the procedure.

Expected: the timer is refused as `rescheduled`, and the fee is charged once.
With --without-trigger, the event is processed before the backup.
"""

import sys
import time

sys.dont_write_bytecode = True
from zones_support import (
    create_cluster,
    decide_withheld_work,
    require_precondition,
    restore_backup,
    run_cli,
    scenario,
    support,
    take_backup,
    wait_until,
)

STREAM = "customer-1"
SOURCE = """
@ProcessorSpec(id = "trials", start = StartPosition.EARLIEST, eventTypes = "trial.requested", timerNames = "trial-end")
public class Trials implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      context.recordObligation(Obligation.of("keyless", "customer", Map.of("event_id", "fee")));
    } else {
      context.setTimer("trial-end", Instant.now().plusSeconds(20), 1);
    }
  }
}"""


def has_timer() -> bool:
    return bool(cluster.request_json("/v1/timers")["timers"])


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    cluster.append_event(STREAM, "trial-1", "trial.requested")
    if not scenario.HAS_TRIGGER:
        cluster.start_workers(1, processors)
        require_precondition(wait_until(has_timer, 30), "the timer is set")
    take_backup(cluster)

    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])
    if scenario.HAS_TRIGGER:
        cluster.start_workers(1, processors)
    require_precondition(wait_until(lambda: cluster.provider.effects, 60), "the fee is charged")
    stop_time = run_cli(cluster, "cluster", "time")
    cluster.terminate_nodes([1])

    restore_backup(cluster)
    run_cli(cluster, "providers", "resume", "keyless")
    require_precondition(
        wait_until(lambda: has_timer() or cluster.read_data(STREAM, support.RECORDED), 30), "the worker has caught up"
    )
    run_cli(cluster, "recovery", "confirm-timers", "--since", stop_time, may_fail=True)
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 60), "the fee has an outcome")
    decide_withheld_work(cluster)
    time.sleep(1)
    charge_count = len(cluster.provider.effects)
scenario.finish_check(charge_count == 1, f"charges of the fee: expected 1; actual {charge_count}", {})
