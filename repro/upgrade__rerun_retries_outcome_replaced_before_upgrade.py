#!/usr/bin/env python3
"""After the upgrade, a rerun runs the outcome of an obligation that a rerun on 0.2.0 has replaced, and charges twice.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. On 0.2.0, the charge of version 1 is cancelled. Version 2 runs the order again, and that charge is fulfilled.
2. The node is upgraded, and reaches feature version 2.
3. Version 3 retries expired charges. It is run again over the same time range.

Expected: the expired outcome is refused as `replaced`, and there is one charge.
With --without-trigger, step 1 also runs on this release.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAM = "project"
NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("order", "order-1")));'
RETRY = "if (event.outcome().isEmpty() || event.outcome().get() instanceof Outcome.Expired) " + CHARGE


def wait_for_outcomes(count: int, timeout_s: float) -> bool:
    return wait_until(lambda: len(deployment.read_data(STREAM, support.SETTLED)) >= count, timeout_s)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    blackbox.LAUNCHER = OLD_LAUNCHER if HAS_TRIGGER else NEW_LAUNCHER
    deployment.start_nodes({"payments": provider.get_configuration()})
    blackbox.LAUNCHER = NEW_LAUNCHER
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["order"], CHARGE), 1)
    deployment.request_json("/v1/providers/payments/pause", {})
    deployment.append_event(STREAM, "order-1", "order")
    deployment.wait_until_processed(STREAM)
    deployment.request_json("/v1/processors/billing/cancel", {})
    worker = deploy_version(deployment, compile_processor(deployment, 2, ["order"], CHARGE), 2, worker)
    deployment.request_json("/v1/processors/billing/rerun?since=2020-01-01T00:00:00Z", {})
    deployment.request_json("/v1/providers/payments/resume", {})
    require_precondition(wait_for_outcomes(2, 40) and len(provider.effects) == 1, "the rerun charges once")

    [node] = deployment.nodes
    support.stop_process(node["child"])
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(
        deployment.wait_until_ready(60)
        and wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] == 2, 30),
        "the cluster has feature version 2",
    )
    deploy_version(deployment, compile_processor(deployment, 3, ["order", support.SETTLED], RETRY), 3, worker)
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01"))
    deployment.wait_until_processed(STREAM)
    wait_for_outcomes(3, 10)
    charge_count = len(provider.effects)
blackbox.finish(charge_count == 1, f"expected 1 charge; actual {charge_count}")
