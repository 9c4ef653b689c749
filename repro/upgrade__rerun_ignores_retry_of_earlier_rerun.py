#!/usr/bin/env python3
"""After the upgrade, a rerun misses the retry that followed the obligation of a rerun on 0.2.0, and charges twice.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74. The processor retries a declined charge.
1. On 0.2.0, version 1 records no charge for an order. Version 2 runs it again: that charge is declined, and its retry is fulfilled.
2. The node is upgraded, and reaches feature version 2.
3. Version 3 is run again over the same time range.

Expected: the order is refused as `followed_up`, and there is one charge.
With --without-trigger, step 1 also runs on this release.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAM = "project"
TYPES = ["order", support.SETTLED]
NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
CHARGE = """
    if (event.outcome().isEmpty() || event.outcome().get() instanceof Outcome.Failed) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("order", "order-1")));
    }"""


def decline_first_request(request: support.Request) -> bytes:
    if request.key == provider.requests[0].key:
        return support.encode_response(402, b'{"state":"declined"}')
    return provider.apply_effect(request)


def wait_for_outcomes() -> None:
    deployment.wait_until_processed(STREAM)
    require_precondition(
        wait_until(lambda: not deployment.request_json("/v1/obligations")["obligations"], 40),
        "every obligation settles",
    )


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = decline_first_request
    blackbox.LAUNCHER = OLD_LAUNCHER if HAS_TRIGGER else NEW_LAUNCHER
    deployment.start_nodes({"payments": provider.get_configuration()})
    blackbox.LAUNCHER = NEW_LAUNCHER
    worker = deploy_version(deployment, compile_processor(deployment, 1, TYPES, ""), 1)
    deployment.append_event(STREAM, "order-1", "order")
    deployment.wait_until_processed(STREAM)
    worker = deploy_version(deployment, compile_processor(deployment, 2, TYPES, CHARGE), 2, worker)
    deployment.request_json("/v1/processors/billing/rerun?since=2020-01-01T00:00:00Z", {})
    require_precondition(wait_until(lambda: provider.effects, 40), "the retry is fulfilled")
    wait_for_outcomes()

    [node] = deployment.nodes
    support.stop_process(node["child"])
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(
        deployment.wait_until_ready(60)
        and wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] == 2, 30),
        "the cluster has feature version 2",
    )
    deploy_version(deployment, compile_processor(deployment, 3, TYPES, CHARGE), 3, worker)
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01"))
    wait_for_outcomes()
    charge_count = len(provider.effects)
blackbox.finish(charge_count == 1, f"expected 1 charge; actual {charge_count}")
