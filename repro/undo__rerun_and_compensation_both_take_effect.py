#!/usr/bin/env python3
"""The procedure of docs/guides/bad-deploys.md makes the example OrderProcessor both provision an order and refund it.

Steps, on one node, with examples/surety-examples-order.jar:
1. The provider "sandboxes" is paused. An order is charged, and its sandbox obligation stays open.
2. As the manual says: `processors pause`, `cancel-obligations`, `rerun`, `processors resume`, `providers resume`.
   The rerun records the sandbox again. The processor then gets the `expired` outcome of the obligation that the rerun has
   just replaced, and nothing in the outcome says so.

Expected: the order is provisioned or refunded, and not both.
Without the trigger, nothing is run again.
"""
import json
import pathlib
import time

import undo_support
from undo_support import support

STREAM = "project-1"
ORDER = {
    "order_id": "order-1",
    "customer_id": "customer-1",
    "amount_cents": 500,
    "currency": "usd",
    "payment_method": "card",
    "image": "image",
    "channel": "general",
}

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes(
        {name: provider.get_configuration() for name in ("payments", "sandboxes", "refunds", "chat")}
    )
    deployment.start_worker(str(next(pathlib.Path("examples").glob("**/surety-examples*-order.jar"))))
    support.require_precondition(
        support.wait_until(lambda: undo_support.find_processor(deployment, "order").get("worker_count"), 60),
        "the processor is registered",
    )
    undo_support.run_cli(deployment, "providers", "pause", "sandboxes")
    deployment.append_event(STREAM, "placed-1", "order.placed", ORDER)
    support.require_precondition(
        support.wait_until(lambda: len(deployment.read_data(STREAM, support.RECORDED)) == 2, 30),
        "the order is charged, and its sandbox is recorded",
    )
    undo_support.run_cli(deployment, "processors", "pause", "order")
    undo_support.run_cli(deployment, "processors", "cancel-obligations", "order")
    if undo_support.HAS_TRIGGER:
        print("rerun:", undo_support.run_cli(deployment, "processors", "rerun", "order", "--since", "2020-01-01"))
    undo_support.run_cli(deployment, "processors", "resume", "order")
    undo_support.run_cli(deployment, "providers", "resume", "sandboxes")
    for _ in range(3):
        time.sleep(1)
        deployment.wait_until_processed(STREAM)
        support.wait_until(lambda: deployment.request_json(f"/v1/streams/{STREAM}")["open_obligation_count"] == 0, 20)
    fulfilled = [
        item["provider"] for item in deployment.read_data(STREAM, support.SETTLED) if item["outcome"] == "fulfilled"
    ]
    print("effects:", json.dumps(provider.get_payloads(STREAM)))
    actual = [name for name in ("sandboxes", "refunds") if name in fulfilled]

support.blackbox.finish(len(actual) == 1, f"fulfilled steps: expected one of sandboxes and refunds, actual {actual}")
