#!/usr/bin/env python3
"""A rerun also runs the events of an earlier rerun that has ended, although its filter and its dry run exclude them.

Steps, on one node:
1. Version 1 of "billing" records a charge for each of 10 events. The provider is paused, and the charges are cancelled.
2. The processor is paused, version 2 is deployed, and a rerun of all 10 events is requested.
3. Version 1 takes over again, and the processor is resumed. That ends the rerun, with a skip_rerun record.
4. Version 2 is deployed again. A rerun is requested with a `since` that selects only the last event. Its dry run and its
   totals show one event.
5. The provider is resumed.

Expected: only the last event is charged. Without the trigger, step 2 requests no rerun.
"""
import time

import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    versions = {
        version: undo_support.compile_processor(deployment, version, ["invoice"], PROCESS) for version in (1, 2)
    }
    worker = undo_support.deploy_version(deployment, versions[1], 1)
    deployment.request_json("/v1/providers/payments/pause", {})
    offsets = []
    for index in range(10):
        time.sleep(0.05)
        offsets.append(deployment.append_event(STREAM, f"invoice-{index}", "invoice", {}))
    deployment.wait_until_processed(STREAM)
    records = deployment.read_stream(STREAM)
    deployment.request_json("/v1/processors/billing/pause", {})
    undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing")

    worker = undo_support.deploy_version(deployment, versions[2], 2, worker)
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "processors", "rerun", "billing", "--since", records[0]["committed_at"])
    worker = undo_support.deploy_version(deployment, versions[1], 1, worker)
    deployment.request_json("/v1/processors/billing/resume", {})
    deployment.wait_until_processed(STREAM)
    print(
        "skip_rerun records:",
        [
            action["comment"]
            for action in deployment.read_data(STREAM, undo_support.OPERATOR_ACTION)
            if action["action"] == "skip_rerun"
        ],
    )

    undo_support.deploy_version(deployment, versions[2], 2, worker)
    rerun = ["processors", "rerun", "billing", "--since", records[offsets[-1]]["committed_at"]]
    *dry_run_items, _ = undo_support.run_cli(deployment, *rerun, "--dry-run")
    print("dry run:", dry_run_items)
    print("rerun:", undo_support.run_cli(deployment, *rerun))
    support.require_precondition(
        [item["offset"] for item in dry_run_items] == offsets[-1:], "the dry run lists one event"
    )
    deployment.wait_until_processed(STREAM)
    deployment.request_json("/v1/providers/payments/resume", {})
    support.wait_until(lambda: deployment.request_json(f"/v1/streams/{STREAM}")["open_obligation_count"] == 0, 30)
    charged = [payload["invoice"] for payload in provider.get_payloads(STREAM)]

support.blackbox.finish(charged == ["invoice-9"], f"charged events: expected ['invoice-9'], actual {charged}")
