#!/usr/bin/env python3
"""A complete reply of 60 bytes has the type application/x-ndjson. Release 0.4.0 stores its text as the result.

Expected: the outcome has the whole text. Without the trigger, the same lines are server-sent events.
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

LINES = ['{"response":"Hello"}', '{"response":" world","done":true}']
text = "".join(f"{line}\n" if mocks.HAS_TRIGGER else f"data: {line}\n\n" for line in LINES)
content_type = "application/x-ndjson" if mocks.HAS_TRIGGER else "text/event-stream"
response = f"HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nContent-Length: {len(text)}\r\n\r\n{text}"
server = mocks.MockServer(lambda request: response.encode())
with support.create_deployment() as deployment:
    generate = {"method": "POST", "path": "/v1/models/{target}/generate", "success": {"statuses": [200]}}
    contract = {"repeatable": True, "request_lifetime": "2m"}
    provider = operations.create_rest_provider(server.url, contract, {"default": generate})
    mocks.start_node_and_worker(deployment, {"model": provider})
    operations.request_effect(deployment, "project", "model", "small", {"prompt": "text"})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 30)
    support.require_precondition(outcomes, "the obligation settles within 30 s")
mocks.finish_check(repr(text), repr(outcomes[0].get("result")), f"the result; the outcome is {outcomes[0]}")
