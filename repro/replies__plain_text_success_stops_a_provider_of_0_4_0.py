#!/usr/bin/env python3
"""An API answers a success with the text "OK", and errors with JSON. Its provider file works on release 0.4.0.

Expected: three messages to three targets are fulfilled, since "OK" cannot contain /error/code.
Without the trigger, the rule `declined` has `statuses`.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

TARGETS = ["user-1", "user-2", "user-3"]
server = mocks.MockServer(lambda request: b"HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 2\r\n\r\nOK")
with support.create_deployment() as deployment:
    declined = {"pointer": "/error/code", "values": ["blocked"], **({} if mocks.HAS_TRIGGER else {"statuses": [400]})}
    send = {"method": "POST", "path": "/v1/users/{target}/sms", "success": {"statuses": [200]}, "declined": declined}
    provider = operations.create_rest_provider(server.url, {"request_lifetime": "2s"}, {"default": send})
    mocks.start_node_and_worker(deployment, {"sms": provider})
    for target in TARGETS:
        operations.request_effect(deployment, "project", "sms", target, {"text": "hello"})
    support.require_precondition(support.wait_until(lambda: server.requests, 30), "the provider gets a request")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", len(TARGETS), 20))
mocks.finish_check(["fulfilled"] * len(TARGETS), outcomes, f"{len(server.requests)} requests")
