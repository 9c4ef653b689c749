#!/usr/bin/env python3
"""A rerun takes an event for one without an effect, although the event that it emitted has charged the customer.

Version 1 emits "charge.requested" for an invoice, and charges on that event. Version 2 charges on the invoice itself.
The operator runs the events again, and relies on the rerun to refuse "those already charged" (docs/guides/bad-deploys.md).

Expected: one charge for each invoice. With --without-trigger, version 1 charges on the invoice itself too.
"""
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAMS = [f"project-{index}" for index in range(5)]
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", 1)));'
EMIT = f'if (event.type().equals("invoice")) context.emitEvent("charge.requested", Map.of()); else {CHARGE}'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    first_version = compile_processor(deployment, 1, ["invoice", "charge.requested"], EMIT if HAS_TRIGGER else CHARGE)
    worker = deploy_version(deployment, first_version, 1)
    for stream in STREAMS:
        deployment.append_event(stream, "invoice-1", "invoice")
    require_precondition(
        wait_until(lambda: all(deployment.read_data(stream, support.SETTLED) for stream in STREAMS), 30),
        "each invoice is charged",
    )

    deploy_version(deployment, compile_processor(deployment, 2, ["invoice"], CHARGE), 2, worker)
    totals = run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")[-1]
    for stream in STREAMS:
        deployment.wait_until_processed(stream)
    time.sleep(3)
    charge_count = len(provider.effects)
blackbox.finish(
    charge_count == len(STREAMS), f"expected {len(STREAMS)} charges; actual {charge_count}. The rerun reported {totals}"
)
