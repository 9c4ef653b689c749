#!/usr/bin/env python3
"""A provider with only keys applies a request, and answers with 200 and an HTML page whose text has ", state:".

Expected: the obligation is fulfilled, as on 0.2.0. Without the trigger, the page says "region" instead.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BODY = b"<html><p>Order saved. City: Austin, %s: TX</p></html>" % (b"state" if mocks.HAS_TRIGGER else b"region")
RESPONSE = support.encode_response(200, BODY).replace(b"application/json", b"text/html")

server = mocks.MockServer(lambda request: RESPONSE)
with support.create_deployment() as deployment:
    configuration = {"connector": "http", "url": f"{server.url}/orders", "contract": {"key_retention": "24h"}}
    mocks.start_node_and_worker(deployment, {"orders": configuration})
    mocks.request_effect(deployment, "order", "orders", "customer", {})
    support.require_precondition(support.wait_until(lambda: server.requests, 30), "the request is sent")
    outcomes = mocks.wait_for_outcomes(deployment, "order", 1, 10)
mocks.finish_check(["fulfilled"], mocks.describe_outcomes(outcomes), f"send_count={len(server.requests)}")
