#!/usr/bin/env python3
"""A lane deletes a cart and creates it again. Both operations are `idempotent`, and their lookups name no key.

The DELETE is delayed for 12 s, which is within request_lifetime. Meanwhile the provider removes the cart by itself, so
one lookup shows the state "deleting" (pending), and the next shows that it is gone (success).
Expected: the lane is held until the DELETE has lapsed, so the new cart exists in the end.
Without the trigger, the first lookup already shows that the cart is gone.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

DELAY_S = 12
cart_state = "deleting" if mocks.HAS_TRIGGER else "missing"
writes = []
delete_finished = threading.Event()


def create_response(request):
    global cart_state
    if request.method == "GET":
        response = mocks.encode_json(200, {"state": cart_state})
        cart_state = "missing" if cart_state == "deleting" else cart_state
        return response
    if request.method == "DELETE":
        time.sleep(DELAY_S)
    cart_state = "missing" if request.method == "DELETE" else "open"
    writes.append(request.method)
    if request.method == "DELETE":
        delete_finished.set()
    return mocks.encode_json(200, {"state": cart_state})


def create_operation(method, success_state, pending_state, absent_state):
    success = {"pointer": "/state", "values": [success_state]}
    pending = {"pointer": "/state", "values": [pending_state]}
    absent = {"pointer": "/state", "values": [absent_state]}
    return {
        "method": method,
        "path": "/v1/carts/{target}",
        "idempotent": True,
        "success": success,
        "pending": pending,
        "lookup": {"path": "/v1/carts/{target}", "success": success, "pending": pending, "absent": absent},
    }


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    contract = {"request_lifetime": "20s", "lookup_lag": "0s", "lookup_retention": "30d"}
    cart_operations = {
        "delete": create_operation("DELETE", "missing", "deleting", "open"),
        "create": create_operation("PUT", "open", "creating", "missing"),
    }
    provider = operations.create_rest_provider(server.url, contract, cart_operations, call_timeout="1s")
    mocks.start_node_and_worker(deployment, {"shop": provider})
    for operation in ("delete", "create"):
        operations.request_effect(deployment, "project", "shop", "cart-1", {}, operation=operation)
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 2, 90))
    support.require_precondition(outcomes == ["fulfilled"] * 2, f"both obligations are fulfilled, actual {outcomes}")
    support.require_precondition(delete_finished.wait(30), "the provider executes the DELETE")
mocks.finish_check("open", cart_state, f"the cart's final state; the provider executed {writes}; outcomes {outcomes}")
