#!/usr/bin/env python3
"""If --processors is a link to a class directory, a rollback between two builds is not recognized.

The older build takes the newer one's timer for an invoice. Expected: one charge. With --without-trigger, there is no link.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, support
from support import require_precondition, wait_until

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of()));'
SET_TIMER = 'context.setTimer("reminder", event.time().plusSeconds(5));'

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    older = compile_processor(deployment, 1, ["invoice"], CHARGE)
    newer = compile_processor(deployment, 1, ["invoice"], f"if (event.timer().isEmpty()) {{ {CHARGE} {SET_TIMER} }}")
    if HAS_TRIGGER:
        for directory in (older, newer):
            os.symlink(directory, directory + "-link")
        older, newer = older + "-link", newer + "-link"
    worker = deploy_version(deployment, newer, 1, deploy_version(deployment, older, 1))
    deployment.append_event(STREAM, "invoice-1", "invoice")
    deployment.wait_until_processed(STREAM)
    support.stop_process(worker)
    require_precondition(not deployment.read_data(STREAM, "surety.timer.fired"), "the timer is pending at the rollback")
    deploy_version(deployment, older, 1)
    require_precondition(wait_until(lambda: deployment.read_data(STREAM, "surety.timer.fired"), 30), "the timer fires")
    deployment.wait_until_processed(STREAM)
    deployment.start_worker(newer)
    has_recovered = wait_until(lambda: not deployment.wait_until_processed(STREAM)["failure"], 30)
    charge_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(
    charge_count == 1 and bool(has_recovered), f"expected 1 charge and recovery; actual {charge_count}, {has_recovered}"
)
