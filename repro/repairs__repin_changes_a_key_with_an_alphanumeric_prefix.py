#!/usr/bin/env python3
"""A charge with the header `Idempotency-Key: "INV{payload.number}"` has taken effect, and its reply is lost.

The operator renews the token of the same account, changes the prefix to "INVOICE", and repins.
Expected: one charge. The repin must be refused, because it changes the request's key.
Without the trigger, both prefixes end with a hyphen.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

NEW_TOKEN = "new-token-0123456789"
SEPARATOR = "" if mocks.HAS_TRIGGER else "-"
charged_keys = set()


def create_response(request):
    is_first = request is server.requests[0]
    if not is_first and request.headers["Authorization"] != f"Bearer {NEW_TOKEN}":
        return mocks.encode_json(401, {})
    charged_keys.add(request.headers["Idempotency-Key"])
    return None if is_first else mocks.encode_json(201, {"id": "charge"})


def create_providers(token_name, token, prefix):
    charge = {
        "method": "POST",
        "path": "/v1/customers/{target}/charges",
        "headers": {"Idempotency-Key": prefix + SEPARATOR + "{payload.number}"},
        "idempotent": True,
        "success": {"statuses": [201]},
    }
    contract = {"key_retention": "24h", "request_lifetime": "2s"}
    reference = operations.write_secret(deployment, token_name, token)
    return {"shop": operations.create_rest_provider(server.url, contract, {"default": charge}, token=reference)}


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, create_providers("old-token", "old-token-0123456789", "INV"))
    operations.request_effect(deployment, "project", "shop", "customer-1", {"number": 1042, "cents": 1200})
    support.require_precondition(support.wait_until(lambda: len(server.requests) > 1, 30), "the charge is in doubt")
    operations.apply_providers(deployment, create_providers("new-token", NEW_TOKEN, "INVOICE"))
    support.wait_until(lambda: operations.get_waiting_reason(deployment, "project") == "outdated_settings", 20)
    repin = deployment.run_command("providers", "repin", "shop")
    print(f"providers repin: exit status {repin.returncode}: {repin.stdout}{repin.stderr}")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 20))
mocks.finish_check(1, len(charged_keys), f"charged keys {sorted(charged_keys)}; outcomes {outcomes}")
