#!/usr/bin/env python3
"""A crash of the newer version's workers counts as a rollback, and acknowledged events of its types never get an effect.

Version 1 declares "usage". Version 2 adds "invoice", and charges each one.

Steps, on one node:
1. A rolling deploy has started: one worker of each version is connected, and an invoice is charged.
2. The worker of version 2 gets SIGKILL. Five invoices are appended at once, and five more after 10 s. All are acknowledged.
3. The worker of version 2 is started again, and one more invoice is appended. No operator has asked for a rollback.

Expected: 12 charges (docs/guarantees.md: killed processes cost time, "never a right answer").
Without the trigger, the worker of version 1 is stopped before step 2.
"""
import time

import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = """
if (event.type().equals("invoice")) context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));"""


def append_invoices(indexes: range) -> None:
    for index in indexes:
        deployment.append_event(STREAM, f"invoice-{index}", "invoice", {})


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    old_worker = undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, ["usage"], PROCESS), 1
    )
    new_classes = undo_support.compile_processor(deployment, 2, ["usage", "invoice"], PROCESS)
    new_worker = undo_support.deploy_version(
        deployment, new_classes, 2, None if undo_support.HAS_TRIGGER else old_worker
    )
    append_invoices(range(1))
    support.require_precondition(support.wait_until(lambda: provider.effects, 30), "the first invoice is charged")
    new_worker.kill()
    new_worker.wait()
    append_invoices(range(1, 6))
    time.sleep(10)
    append_invoices(range(6, 11))
    undo_support.deploy_version(deployment, new_classes, 2)
    append_invoices(range(11, 12))
    support.wait_until(lambda: len(provider.effects) == 12, 15)
    print(
        "records:",
        [(data["action"], data["comment"]) for data in deployment.read_data(STREAM, undo_support.OPERATOR_ACTION)],
    )
    charged = [payload["invoice"] for payload in provider.get_payloads(STREAM)]

support.blackbox.finish(len(charged) == 12, f"charges: expected 12, actual {len(charged)} ({charged})")
