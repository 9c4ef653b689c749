#!/usr/bin/env python3
"""After a rollback between two builds and a rerun, the next ordinary deploy rebuilds the state, and a fee is never charged.

All builds have version 1 and one stateVersion. Builds 1 and 2 only count usage, and build 3 adds a one-time fee.
The operator rolls back from 2 to 1, requests a rerun, and later deploys 3, which has never run.
Expected: the first usage under build 3 charges the fee. With --without-trigger, the operator requests no rerun.
With --versions, each build has its own version.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, run_cli, support
from support import require_precondition, wait_until

STREAM = "project-1"
COUNT_USAGE = """
int buildNumber = %d;
var count = StateKey.of("count", Long.class);
context.set(count, context.get(count).orElse(0L) + 1);"""
CHARGE_FEE_ONCE = """
var feeCharged = StateKey.of("fee_charged", Boolean.class);
if (context.get(feeCharged).isEmpty()) {
  context.set(feeCharged, true);
  context.recordObligation(Obligation.of("payments", "customer", Map.of("fee_cents", 900)));
}"""

VERSIONS = [1, 2, 3] if "--versions" in sys.argv else [1, 1, 1]


def process_event(event_id: str) -> None:
    deployment.append_event(STREAM, event_id, "usage")
    deployment.wait_until_processed(STREAM)


def replace_worker(old_worker, class_directory: str, version: int):
    support.stop_process(old_worker)
    require_precondition(wait_until(lambda: find_processor(deployment)["worker_count"] == 0, 60), "the worker is gone")
    return deploy_version(deployment, class_directory, version)


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    first_build = compile_processor(deployment, 1, ["usage"], COUNT_USAGE % 1)
    worker = deploy_version(deployment, first_build, 1)
    process_event("usage-1")
    worker = replace_worker(worker, compile_processor(deployment, VERSIONS[1], ["usage"], COUNT_USAGE % 2), VERSIONS[1])
    process_event("usage-2")
    worker = replace_worker(worker, first_build, 1)
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    process_event("usage-3")
    replace_worker(
        worker, compile_processor(deployment, VERSIONS[2], ["usage"], COUNT_USAGE % 3 + CHARGE_FEE_ONCE), VERSIONS[2]
    )
    process_event("usage-4")
    fee_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(fee_count == 1, f"expected 1 fee; actual {fee_count}")
