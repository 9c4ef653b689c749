#!/usr/bin/env python3
"""A provider applies each request, and answers 200 with the changed object, which has a field named "state".

- keys: the contract has only keys, and the state is "unblocked", which contains the word "blocked".
- lookup: the contract also has a lookup, which answers "applied". The state is "cancelled", of a subscription.
- abort: the contract also has an abort, which answers "applied". The state is "CA", of an address.

Expected: each is fulfilled within 20 s, as on c278b74. Without the trigger, the field is named "status".
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

CASES = {"keys": ("unblocked", {}), "lookup": ("cancelled", {"lookup_lag": "1s"}), "abort": ("CA", {"abort": True})}


def create_response(request):
    case, *key_segments = request.path.split("/")[1:]
    if key_segments:
        return mocks.encode_json(200, {"state": "applied", "result": {"id": 1}})
    return mocks.encode_json(200, {"id": 1, "state" if mocks.HAS_TRIGGER else "status": CASES[case][0]})


server = mocks.MockServer(create_response)
providers = {
    case: {"connector": "http", "url": f"{server.url}/{case}", "contract": {"key_retention": "24h", **contract}}
    for case, (_, contract) in CASES.items()
}
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, providers)
    for case in CASES:
        mocks.request_effect(deployment, case, case, case, {})
    support.wait_until(lambda: all(mocks.has_outcome(deployment, case) for case in CASES), 20)
    actual = {case: mocks.describe_outcomes(deployment.read_data(case, support.SETTLED)) for case in CASES}
send_count = sum(request.path.count("/") == 1 for request in server.requests)
detail = f"sends={send_count} lookups_and_aborts={len(server.requests) - send_count}"
mocks.finish_check({case: ["fulfilled"] for case in CASES}, actual, detail)
