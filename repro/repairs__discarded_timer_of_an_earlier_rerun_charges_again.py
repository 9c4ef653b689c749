#!/usr/bin/env python3
"""`timers restore` sets a rerun's discarded timer after a later rerun has charged its event, which is charged twice.

Steps, on one node:
1. Version 1 throws for an invoice, and the operator skips it.
2. Version 2 charges each invoice through a timer. The operator reruns the invoice, which discards the timer.
3. Version 3 charges at once, and still handles the timers of version 2. The operator reruns without an override.
4. The operator restores the discarded timers. No later event would have cancelled one.

Expected: one charge. Without the trigger, step 4 precedes step 3.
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
    wait_until,
    wait_until_idle,
)
from reruns_support import STREAM, request_rerun, wait_for_records

CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 4200)));'
BODIES = {
    1: 'throw new IllegalStateException("invoice: is not supported");',
    2: f"""
        if (event.timer().isPresent()) {CHARGE}
        else context.setTimer("charge", event.time().plusSeconds(1));""",
    3: CHARGE,
}


def restore_timers(deployment: support.Deployment) -> None:
    print("timers restore:", deployment.run_command("timers", "restore", "--stream", STREAM).stdout)
    require_precondition(wait_until(lambda: not run_cli(deployment, "timers", "list"), 30), "no timer is pending")
    require_precondition(wait_until_idle(deployment, STREAM), "the stream is idle within 30 s")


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
    run_cli(deployment, "processors", "skip-parked", "billing")
    worker = deploy_version(deployment, builds[2], "billing", 2, worker)
    request_rerun(deployment, since)
    require_precondition(wait_until_idle(deployment, STREAM), "the first rerun ends within 30 s")
    if not HAS_TRIGGER:
        restore_timers(deployment)
    deploy_version(deployment, builds[3], "billing", 3, worker)
    request_rerun(deployment, since)
    require_precondition(wait_until_idle(deployment, STREAM), "the second rerun ends within 30 s")
    if HAS_TRIGGER:
        restore_timers(deployment)
    charge_count = len(provider.effects)

support.blackbox.finish(charge_count == 1, f"charges: expected 1, actual {charge_count}")
