#!/usr/bin/env python3
"""After the upgrade, a rollback's rebuild silently omits the timers that the rolled-back-to version had set itself.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
Both versions have the same code, which recognizes a timer by its event type. Only their stateVersion differs.
1. On 0.2.0, version 1 starts a rental, and its timer ends it. Version 2 is deployed.
2. The node is upgraded. The operator rolls back to version 1, which rebuilds the state and gets an invoice.

Expected: the invoice charges for 0 rentals. With --without-trigger, step 1 also runs on this release.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, support
from support import require_precondition, wait_until

STREAM = "project-1"
NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
BODY = """
var key = StateKey.of("rental_count", Integer.class);
int count = context.get(key).orElse(0);
switch (event.type()) {
  case "rental" -> {
    context.set(key, count + 1);
    context.setTimer(event.id(), event.time().plusSeconds(1));
  }
  case "surety.timer.fired" -> context.set(key, count - 1);
  default -> context.recordObligation(Obligation.of("payments", "customer", Map.of("rental_count", count)));
}"""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    blackbox.LAUNCHER = OLD_LAUNCHER if HAS_TRIGGER else NEW_LAUNCHER
    deployment.start_nodes({"payments": provider.get_configuration()})
    older, newer = (compile_processor(deployment, version, ["rental", "invoice"], BODY, version) for version in (1, 2))
    worker = deploy_version(deployment, older, 1)
    deployment.append_event(STREAM, "rental-1", "rental")
    require_precondition(wait_until(lambda: deployment.read_data(STREAM, "surety.timer.fired"), 30), "the timer fires")
    deployment.wait_until_processed(STREAM)
    worker = deploy_version(deployment, newer, 2, worker)

    blackbox.LAUNCHER = NEW_LAUNCHER
    [node] = deployment.nodes
    support.stop_process(node["child"])
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(
        deployment.wait_until_ready(60)
        and wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] == 2, 30),
        "the cluster has feature version 2",
    )
    deploy_version(deployment, older, 1, worker)
    deployment.append_event(STREAM, "invoice-1", "invoice")
    wait_until(lambda: provider.effects, 30)
    charges = provider.get_payloads(STREAM)
blackbox.finish(charges == [{"rental_count": 0}], f"expected a charge for 0 rentals; actual {charges}")
