#!/usr/bin/env python3
"""After the upgrade and a rollback, a rerun gives the older code a timer that the newer version set on 0.2.0.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
Version 1 sets no timer, and charges for each event. Version 2 also sets a reminder timer, which finds nothing to do.
1. On 0.2.0, version 2 charges an invoice and sets the timer.
2. The node is upgraded, and reaches feature version 2.
3. The operator rolls back to version 1 and requests a rerun, as docs/bad-deploys.md describes.

Expected: the timer is refused, and there is one charge. With --without-trigger, step 1 also runs on this release.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAM = "project"
NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_type", event.type())));'
SET_TIMER = 'context.setTimer("reminder", event.time().plusSeconds(1));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    blackbox.LAUNCHER = OLD_LAUNCHER if HAS_TRIGGER else NEW_LAUNCHER
    deployment.start_nodes({"payments": provider.get_configuration()})
    blackbox.LAUNCHER = NEW_LAUNCHER
    newer = compile_processor(deployment, 2, ["invoice"], f"if (event.timer().isEmpty()) {{ {CHARGE} {SET_TIMER} }}")
    worker = deploy_version(deployment, newer, 2)
    deployment.append_event(STREAM, "invoice-1", "invoice")
    require_precondition(
        wait_until(lambda: provider.effects and deployment.read_data(STREAM, "surety.timer.fired"), 30),
        "the invoice is charged, and the timer fires",
    )
    deployment.wait_until_processed(STREAM)

    [node] = deployment.nodes
    support.stop_process(node["child"])
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(
        deployment.wait_until_ready(60)
        and wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] == 2, 30),
        "the cluster has feature version 2",
    )
    deploy_version(deployment, compile_processor(deployment, 1, ["invoice"], CHARGE), 1, worker)
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01"))
    deployment.wait_until_processed(STREAM)
    wait_until(lambda: len(provider.effects) > 1, 10)
    charges = provider.get_payloads(STREAM)
blackbox.finish(len(charges) == 1, f"expected 1 charge; actual {charges}")
