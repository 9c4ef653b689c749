#!/usr/bin/env python3
"""Imported events are recorded as skip_undeclared, and the documented remedy then gives them effects.

Version 1 declares "usage". Version 2 adds "invoice", and charges each one.

Steps, on one node:
1. Version 2 is rolled back to version 1.
2. Five old invoices, which were charged before Surety had them, are imported.
3. Version 2 returns. The operator follows docs/guides/writing-processors.md for the events that skip_undeclared records name:
   "append them again, with new ids, once their code runs".

Expected: no charge. Either the records omit imported events, or the events that a read returns show that they were imported.
Without the trigger, the import precedes the rollback.
"""
import json
import re

import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = """
if (event.type().equals("invoice")) context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));"""


def import_invoices() -> None:
    events = [{"id": f"invoice-{index}", "type": "invoice", "data": {}} for index in range(5)]
    deployment.request_json(f"/v1/streams/{STREAM}/events?import=true", events)
    deployment.wait_until_processed(STREAM)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    old_classes = undo_support.compile_processor(deployment, 1, ["usage"], PROCESS)
    new_classes = undo_support.compile_processor(deployment, 2, ["usage", "invoice"], PROCESS)
    worker = undo_support.deploy_version(deployment, new_classes, 2)
    deployment.append_event(STREAM, "usage-1", "usage", {})
    deployment.wait_until_processed(STREAM)
    if not undo_support.HAS_TRIGGER:
        import_invoices()
    worker = undo_support.deploy_version(deployment, old_classes, 1, worker)
    if undo_support.HAS_TRIGGER:
        import_invoices()
    undo_support.deploy_version(deployment, new_classes, 2, worker)
    records = deployment.read_stream(STREAM)
    comments = [
        data["comment"]
        for data in deployment.read_data(STREAM, undo_support.OPERATOR_ACTION)
        if data["action"] == "skip_undeclared"
    ]
    print("skip_undeclared:", comments)
    print("first invoice:", json.dumps(records[1]))
    for comment in comments:
        first_offset, last_offset = map(int, re.search(r"offsets (\d+) to (\d+)", comment).groups())
        for record in records[first_offset : last_offset + 1]:
            if record["event"]["type"] == "invoice" and "import" not in json.dumps(record) + comment:
                deployment.append_event(STREAM, record["event"]["id"] + "-again", "invoice", record["event"]["data"])
    deployment.wait_until_processed(STREAM)
    support.wait_until(lambda: len(provider.effects) == 5, 5)

support.blackbox.finish(
    not provider.effects, f"charges of imported invoices: expected 0, actual {len(provider.effects)}"
)
