#!/usr/bin/env python3
"""Slack posts a message but answers with 500, and somebody deletes the message before the lookup.

Expected: Slack gets one post. Without the trigger, the contract has no `lookup_lag`, so the doubt ends as outcome_unknown.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

posts = []


def create_response(request):
    if "chat.postMessage" not in request.path:
        return mocks.encode_json(200, {"ok": True, "messages": []})
    posts.append(request)
    return mocks.encode_json(500, {}) if len(posts) == 1 else mocks.encode_json(200, {"ok": True, "ts": "1.1"})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    contract = {"request_lifetime": "2s"} | ({"lookup_lag": "1s"} if mocks.HAS_TRIGGER else {})
    provider = mocks.create_vendor_provider(deployment, "slack", f"{server.url}/api", contract=contract)
    mocks.start_node_and_worker(deployment, {"chat": provider})
    mocks.request_effect(deployment, "project", "chat", "C0001", {"text": "Deployed"})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 40)
    support.require_precondition(outcomes, "the obligation settles within 40 s")
mocks.finish_check(1, len(posts), f"outcomes={mocks.describe_outcomes(outcomes)}")
