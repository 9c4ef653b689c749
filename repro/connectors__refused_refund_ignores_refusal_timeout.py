#!/usr/bin/env python3
"""Stripe refuses a refund that exceeds the unrefunded amount, and replays that 400 under its key. refusal_timeout is 5 s.

Expected: it fails as invalid within 30 s, and the lane's next refund is fulfilled.
Without the trigger, Stripe does not mark the repeated refusal as a replay.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

ERROR = {
    "type": "invalid_request_error",
    "param": "amount",
    "message": "Refund amount is greater than unrefunded amount",
}
seen_keys = set()


def create_response(request):
    if request.method == "GET":
        return mocks.encode_json(200, {"object": "list", "data": [], "has_more": False})
    if request.parse_form()["amount"] == "100":
        return mocks.encode_json(200, {"object": "refund", "id": "re_1", "status": "succeeded"})
    replayed = mocks.HAS_TRIGGER and request.headers["Idempotency-Key"] in seen_keys
    seen_keys.add(request.headers["Idempotency-Key"])
    return mocks.encode_json(400, {"error": ERROR}, b"Idempotent-Replayed: true\r\n" if replayed else b"")


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    refunds = mocks.create_vendor_provider(deployment, "stripe_refund", server.url, refusal_timeout="5s")
    mocks.start_node_and_worker(deployment, {"refunds": refunds})
    for amount in (999_999, 100):
        mocks.request_effect(
            deployment, "project", "refunds", "order", {"payment_intent": "pi_1", "amount_cents": amount}
        )
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 2, 30))
    waiting_reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
mocks.finish_check(["failed/invalid", "fulfilled"], outcomes, f"waiting_reasons={waiting_reasons}")
