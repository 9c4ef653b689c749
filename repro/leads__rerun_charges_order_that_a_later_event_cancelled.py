#!/usr/bin/env python3
"""A rerun records an obligation, and drops the cancellation of it by a later event that it refuses as "fulfilled".

The processor charges an order under the supersede key "order", after a delay of 40 s. "order.cancelled" cancels that key,
and posts a chat message. Version 1 has a bug: it records no charge.

Steps, on one node:
1. Under version 1, "order.placed" and "order.cancelled" are appended, within the delay. The chat message is fulfilled.
2. The procedure of docs/guides/bad-deploys.md: pause the provider and the processor, deploy version 2, rerun both events, resume.

Expected: no charge. Neither version, run over these two events, charges the order.
Without the trigger, "order.cancelled" posts no chat message.
"""
import json

import undo_support
from undo_support import support

STREAM = "project-1"
EVENT_TYPES = ["order.placed", "order.cancelled"]
CANCEL = """
if (event.type().equals("order.cancelled")) {
  context.cancelObligation("order");
  if (event.data().get("notify").asBoolean()) context.recordObligation(Obligation.of("chat", "channel", Map.of("kind", "message")));
}"""
CHARGE = """
else context.recordObligation(Obligation.of("payments", "customer", Map.of("kind", "charge"))
    .withSupersedeKey("order").withNotBefore(event.time().plusSeconds(40)));"""


def count_effects(kind: str) -> int:
    return provider.get_payloads(STREAM).count({"kind": kind})


def is_stream_settled() -> bool:
    status = deployment.request_json(f"/v1/streams/{STREAM}")["processors"][0]
    return not status["lag"] and len(deployment.read_data(STREAM, support.RECORDED)) == len(
        deployment.read_data(STREAM, support.SETTLED)
    )


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration(), "chat": provider.get_configuration()})
    worker = undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, EVENT_TYPES, CANCEL), 1
    )
    deployment.append_event(STREAM, "order-1", "order.placed", {})
    deployment.append_event(STREAM, "cancel-1", "order.cancelled", {"notify": undo_support.HAS_TRIGGER})
    deployment.wait_until_processed(STREAM)
    support.require_precondition(support.wait_until(is_stream_settled, 30), "the obligations of version 1 settle")
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    undo_support.run_cli(deployment, "processors", "pause", "billing")
    undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 2, EVENT_TYPES, CANCEL + CHARGE), 2, worker
    )
    print(
        "rerun:",
        json.dumps(
            undo_support.run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01T00:00:00Z")
        ),
    )
    undo_support.run_cli(deployment, "processors", "resume", "billing")
    deployment.wait_until_processed(STREAM)
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    support.require_precondition(support.wait_until(is_stream_settled, 60), "the obligations of the rerun settle")
    outcomes = [
        (data["provider"], data.get("cause") or data["outcome"])
        for data in deployment.read_data(STREAM, support.SETTLED)
    ]

support.blackbox.finish(
    count_effects("charge") == 0, f"charges: expected 0, actual {count_effects('charge')} (outcomes: {outcomes})"
)
