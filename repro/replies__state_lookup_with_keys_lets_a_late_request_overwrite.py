#!/usr/bin/env python3
"""A lane sets a plan to "basic", which it already is, and then to "pro". The provider has keys, and a lookup by state.

A proxy delays the first request for 8 s. The contract has no request_lifetime, which keys make unnecessary,
and `caches_errors` makes the lookup precede the resend.
Expected: the plan ends as "pro". Without the trigger, the lookup names the key.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

DELAY_S = 8
plans = ["basic"]
applied_keys = set()
first_request_finished = threading.Event()


def create_response(request):
    if request.method == "GET":
        name = request.path.rpartition("/")[2]
        return mocks.encode_json(200, {"found": name == plans[-1] or name in applied_keys})
    is_first = request is server.requests[0]
    if is_first:
        time.sleep(DELAY_S)
    if request.headers["Idempotency-Key"] not in applied_keys:
        applied_keys.add(request.headers["Idempotency-Key"])
        plans.append(operations.parse_body(request)["plan"])
    if is_first:
        first_request_finished.set()
    return mocks.encode_json(200, {})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    set_plan = {
        "method": "PUT",
        "path": "/v1/customers/{target}/plan",
        "idempotency_key": {"header": "Idempotency-Key"},
        "success": {"statuses": [200]},
        "lookup": {
            "path": "/v1/customers/{target}/plans/{payload.plan}" if mocks.HAS_TRIGGER else "/v1/requests/{key}",
            "success": {"pointer": "/found", "values": [True]},
            "absent": {"pointer": "/found", "values": [False]},
        },
    }
    contract = {"key_retention": "24h", "caches_errors": True, "lookup_lag": "0s", "lookup_retention": "30d"}
    provider = operations.create_rest_provider(server.url, contract, {"default": set_plan}, call_timeout="1s")
    mocks.start_node_and_worker(deployment, {"shop": provider})
    for plan in ("basic", "pro"):
        operations.request_effect(deployment, "project", "shop", "customer-1", {"plan": plan})
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 2, 60))
    support.require_precondition(outcomes == ["fulfilled"] * 2, f"both obligations are fulfilled, actual {outcomes}")
    support.require_precondition(first_request_finished.wait(30), "the provider gets the first request")
mocks.finish_check("pro", plans[-1], f"the final plan; the provider wrote {plans[1:]}; outcomes {outcomes}")
