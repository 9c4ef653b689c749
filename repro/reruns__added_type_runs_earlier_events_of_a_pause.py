#!/usr/bin/env python3
"""A deploy that adds an event type runs earlier events of that type if they were appended during a pause.

Steps, on one node:
1. Version 1 of "billing" declares `invoice`. "legacy" declares `renewal`, and charges it.
2. The operator pauses "billing", whose worker keeps running. A renewal follows, which "legacy" charges.
3. The operator removes "legacy", deploys version 2 of "billing", which adds `renewal`, and resumes it.

Expected: "Adding a type to eventTypes has no effect on earlier events", so the renewal is charged once.
Without the trigger, there is no pause.
"""
from deploys_support import (
    HAS_TRIGGER,
    compile_processor,
    deploy_version,
    list_effects,
    require_precondition,
    run_cli,
    support,
    wait_until,
    wait_until_idle,
)

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));'


def list_charges() -> list[str]:
    return sorted(effect["payload"]["event_id"] for effect in list_effects(provider))


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    first_build = compile_processor(deployment, "billing", 1, ["invoice"], CHARGE)
    second_build = compile_processor(deployment, "billing", 2, ["invoice", "renewal"], CHARGE)
    deploy_version(deployment, compile_processor(deployment, "legacy", 1, ["renewal"], CHARGE), "legacy", 1)
    worker = deploy_version(deployment, first_build, "billing", 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    require_precondition(wait_until_idle(deployment, STREAM), "invoice-1 is charged within 30 s")
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "pause", "billing")
    deployment.append_event(STREAM, "renewal-1", "renewal", {})
    require_precondition(wait_until(lambda: "renewal-1" in list_charges(), 30), "renewal-1 is charged within 30 s")
    run_cli(deployment, "processors", "remove", "legacy")
    deploy_version(deployment, second_build, "billing", 2, worker)
    if HAS_TRIGGER:
        run_cli(deployment, "processors", "resume", "billing")
    require_precondition(wait_until_idle(deployment, STREAM), "the stream is idle within 30 s")
    charges = list_charges()

expected = ["invoice-1", "renewal-1"]
support.blackbox.finish(charges == expected, f"charges: expected {expected}, actual {charges}")
