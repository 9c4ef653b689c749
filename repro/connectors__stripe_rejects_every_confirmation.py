#!/usr/bin/env python3
"""Five valid charges go to a Stripe mock that enforces one rule of Stripe's changelog for API version 2023-08-16.

https://docs.stripe.com/changelog/2023-08-16/automatic-payment-methods says of a PaymentIntent with
automatic_payment_methods: "When confirming a PaymentIntent, you can't use error_on_requires_action. Use
payment_method_types with error_on_requires_action". The mock answers such a confirmation with 400 invalid_request_error.

Expected: the five charges are fulfilled. Without the trigger, the mock ignores the rule, as StripeChargeMock does.
refusal_timeout is 20 s instead of 24 h, to show the final outcome.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

CHARGE_COUNT = 5


def check_confirmation(intent, form):
    if (
        mocks.HAS_TRIGGER
        and (intent["automatic_payment_methods"] or {}).get("enabled")
        and form.get("error_on_requires_action") == "true"
    ):
        return 400, {
            "error": {
                "type": "invalid_request_error",
                "param": "error_on_requires_action",
                "message": "error_on_requires_action cannot be used with automatic_payment_methods.",
            }
        }
    return None


stripe = mocks.StripeMock()
stripe.check_confirmation = check_confirmation
server = mocks.MockServer(stripe.create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment, {"payments": mocks.create_vendor_provider(deployment, "stripe", server.url, refusal_timeout="20s")}
    )
    for index in range(CHARGE_COUNT):
        mocks.request_effect(
            deployment,
            "project",
            "payments",
            f"cus_{index}",
            {"amount_cents": 1000, "currency": "usd", "payment_method": f"pm_{index}"},
        )
    outcomes = mocks.wait_for_outcomes(deployment, "project", CHARGE_COUNT, 70)
charged_count = sum(intent["status"] == "succeeded" for intent in stripe.intents.values())
mocks.finish_check(
    ["fulfilled"] * CHARGE_COUNT, mocks.describe_outcomes(outcomes), f"{charged_count} customers charged"
)
