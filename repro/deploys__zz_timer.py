#!/usr/bin/env python3
"""After a rollback, a rerun gives the older code the newer version's timer, which it takes for an invoice.

Version 1 declares only "invoice", sets no timer, and charges for each event. Version 2 also sets a reminder timer, which
finds nothing to do. The operator rolls back and requests a rerun, as docs/bad-deploys.md describes.

Expected: one charge for each invoice. With --without-trigger, version 2 sets no timer.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_type", event.type())));'
SET_TIMER = 'context.setTimer("reminder", event.time().plusSeconds(1));' if HAS_TRIGGER else ""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    newer = compile_processor(deployment, 1, ["invoice"], f"if (event.timer().isEmpty()) {{ {CHARGE} {SET_TIMER} }}")
    older = compile_processor(deployment, 1, ["invoice"], CHARGE)
    worker = deploy_version(deployment, older, 1)
    support.stop_process(worker)
    wait_until(lambda: False, 1)
    worker = deploy_version(deployment, newer, 1)
    deployment.append_event(STREAM, "invoice-1", "invoice")
    require_precondition(
        wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 30), "the invoice is charged"
    )
    require_precondition(
        not HAS_TRIGGER or wait_until(lambda: deployment.read_data(STREAM, "surety.timer.fired"), 30), "the timer fires"
    )
    deployment.wait_until_processed(STREAM)

    deploy_version(deployment, older, 1, worker)
    totals = run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")[-1]
    deployment.wait_until_processed(STREAM)
    recorded_count = len(deployment.read_data(STREAM, support.RECORDED))
    wait_until(lambda: len(provider.effects) >= recorded_count, 30)
    charges = provider.get_payloads(STREAM)
blackbox.finish(len(charges) == 1, f"expected 1 charge; actual {charges}. The rerun reported {totals}")
