#!/usr/bin/env python3
"""A provider rejects a request with 200 and {"state":"rejected"}. Its framework adds a warning and a trailing comment.

Expected: the obligation is not fulfilled. Without the trigger, the body has only the warning.
"""
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BODY = b'<br /><b>Warning</b>: Undefined index<br />{"state":"rejected"}' + (
    b"<!-- 12 ms -->" if mocks.HAS_TRIGGER else b""
)

server = mocks.MockServer(lambda request: support.encode_response(200, BODY))
with support.create_deployment() as deployment:
    configuration = {"connector": "http", "url": f"{server.url}/charges", "contract": {"key_retention": "24h"}}
    mocks.start_node_and_worker(deployment, {"payments": configuration})
    mocks.request_effect(deployment, "order", "payments", "customer", {})
    support.require_precondition(support.wait_until(lambda: server.requests, 30), "the request is sent")
    time.sleep(3)
    outcomes = [data["outcome"] for data in deployment.read_data("order", support.SETTLED)]
mocks.finish_check(False, "fulfilled" in outcomes, f"outcomes={outcomes}")
