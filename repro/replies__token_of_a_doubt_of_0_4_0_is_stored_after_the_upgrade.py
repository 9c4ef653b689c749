#!/usr/bin/env python3
"""A call is in doubt during the upgrade. Its resend gets the stored reply, which echoes the first resolved token.

The resolver issues a new token for each request. See replies_support for PREVIOUS_DISTRIBUTION.
Expected: no token is in the stream. Without the trigger, the upgrade precedes the call, and the node only restarts.
"""
import json
import secrets
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import replies_support as replies
import support

issued_tokens = []
is_provider_healthy = False


def create_token_response(request):
    issued_tokens.append("token-" + secrets.token_hex(20))
    return mocks.encode_json(200, {"token": issued_tokens[-1], "account_id": "shop-a"})


def create_response(request):
    stored_reply = {"id": 1, "request": {"authorization": server.requests[0].headers["Authorization"]}}
    return mocks.encode_json(200, stored_reply) if is_provider_healthy else None


server = mocks.MockServer(create_response)
resolver = mocks.MockServer(create_token_response, support.PROVIDER_PORT + 1)
with support.create_deployment() as deployment:
    provider = {
        "connector": "http",
        "url": f"{server.url}/effects",
        "contract": {"key_retention": "24h"},
        "credentials": {"url": f"{resolver.url}/tokens"},
    }
    replies.start_previous_release(deployment, {"shop": provider})
    support.require_precondition(mocks.HAS_TRIGGER or replies.restart_node(deployment), "the upgraded node starts")
    operations.request_effect(deployment, "project", "shop", "customer-1", {"cents": 1200}, account="acme")
    support.require_precondition(support.wait_until(lambda: len(server.requests) > 1, 30), "the call is in doubt")
    support.require_precondition(replies.restart_node(deployment), "the node starts again")
    is_provider_healthy = True
    support.require_precondition(mocks.wait_for_outcomes(deployment, "project", 1, 60), "the obligation settles")
    records = json.dumps(deployment.read_stream("project"))
mocks.finish_check(0, sum(token in records for token in issued_tokens), "resolved tokens in the stream")
