#!/usr/bin/env python3
"""A node of 0.4.0 has a contract with only request_lifetime and enforces_deadline, which that manual allows.

It is upgraded as the changelog says, which names no change to the file. See replies_support for PREVIOUS_DISTRIBUTION.
Expected: the node starts. Without the trigger, the contract lacks enforces_deadline.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import replies_support as replies
import support

server = mocks.MockServer(lambda request: mocks.encode_json(200, {}))
with support.create_deployment() as deployment:
    contract = {"request_lifetime": "2m", **({"enforces_deadline": True} if mocks.HAS_TRIGGER else {})}
    replies.start_previous_release(deployment, {"shop": {"connector": "http", "url": server.url, "contract": contract}})
    has_started = replies.restart_node(deployment)
mocks.finish_check(True, has_started, "the upgraded node starts")
