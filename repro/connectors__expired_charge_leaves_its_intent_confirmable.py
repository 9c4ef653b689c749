#!/usr/bin/env python3
"""Stripe creates a charge's PaymentIntent and answers its confirmations with 429, until the charge is withdrawn.

One charge passes its TTL, and an operator cancels another.

Expected: both are expired and both intents are canceled. docs/reference/connectors.md: "Expiry and cancellation cancel the intent".
Without the trigger, the confirmations get 500 instead of 429, so the charges are in doubt when they are withdrawn.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

stripe = mocks.StripeMock()
stripe.check_confirmation = lambda intent, form: (
    (429, {"error": {"type": "invalid_request_error", "code": "lock_timeout", "message": "The object is locked."}})
    if mocks.HAS_TRIGGER
    else (500, {"error": {"type": "api_error", "message": "An unknown error occurred."}})
)
server = mocks.MockServer(stripe.create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment, {"payments": mocks.create_vendor_provider(deployment, "stripe", server.url)}
    )
    charge = {"amount_cents": 1000, "currency": "usd", "payment_method": "pm_1"}
    mocks.request_effect(deployment, "project", "payments", "cus_overdue", charge, ttl_ms=5000)
    mocks.request_effect(deployment, "project", "payments", "cus_cancelled", charge)
    support.require_precondition(mocks.wait_for_outcomes(deployment, "project", 1, 40), "the first charge expires")
    support.require_precondition(len(stripe.intents) == 2, "both intents are created")
    deployment.request_json(
        f"/v1/obligations/{mocks.list_open_obligations(deployment, 'project')[0]['obligation_id']}/cancel", {}
    )
    outcomes = mocks.wait_for_outcomes(deployment, "project", 2, 30)
    support.wait_until(lambda: all(intent["status"] == "canceled" for intent in stripe.intents.values()), 20)
mocks.finish_check(
    (["expired/deadline", "expired/cancelled"], ["canceled", "canceled"]),
    (mocks.describe_outcomes(outcomes), [intent["status"] for intent in stripe.intents.values()]),
)
