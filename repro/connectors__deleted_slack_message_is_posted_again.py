#!/usr/bin/env python3
"""Slack posts a message but answers with 500, and somebody deletes the message before the lookup.

Expected: Slack gets one post, and the doubt ends as outcome_unknown.
Without the trigger, the message is not deleted, so the obligation is fulfilled.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

posts = []
slack = mocks.SlackMock()


def create_response(request):
    if "chat.postMessage" not in request.path:
        return slack.create_response(request)
    posts.append(request)
    response = slack.create_response(request)
    if mocks.HAS_TRIGGER:
        slack.messages.clear()
    return mocks.encode_json(500, {}) if len(posts) == 1 else response


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    contract = {"request_lifetime": "2s", "lookup_lag": "1s"}
    provider = mocks.create_vendor_provider(deployment, "slack", f"{server.url}/api", contract=contract)
    mocks.start_node_and_worker(deployment, {"chat": provider})
    mocks.request_effect(deployment, "project", "chat", "C0001", {"text": "Deployed"})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 40)
    support.require_precondition(outcomes, "the obligation settles within 40 s")
expected_outcome = "failed/outcome_unknown" if mocks.HAS_TRIGGER else "fulfilled"
mocks.finish_check((1, [expected_outcome]), (len(posts), mocks.describe_outcomes(outcomes)), "posts and outcomes")
