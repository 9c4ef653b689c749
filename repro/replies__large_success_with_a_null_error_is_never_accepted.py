#!/usr/bin/env python3
"""A model's successful reply of 2 MB is strict JSON, and has "error": null. `declined` points at /error/code.

Expected: the call is fulfilled after one request. Without the trigger, the reply has no field "error".
"""
import sys

sys.dont_write_bytecode = True
import connectors_operations_support as operations
import connectors_support as mocks
import support

reply = {"id": "r-1", **({"error": None} if mocks.HAS_TRIGGER else {}), "data": [[0.123456] * 1000] * 200}
server = mocks.MockServer(lambda request: mocks.encode_json(200, reply))
with support.create_deployment() as deployment:
    embed = {
        "method": "POST",
        "path": "/v1/models/{target}/embeddings",
        "success": {"statuses": [200]},
        "declined": {"pointer": "/error/code", "values": ["content_filter"]},
    }
    contract = {"repeatable": True, "request_lifetime": "2m"}
    provider = operations.create_rest_provider(server.url, contract, {"default": embed})
    mocks.start_node_and_worker(deployment, {"model": provider})
    operations.request_effect(deployment, "project", "model", "small", {"input": "text"})
    support.require_precondition(support.wait_until(lambda: server.requests, 30), "the provider gets the request")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "project", 1, 20))
mocks.finish_check((["fulfilled"], 1), (outcomes, len(server.requests)), "outcomes and the number of requests")
