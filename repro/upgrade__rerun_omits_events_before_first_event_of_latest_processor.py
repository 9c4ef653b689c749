#!/usr/bin/env python3
"""A rerun silently omits the events that 0.1.0 stored before a LATEST processor's first event of a stream.

PREVIOUS_LAUNCHER is the bin/surety of a build of f51b94a.
1. On 0.1.0, version 1 declares only "order". After its registration, stream "a" gets an invoice, and "b" an invoice, an order and an invoice.
2. The node is upgraded. Version 2 adds "invoice", and is run again since before the registration.
3. Streams that park for a decision on the registration are retried, as docs/guides/bad-deploys.md says.

Expected: each invoice is charged, or is listed with a refusal. With --without-trigger, step 1 also runs on this release.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, run_cli, support
from support import require_precondition, wait_until

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
CHARGE = (
    'if (event.type().equals("invoice")) context.recordObligation(Obligation.of("payments", "customer", event.id()));'
)
EVENTS = {"a": ["invoice"], "b": ["invoice", "order", "invoice"]}

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    blackbox.LAUNCHER = OLD_LAUNCHER if HAS_TRIGGER else NEW_LAUNCHER
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = deployment.start_worker(compile_processor(deployment, 1, ["order"], CHARGE))
    blackbox.LAUNCHER = NEW_LAUNCHER
    require_precondition(wait_until(lambda: find_processor(deployment), 60), "version 1 is registered")
    time.sleep(3)  # Every partition learns the registration.
    for stream, event_types in EVENTS.items():
        for offset, event_type in enumerate(event_types):
            deployment.append_event(stream, f"{stream}-{offset}", event_type)
    deployment.wait_until_processed("b")

    [node] = deployment.nodes
    support.stop_process(node["child"])
    support.stop_process(worker)
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(deployment.wait_until_ready(60), "the upgraded node is ready")
    wait_until(lambda: deployment.request_json("/v1/cluster").get("feature_version") == 2, 10)
    deploy_version(deployment, compile_processor(deployment, 2, ["order", "invoice"], CHARGE), 2)
    *refusals, totals = run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    if deployment.wait_until_processed("b")["failure"]:
        run_cli(deployment, "processors", "retry-parked", "billing")

    def list_missing() -> list[str]:
        charged = {payload for stream in EVENTS for payload in provider.get_payloads(stream)}
        return sorted({"a-0", "b-0", "b-2"} - charged - {f"{item['stream']}-{item['offset']}" for item in refusals})

    require_precondition(wait_until(lambda: "b-2" not in list_missing(), 30), "the rerun charges the last invoice")
    wait_until(lambda: not list_missing(), 5)
    missing = list_missing()
blackbox.finish(
    not missing, f"expected no invoice without a charge or refusal; actual {missing}; the rerun printed {totals}"
)
