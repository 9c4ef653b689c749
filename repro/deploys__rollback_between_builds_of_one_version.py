#!/usr/bin/env python3
"""After a rollback between two builds of version 1, the older one takes the newer one's timer for an invoice.

Expected: one charge, and no failure once the newer build has returned. With --without-trigger, the newer build sets no timer.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, support
from support import require_precondition, wait_until

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of()));'
SET_TIMER = 'context.setTimer("reminder", event.time().plusSeconds(5));' if HAS_TRIGGER else ""

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    older = compile_processor(deployment, 1, ["invoice"], CHARGE)
    newer = compile_processor(deployment, 1, ["invoice"], f"if (event.timer().isEmpty()) {{ {CHARGE} {SET_TIMER} }}")
    worker = deploy_version(deployment, newer, 1, deploy_version(deployment, older, 1))
    deployment.append_event(STREAM, "invoice-1", "invoice")
    deployment.wait_until_processed(STREAM)
    support.stop_process(worker)
    require_precondition(not deployment.read_data(STREAM, "surety.timer.fired"), "the timer is pending at the rollback")
    deploy_version(deployment, older, 1)
    require_precondition(
        not HAS_TRIGGER or wait_until(lambda: deployment.read_data(STREAM, "surety.timer.fired"), 30), "the timer fires"
    )
    deployment.wait_until_processed(STREAM)
    deployment.start_worker(newer)
    has_recovered = wait_until(lambda: not deployment.wait_until_processed(STREAM)["failure"], 30)
    charge_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(
    charge_count == 1 and bool(has_recovered), f"expected 1 charge and recovery; actual {charge_count}, {has_recovered}"
)
