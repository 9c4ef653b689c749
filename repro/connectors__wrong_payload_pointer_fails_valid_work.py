#!/usr/bin/env python3
"""An operator applies a Stripe provider whose payload_pointer has a typo, and corrects it 5 s later.

Twenty valid charges are recorded in between.

Expected: they wait and are then fulfilled. docs/reference/connectors.md: "A rejection that configuration could also cause is a
refusal, which waits for a correction". Without the trigger, the typo is in the path of the token's file instead.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

CHARGE_COUNT = 20
stripe = mocks.StripeMock()
server = mocks.MockServer(stripe.create_response)
with support.create_deployment() as deployment:
    provider = mocks.create_vendor_provider(deployment, "stripe", server.url)
    mocks.start_node_and_worker(deployment, {"payments": provider})
    typo = {"payload_pointer": "/paylaod"} if mocks.HAS_TRIGGER else {"token": provider["token"] + "x"}
    support.require_precondition(
        deployment.apply_providers({"payments": {**provider, **typo}}).returncode == 0, "apply"
    )
    time.sleep(1)
    for index in range(CHARGE_COUNT):
        mocks.request_effect(
            deployment,
            "project",
            "payments",
            f"cus_{index}",
            {"amount_cents": 1000, "currency": "usd", "payment_method": f"pm_{index}"},
        )
    time.sleep(5)
    support.require_precondition(deployment.apply_providers({"payments": provider}).returncode == 0, "apply")
    outcomes = mocks.wait_for_outcomes(deployment, "project", CHARGE_COUNT, 60)
mocks.finish_check(
    {"fulfilled": CHARGE_COUNT},
    dict(collections.Counter(mocks.describe_outcomes(outcomes))),
    outcomes[0].get("message", "") if outcomes else "",
)
