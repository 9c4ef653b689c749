#!/usr/bin/env python3
"""An order's first charge is declined. Its second, with another card, takes 8 s, which is within request_lifetime.

The lookup names no key, and shows the order's payment state, which is "failed" until the second charge has ended.
Expected: an obligation whose charge takes effect is not `declined`.
Without the trigger, the order has no earlier charge, so its state is "unpaid".
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

DELAY_S = 8
order_state = "unpaid"
charge_finished = threading.Event()


def create_response(request):
    global order_state
    if request.method == "POST" and operations.parse_body(request)["card"] == "expired":
        order_state = "failed"
    elif request.method == "POST":
        time.sleep(DELAY_S)
        order_state = "paid"
        charge_finished.set()
    return mocks.encode_json(200, {"state": order_state})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    rules = {
        "success": {"pointer": "/state", "values": ["paid"]},
        "declined": {"pointer": "/state", "values": ["failed"]},
    }
    lookup = {"path": "/v1/orders/{target}", "absent": {"pointer": "/state", "values": ["unpaid"]}, **rules}
    charge = {"method": "POST", "path": "/v1/orders/{target}/pay", "lookup": lookup, **rules}
    contract = {"request_lifetime": "20s", "lookup_lag": "0s", "lookup_retention": "30d"}
    provider = operations.create_rest_provider(server.url, contract, {"default": charge}, call_timeout="1s")
    mocks.start_node_and_worker(deployment, {"shop": provider})
    cards = ["expired", "valid"] if mocks.HAS_TRIGGER else ["valid"]
    for card in cards:
        operations.request_effect(deployment, "project", "shop", "order-1", {"card": card})
    support.require_precondition(charge_finished.wait(60), "the valid card is charged")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", len(cards), 60))
    support.require_precondition(len(outcomes) == len(cards), f"each obligation settles, actual {outcomes}")
mocks.finish_check(False, "declined" in outcomes[-1], f"declined although the order is paid; outcomes {outcomes}")
