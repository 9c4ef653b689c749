#!/usr/bin/env python3
"""A rerun repeats a charge that the first run's timer made, because the new code sets an unrelated timer.

Version 1 sets the timer "charge" for an invoice, and charges when it fires. Version 2 charges at once, and sets the timer
"reminder". docs/guides/bad-deploys.md: if the first run "set a timer that the new run does not", the event records no obligation.

Expected: one charge. With --without-trigger, version 2 sets no timer.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_type", event.type())));'
FIRST_BODY = f'if (event.timer().isEmpty()) context.setTimer("charge", event.time().plusSeconds(1)); else {CHARGE}'
SET_REMINDER = 'context.setTimer("reminder", event.time().plus(Duration.ofDays(7)));' if HAS_TRIGGER else ""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["invoice"], FIRST_BODY), 1)
    deployment.append_event(STREAM, "invoice-1", "invoice")
    require_precondition(
        wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 30), "the invoice is charged"
    )

    second = compile_processor(
        deployment, 2, ["invoice"], f"if (event.timer().isEmpty()) {{ {CHARGE} {SET_REMINDER} }}"
    )
    deploy_version(deployment, second, 2, worker)
    totals = run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")[-1]
    deployment.wait_until_processed(STREAM)
    recorded_count = len(deployment.read_data(STREAM, support.RECORDED))
    wait_until(lambda: len(provider.effects) >= recorded_count, 30)
    charges = provider.get_payloads(STREAM)
blackbox.finish(len(charges) == 1, f"expected 1 charge; actual {charges}. The rerun reported {totals}")
