#!/usr/bin/env python3
"""An append after a rollback and a removal of the processor stops a majority of the nodes, also after each restart.

Steps, on three nodes:
1. Version 2 of "billing" declares invoice.created and invoice.voided. It is rolled back to version 1, which declares
   only invoice.created.
2. `surety processors remove billing`.
3. An invoice.voided event is appended to a new stream.
4. Every node that has exited is started again.

Expected: the append is acknowledged, no node exits, and an event that was acknowledged earlier stays readable.
Without the trigger, the processor is not removed.
"""
import time

import undo_support
from undo_support import support

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()}, 3)
    first_version = undo_support.compile_processor(deployment, 1, ["invoice.created"], "")
    second_version = undo_support.compile_processor(deployment, 2, ["invoice.created", "invoice.voided"], "")
    worker = undo_support.deploy_version(deployment, second_version, 2)
    deployment.append_event("project-1", "invoice-1", "invoice.created", {})
    undo_support.deploy_version(deployment, first_version, 1, worker)
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "processors", "remove", "billing")

    event = {"id": "void-1", "type": "invoice.voided", "data": {}}
    append_status, _ = undo_support.send_request(deployment, "POST", "/v1/streams/project-2/events", event)

    def list_exited_nodes() -> list[dict]:
        return [node for node in deployment.nodes if node["child"].poll() is not None]

    support.wait_until(lambda: len(list_exited_nodes()) >= 2, 10)
    exited_count = len(list_exited_nodes())
    for node in list_exited_nodes():
        lines = node["child"].log_file.read_text().splitlines()
        start = next((index for index, line in enumerate(lines) if "IndexOutOfBounds" in line), len(lines) - 5)
        print(
            f"{node['name']} exited with {node['child'].returncode}:", *lines[max(0, start - 1) : start + 9], sep="\n  "
        )
        undo_support.restart_node(deployment, node)
    if exited_count:
        support.wait_until(lambda: len(list_exited_nodes()) >= 2, 40)
    time.sleep(3)
    exited_again_count = len(list_exited_nodes())
    read_statuses = [
        undo_support.send_request(deployment, "GET", "/v1/streams/project-1/events", None, index, 10)[0]
        for index in range(3)
    ]

actual = (append_status, exited_count, exited_again_count, read_statuses)
expected = (200, 0, 0, [200, 200, 200])
support.blackbox.finish(
    actual == expected,
    f"(append status, exited nodes, exited nodes after a restart, read statuses of another stream): "
    f"expected {expected}, actual {actual}",
)
