#!/usr/bin/env python3
"""A version that takes over between two pages of a rerun silently voids the events that the first page accepted.

Version 1 records nothing for ten invoices of one stream. A rerun for version 2 accepts five on its first page.
Version 3 takes over, and the second page accepts the other five.

Expected: every accepted event is charged, or the stream has a skip_rerun record, or the second page is refused.
With --without-trigger, version 3 is not deployed.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import (
    HAS_TRIGGER,
    OPERATOR_ACTION,
    blackbox,
    compile_processor,
    deploy_version,
    send_request,
    support,
)
from support import wait_until

STREAM = "project-1"
PATH = f"/v1/processors/billing/rerun?since=2020-01-01&stream={STREAM}&limit=5"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", event.id()));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["invoice"], ""), 1)
    for index in range(10):
        deployment.append_event(STREAM, f"invoice-{index}", "invoice")
    deployment.wait_until_processed(STREAM)
    worker = deploy_version(deployment, compile_processor(deployment, 2, ["invoice"], CHARGE), 2, worker)

    first_page = deployment.request_json(PATH, {})
    if HAS_TRIGGER:
        deploy_version(deployment, compile_processor(deployment, 3, ["invoice"], CHARGE), 3, worker)
    status, second_page = send_request(deployment, "POST", f"{PATH}&page_token={first_page['next_page_token']}", {})
    if status == 409:
        blackbox.finish(True, f"the second page is refused: {second_page}")
    accepted_count = sum(not item["refusal"] for item in first_page["items"] + second_page["items"])
    wait_until(lambda: len(provider.effects) == accepted_count, 10)
    actions = [data["action"] for data in deployment.read_data(STREAM, OPERATOR_ACTION)]
    charge_count = len(provider.effects)
blackbox.finish(
    charge_count == accepted_count or "skip_rerun" in actions,
    f"{accepted_count} events accepted, {charge_count} charged, recorded actions {actions}",
)
