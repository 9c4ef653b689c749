#!/usr/bin/env python3
"""An order's first charge is declined. The provider answers its second with "processing", and pays it 1 s later.

The lookup names no key, and shows the order's state as of 8 s ago, which is within the declared lookup_lag of 10 s.
Expected: the charge that takes effect is `fulfilled`, and not `declined`.
Without the trigger, the lookup shows the current state.
"""
import sys
import time

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

LAG_S = 8 if mocks.HAS_TRIGGER else 0
states_by_time = {float("-inf"): "unpaid"}


def get_state(monotonic_s):
    return states_by_time[max(start_s for start_s in list(states_by_time) if start_s <= monotonic_s)]


def create_response(request):
    now_s = time.monotonic()
    if request.method == "GET":
        return mocks.encode_json(200, {"state": get_state(now_s - LAG_S)})
    if operations.parse_body(request)["card"] == "expired":
        states_by_time[now_s] = "failed"
    else:
        states_by_time.update({now_s: "processing", now_s + 1: "paid"})
    return mocks.encode_json(200, {"state": get_state(now_s)})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    rules = {
        "success": {"pointer": "/state", "values": ["paid"]},
        "pending": {"pointer": "/state", "values": ["processing"]},
        "declined": {"pointer": "/state", "values": ["failed"]},
    }
    lookup = {"path": "/v1/orders/{target}", "absent": {"pointer": "/state", "values": ["unpaid"]}, **rules}
    charge = {"method": "POST", "path": "/v1/orders/{target}/pay", "lookup": lookup, **rules}
    contract = {"request_lifetime": "5s", "lookup_lag": "10s", "lookup_retention": "30d"}
    provider = operations.create_rest_provider(server.url, contract, {"default": charge}, call_timeout="5s")
    mocks.start_node_and_worker(deployment, {"shop": provider})
    operations.request_effect(deployment, "project", "shop", "order-1", {"card": "expired"})
    support.require_precondition(
        support.wait_until(lambda: get_state(time.monotonic() - LAG_S) == "failed", 40), "a lookup shows the decline"
    )
    operations.request_effect(deployment, "project", "shop", "order-1", {"card": "valid"})
    support.require_precondition(
        support.wait_until(lambda: get_state(time.monotonic()) == "paid", 30), "the valid card is charged"
    )
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 2, 60))
mocks.finish_check(["failed/declined", "fulfilled"], outcomes, "the order is paid")
