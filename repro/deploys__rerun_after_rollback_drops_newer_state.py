#!/usr/bin/env python3
"""A rerun by rolled-back code drops the state of the newer version, which then charges a one-time fee again.

Version 2 charges a fee once, and remembers that in a state key that version 1 does not know. Both have one stateVersion.
The operator rolls back, requests a rerun, and later deploys version 2 again.

Expected: one fee. With --without-trigger, the operator requests no rerun.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import (
    HAS_TRIGGER,
    blackbox,
    compile_processor,
    deploy_version,
    retry_parked_rebuild,
    run_cli,
    support,
)

STREAM = "project-1"
CHARGE_FEE_ONCE = """
var feeCharged = StateKey.of("fee_charged", Boolean.class);
if (context.get(feeCharged).isEmpty()) {
  context.set(feeCharged, true);
  context.recordObligation(Obligation.of("payments", "customer", Map.of("fee_cents", 900)));
}"""


def process_event(event_id: str) -> None:
    deployment.append_event(STREAM, event_id, "usage")
    deployment.wait_until_processed(STREAM)


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    newer = compile_processor(deployment, 2, ["usage"], CHARGE_FEE_ONCE)
    worker = deploy_version(deployment, newer, 2)
    process_event("usage-1")
    process_event("usage-2")
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["usage"], ""), 1, worker)
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    process_event("usage-3")
    deploy_version(deployment, newer, 2, worker)
    process_event("usage-4")
    retry_parked_rebuild(deployment, STREAM)
    fee_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(fee_count == 1, f"expected 1 fee; actual {fee_count}")
