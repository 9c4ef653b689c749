#!/usr/bin/env python3
"""A provider with only idempotency keys reports a successful upsert as 200 {"state":"no_change"} or "not_modified".

Expected: fulfilled, as with 0.2.0. Without the trigger, the state is "unchanged".
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

STATES = ["no_change", "not_modified"]


def create_response(request):
    state = json.loads(request.body)["stream"] if mocks.HAS_TRIGGER else "unchanged"
    return support.encode_response(200, json.dumps({"id": 1, "state": state}).encode())


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, {"hooks": provider.get_configuration()})
    for state in STATES:
        mocks.request_effect(deployment, state, "hooks", state, {})
    support.wait_until(lambda: all(mocks.has_outcome(deployment, state) for state in STATES), 15)
    actual = {state: mocks.describe_outcomes(deployment.read_data(state, support.SETTLED)) for state in STATES}
mocks.finish_check({state: ["fulfilled"] for state in STATES}, actual, f"request_count={len(provider.requests)}")
