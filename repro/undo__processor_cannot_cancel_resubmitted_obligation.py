#!/usr/bin/env python3
"""A processor's cancellation does not reach a resubmitted obligation, so the cancelled effect happens.

Steps, on one node:
1. For an order.placed event, "billing" records a charge with the supersede key "order-1". The provider declines it.
2. The provider is paused, and an operator resubmits the charge.
3. For an order.cancelled event, the processor calls cancelObligation("order-1").
4. The provider is resumed.

Expected: the open charge expires as cancelled, and the provider observes no effect.
Without the trigger, the open charge is the original one: nothing is declined or resubmitted.
"""
import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = """
    if (event.type().equals("order.placed")) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 500)).withSupersedeKey("order-1"));
    } else {
      context.cancelObligation("order-1");
    }"""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["order.*"], PROCESS), 1)
    if undo_support.HAS_TRIGGER:
        provider.create_response = lambda request: support.encode_response(402, b'{"state":"declined"}')
        deployment.append_event(STREAM, "placed-1", "order.placed", {})
        outcomes = support.wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 30)
        support.require_precondition(outcomes and outcomes[0].get("reason") == "declined", "the charge is declined")
        provider.create_response = provider.apply_effect
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "obligations", "resubmit", outcomes[0]["obligation_id"])
    else:
        deployment.append_event(STREAM, "placed-1", "order.placed", {})
    deployment.wait_until_processed(STREAM)
    open_obligations = deployment.request_json(f"/v1/streams/{STREAM}/obligations")["obligations"]
    support.require_precondition(
        [item["attempt_count"] for item in open_obligations] == [0], "one charge is open and unsent"
    )

    deployment.append_event(STREAM, "cancelled-1", "order.cancelled", {})
    deployment.wait_until_processed(STREAM)
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    path = f"/v1/obligations/{open_obligations[0]['obligation_id']}"
    outcome = support.wait_until(lambda: deployment.request_json(path)["outcome"], 30)
    actual = (outcome, len(provider.effects))

support.blackbox.finish(actual == ("expired", 0), f"(outcome, effects): expected ('expired', 0), actual {actual}")
