#!/usr/bin/env python3
"""On 0.4.0, `providers apply` has stored an `idempotent` operation without request_lifetime, as in that manual.

After the upgrade, one request gets a 503, and its resend succeeds. See replies_support for PREVIOUS_DISTRIBUTION.
Expected: within 40 s the lane continues, or the status names the missing request_lifetime.
Without the trigger, the first request succeeds.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import replies_support as replies
import support

server = mocks.MockServer(
    lambda request: mocks.encode_json(503 if mocks.HAS_TRIGGER and request is server.requests[0] else 200, {})
)
with support.create_deployment() as deployment:
    set_plan = {"method": "PUT", "path": "/v1/plans/{target}", "idempotent": True, "success": {"statuses": [200]}}
    provider = operations.create_rest_provider(server.url, {"key_retention": "24h"}, {"default": set_plan})
    replies.start_previous_release(deployment, {})
    operations.apply_providers(deployment, {"shop": provider})
    support.require_precondition(replies.restart_node(deployment), "the upgraded node starts")
    for plan in ("basic", "pro"):
        operations.request_effect(deployment, "project", "shop", "customer-1", {"plan": plan})
    support.require_precondition(mocks.wait_for_outcomes(deployment, "project", 1, 40), "the first obligation settles")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 2, 40))
    waiting_reason = operations.get_waiting_reason(deployment, "project")
    status = deployment.run_command("cluster", "status").stdout
mocks.finish_check(
    True,
    outcomes == ["fulfilled"] * 2 or "request_lifetime" in status,
    f"the lane continues or the status names the cause; outcomes {outcomes}; waiting_reason {waiting_reason}",
)
