#!/usr/bin/env python3
"""After a rollback between builds and a rerun that corrects the state, a later build never charges its one-time fee.

All builds have version 1 and one stateVersion. Build 2 counts usage twice, and build 3 adds a one-time fee to build 1.
The operator rolls back from 2 to 1, requests a rerun, and later deploys 3, which has never run.
Expected: the first usage under build 3 parks the stream, and charges the fee once the operator has skipped the rebuild.
With --without-trigger, the operator requests no rerun.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, run_cli, support
from support import require_precondition, wait_until

STREAM = "project-1"
COUNT_USAGE = """
var count = StateKey.of("count", Long.class);
context.set(count, context.get(count).orElse(0L) + %d);"""
CHARGE_FEE_ONCE = """
var feeCharged = StateKey.of("fee_charged", Boolean.class);
if (context.get(feeCharged).isEmpty()) {
  context.set(feeCharged, true);
  context.recordObligation(Obligation.of("payments", "customer", Map.of("fee_cents", 900)));
}"""


def process_event(event_id: str) -> None:
    deployment.append_event(STREAM, event_id, "usage")
    deployment.wait_until_processed(STREAM)


def replace_worker(old_worker, class_directory: str):
    support.stop_process(old_worker)
    require_precondition(wait_until(lambda: find_processor(deployment)["worker_count"] == 0, 60), "the worker is gone")
    return deploy_version(deployment, class_directory, 1)


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    first_build = compile_processor(deployment, 1, ["usage"], COUNT_USAGE % 1)
    worker = deploy_version(deployment, first_build, 1)
    process_event("usage-1")
    worker = replace_worker(worker, compile_processor(deployment, 1, ["usage"], COUNT_USAGE % 2))
    process_event("usage-2")
    worker = replace_worker(worker, first_build)
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    process_event("usage-3")
    replace_worker(worker, compile_processor(deployment, 1, ["usage"], COUNT_USAGE % 1 + CHARGE_FEE_ONCE))
    process_event("usage-4")
    failure = deployment.wait_until_processed(STREAM)["failure"] or {}
    is_parked = "Rolled-back code has rebuilt" in failure.get("error", "")
    if HAS_TRIGGER and is_parked:
        run_cli(deployment, "processors", "skip-parked", "billing", "--stream", STREAM)
        deployment.wait_until_processed(STREAM)
    fee_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(
    fee_count == 1 and is_parked == HAS_TRIGGER,
    f"expected 1 fee and is_parked={HAS_TRIGGER}; actual {fee_count} and is_parked={is_parked}",
)
