#!/usr/bin/env python3
"""A proxy answers one send with its HTML sign-in page and 200. The API answers with 200 and JSON, also for a decline.

The operation has `success: {statuses: [200]}`, and a `declined` rule with a pointer, which the page cannot decide.
Expected: the message is not `fulfilled` unless the API has received it.
Without the trigger, the page has a style sheet, and so a brace.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

STYLE = b"" if mocks.HAS_TRIGGER else b"<style>body {margin: 0}</style>"
PAGE = b'<!DOCTYPE html><html>%s<form action="/login">Sign in <input name="user"></form></html>' % STYLE
messages = []


def create_response(request):
    if request is server.requests[0]:
        return b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s" % (len(PAGE), PAGE)
    messages.append(request.body)
    return mocks.encode_json(200, {"id": "message-1"})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    send = {
        "method": "POST",
        "path": "/v1/users/{target}/sms",
        "idempotency_key": {"header": "Idempotency-Key"},
        "success": {"statuses": [200]},
        "declined": {"pointer": "/error/code", "values": ["blocked"]},
    }
    provider = operations.create_rest_provider(server.url, {"key_retention": "24h"}, {"default": send})
    mocks.start_node_and_worker(deployment, {"sms": provider})
    operations.request_effect(deployment, "project", "sms", "user-1", {"text": "hello"})
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 60))
    support.require_precondition(outcomes, "the obligation settles within 60 s")
mocks.finish_check(outcomes.count("fulfilled"), len(messages), f"messages at the API; outcomes {outcomes}")
