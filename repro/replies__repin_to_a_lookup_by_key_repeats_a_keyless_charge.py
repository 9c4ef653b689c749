#!/usr/bin/env python3
"""A charge without a key has taken effect and is in doubt, when the operator follows "Put {key} into a lookup".

The new settings have a renewed token of the same account, send the key in a header, and look the charge up by it.
The contract, the method, the path and the body stay the same. The operator repins.
Expected: one charge. The repin may be refused, or the doubt may stay open. Without the trigger, only the token changes.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

NEW_TOKEN = "new-token-0123456789"
charges = []


def create_response(request):
    is_first = request is server.requests[0]
    if not is_first and request.headers["Authorization"] != f"Bearer {NEW_TOKEN}":
        return mocks.encode_json(401, {})
    if request.method == "GET":
        return mocks.encode_json(200, {"data": [item for item in charges if request.query.items() <= item.items()]})
    charges.append({"reference": request.headers["X-Reference"], "order": operations.parse_body(request)["order"]})
    return None if is_first else mocks.encode_json(201, {"id": "charge"})


def create_providers(token_name, token, uses_key):
    charge = {
        "method": "POST",
        "path": "/v1/customers/{target}/charges",
        "success": {"statuses": [201]},
        "lookup": {
            "path": "/v1/charges?reference={key}" if uses_key else "/v1/charges?order={payload.order}",
            "success": {"pointer": "/data/0", "exists": True},
            "absent": {"pointer": "/data", "empty": True},
        },
        **({"idempotency_key": {"header": "X-Reference"}} if uses_key else {}),
    }
    contract = {"request_lifetime": "2s", "lookup_lag": "0s", "lookup_retention": "30d"}
    reference = operations.write_secret(deployment, token_name, token)
    return {"shop": operations.create_rest_provider(server.url, contract, {"default": charge}, token=reference)}


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, create_providers("old-token", "old-token-0123456789", False))
    operations.request_effect(deployment, "project", "shop", "customer-1", {"order": "order-1", "cents": 1200})
    support.require_precondition(support.wait_until(lambda: len(server.requests) > 1, 30), "the charge is in doubt")
    operations.apply_providers(deployment, create_providers("new-token", NEW_TOKEN, mocks.HAS_TRIGGER))
    support.wait_until(lambda: operations.get_waiting_reason(deployment, "project") == "outdated_settings", 20)
    repin = deployment.run_command("providers", "repin", "shop")
    print(f"providers repin: exit status {repin.returncode}: {repin.stdout}{repin.stderr}")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 40))
    support.require_precondition(outcomes or mocks.HAS_TRIGGER, "the obligation settles within 40 s")
mocks.finish_check(1, len(charges), f"charges {charges}; outcomes {outcomes}")
