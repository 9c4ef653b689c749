#!/usr/bin/env python3
"""A Slack post is stored with its key, and its reply is lost. The first page of the history, of about 2 MB, has the key.

The channel has 180 older and 19 newer reports of another bot, each with 30 blocks of 6 fields (Slack allows 50 and 10).
Expected: fulfilled, with one message. Without the trigger, a report has 10 blocks.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BLOCK = {
    "type": "section",
    "block_id": "b",
    "fields": [{"type": "mrkdwn", "text": "*api* passed", "verbatim": False}] * 6,
}
slack = mocks.SlackMock()


def add_reports(count):
    for _ in range(count):
        slack.add_message("Build report", bot_id="BOTHER", blocks=[BLOCK] * (30 if mocks.HAS_TRIGGER else 10))


def create_response(request):
    response = slack.create_response(request)
    if request.method == "GET":
        return response
    add_reports(19)
    return mocks.encode_json(503, {"ok": False, "error": "service_unavailable"})


add_reports(180)
server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    contract = {"request_lifetime": "3s", "lookup_lag": "1s"}
    chat = mocks.create_vendor_provider(deployment, "slack", f"{server.url}/api", call_timeout="3s", contract=contract)
    mocks.start_node_and_worker(deployment, {"chat": chat})
    mocks.request_effect(deployment, "project", "chat", "C0123ABCD", {"text": "Deploy finished"})
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 30))
    detail = str([item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")])
mocks.finish_check((["fulfilled"], 1), (outcomes, sum("metadata" in message for message in slack.messages)), detail)
