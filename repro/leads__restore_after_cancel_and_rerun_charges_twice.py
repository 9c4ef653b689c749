#!/usr/bin/env python3
"""A restore reopens an obligation that was cancelled and rerun, refuses to cancel it again, and sends it: two effects for one event.

Steps, on one node:
1. The provider is paused. Version 1 records a wrong charge for an invoice. The node is stopped and backed up.
2. The procedure of docs/bad-deploys.md: the charge is cancelled, version 2 reruns the event, and its charge is fulfilled.
3. The node is stopped, and the backup is restored. The operator follows docs/bad-deploys.md: "Cancel them again before you
   resume providers". The provider has only key_retention.

Expected: one charge for the invoice, and none under the key that had been recorded as expired.
Without the trigger, the backup is taken after step 2.
"""
import shutil
import time

import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = (
    'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id(), "version", %d)));'
)


def start_node() -> None:
    node["child"] = deployment.start_command(node["arguments"])
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready")


def back_up_node() -> None:
    support.stop_process(node["child"])
    shutil.copytree(data_directory, deployment.directory / "backup", ignore=shutil.ignore_patterns("reserve"))
    start_node()


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    node, data_directory = deployment.nodes[0], deployment.directory / f"data-{support.API_PORT}"
    worker = undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS % 1), 1
    )
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    deployment.wait_until_processed(STREAM)
    if undo_support.HAS_TRIGGER:
        back_up_node()
    undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing", "--processor-version", "1")
    undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 2, ["invoice"], PROCESS % 2), 2, worker
    )
    undo_support.run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01T00:00:00Z")
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    support.require_precondition(
        support.wait_until(lambda: len(deployment.read_data(STREAM, support.SETTLED)) == 2, 30), "both settle"
    )
    if not undo_support.HAS_TRIGGER:
        back_up_node()
    support.stop_process(node["child"])
    shutil.rmtree(data_directory)
    shutil.copytree(deployment.directory / "backup", data_directory)
    start_node()
    support.require_precondition(
        support.wait_until(lambda: deployment.request_json("/v1/cluster")["recovery_count"], 20),
        "the restore is detected",
    )
    time.sleep(2)
    cancel = deployment.run_command("processors", "cancel-obligations", "billing", "--processor-version", "1", "--json")
    print(f"the second cancel exited with {cancel.returncode}:", *cancel.stdout.split())
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    support.wait_until(lambda: len(provider.effects) > 1, 15)
    charges = provider.get_payloads(STREAM)

support.blackbox.finish(len(charges) == 1, f"charges of the invoice: expected 1, actual {len(charges)} {charges}")
