#!/usr/bin/env python3
"""A proxy answers sends with its sign-in page, both before the upgrade and once after it. Lookups answer `absent`.

The provider has keys and a lookup. See replies_support for PREVIOUS_DISTRIBUTION.
Expected: once the proxy is repaired, the obligation is resent and fulfilled.
Without the trigger, the node restarts on 0.4.0.
"""
import sys
import time

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import replies_support as replies
import support

SIGN_IN_PAGE = b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: 20\r\n\r\n<html>Sign in</html>"
has_restarted = False
page_counts = {"before": 0, "after": 0}
charges = []


def create_response(request):
    if request.method == "GET":
        # Lookups fail until the restart has ended, so that 0.4.0 makes only one send.
        return mocks.encode_json(200 if has_restarted else 503, {"found": bool(charges)})
    if page_counts["after"]:
        charges.append(request)
        return mocks.encode_json(200, {"found": True})
    page_counts["after" if has_restarted else "before"] += 1
    return SIGN_IN_PAGE


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    success = {"pointer": "/found", "values": [True]}
    absent = {"pointer": "/found", "values": [False]}
    charge = {
        "method": "POST",
        "path": "/v1/customers/{target}/charges",
        "idempotency_key": {"header": "Idempotency-Key"},
        "success": success,
        "lookup": {"path": "/v1/charges/{key}", "success": success, "absent": absent},
    }
    contract = {"key_retention": "24h", "lookup_lag": "0s", "lookup_retention": "30d"}
    provider = operations.create_rest_provider(server.url, contract, {"default": charge})
    replies.start_previous_release(deployment, {"shop": provider})
    operations.request_effect(deployment, "project", "shop", "customer-1", {"cents": 1200})
    support.require_precondition(
        support.wait_until(
            lambda: any(item["accepted"] for item in mocks.list_open_obligations(deployment, "project")), 30
        ),
        "the sign-in page is recorded",
    )
    support.require_precondition(replies.restart_node(deployment, mocks.HAS_TRIGGER), "the node starts again")
    time.sleep(3)  # Each partition commits the new feature version after the cluster.
    has_restarted = True
    support.require_precondition(support.wait_until(lambda: page_counts["after"], 45), "the obligation is resent")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 40))
methods = [request.method for request in server.requests]
mocks.finish_check(["fulfilled"], outcomes, f"{methods.count('POST')} sends, {methods.count('GET')} lookups")
