#!/usr/bin/env python3
"""A rerun by rolled-back code drops the state that the newer version's own rerun has stored, so a fee is charged twice.

Version 1 counts usage. Version 2 also charges a one-time fee.
1. Version 1 processes two events. Version 2 is deployed, and a rerun charges the fee.
2. The operator rolls back to version 1, and requests a rerun.
3. Version 2 returns, and gets another event.

Expected: one fee. With --without-trigger, version 2 also processes an event before the rollback.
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
from support import require_precondition, wait_until

STREAM = "project-1"
COUNT_USAGE = """
var count = StateKey.of("count", Integer.class);
context.set(count, context.get(count).orElse(0) + 1);"""
CHARGE_FEE_ONCE = """
var feeCharged = StateKey.of("fee_charged", Boolean.class);
if (context.get(feeCharged).isEmpty()) {
  context.set(feeCharged, true);
  context.recordObligation(Obligation.of("payments", "customer", Map.of("fee_cents", 900)));
}"""


def process_event(event_id: str) -> None:
    deployment.append_event(STREAM, event_id, "usage")
    deployment.wait_until_processed(STREAM)


def rerun_events() -> None:
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01"))
    deployment.wait_until_processed(STREAM)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    older = compile_processor(deployment, 1, ["usage"], COUNT_USAGE)
    newer = compile_processor(deployment, 2, ["usage"], COUNT_USAGE + CHARGE_FEE_ONCE)
    worker = deploy_version(deployment, older, 1)
    process_event("usage-1")
    process_event("usage-2")
    worker = deploy_version(deployment, newer, 2, worker)
    rerun_events()
    require_precondition(wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 30), "the fee is charged")
    if not HAS_TRIGGER:
        process_event("usage-3")
    worker = deploy_version(deployment, older, 1, worker)
    rerun_events()
    deploy_version(deployment, newer, 2, worker)
    process_event("usage-4")
    retry_parked_rebuild(deployment, STREAM)
    wait_until(lambda: len(provider.effects) >= len(deployment.read_data(STREAM, support.RECORDED)), 10)
    fees = provider.get_payloads(STREAM)
blackbox.finish(len(fees) == 1, f"expected 1 fee; actual {fees}")
