#!/usr/bin/env python3
"""A second rerun overlooks the timer that `timers restore` has set for the same event, so an invoice is charged twice.

Steps, on one node:
1. Version 1 throws for an invoice, and the operator skips it.
2. Version 2 charges each invoice through a timer. The operator reruns the invoice, and restores its discarded timer.
3. Version 3 charges at once, and still handles the timers of version 2. The operator reruns without an override.

Expected: the second rerun refuses the invoice, so it has either a charge or a pending timer that causes one.
Without the trigger, nobody skips the invoice, so its first run sets the timer.
"""
import time

from deploys_support import (
    HAS_TRIGGER,
    compile_processor,
    deploy_version,
    format_time,
    require_precondition,
    run_cli,
    support,
    wait_until_idle,
)
from reruns_support import STREAM, request_rerun, wait_for_records

DELAY_S = 3600
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 4200)));'
BODIES = {
    1: 'throw new IllegalStateException("invoice: is not supported");',
    2: f"""
        if (event.timer().isPresent()) {CHARGE}
        else context.setTimer("charge", event.time().plusSeconds({DELAY_S}));""",
    3: CHARGE,
}


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    builds = {
        version: compile_processor(deployment, "billing", version, ["invoice"], body)
        for version, body in BODIES.items()
    }
    worker = deploy_version(deployment, builds[1], "billing", 1)
    since = format_time(time.time() - 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    wait_for_records(deployment, support.PARKED, 1)
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "skip-parked", "billing")
    worker = deploy_version(deployment, builds[2], "billing", 2, worker)
    if HAS_TRIGGER:
        request_rerun(deployment, since)
    require_precondition(wait_until_idle(deployment, STREAM), "version 2 runs the invoice within 30 s")
    if HAS_TRIGGER:
        run_cli(deployment, "timers", "restore", "--stream", STREAM)
    deploy_version(deployment, builds[3], "billing", 3, worker)
    request_rerun(deployment, since)
    require_precondition(wait_until_idle(deployment, STREAM), "the second rerun ends within 30 s")
    charge_count, timer_count = len(provider.effects), len(run_cli(deployment, "timers", "list"))

support.blackbox.finish(
    charge_count + timer_count == 1,
    f"charges and pending timers that charge: expected 1 in total, actual {charge_count} and {timer_count}",
)
