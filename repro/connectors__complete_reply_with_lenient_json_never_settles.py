#!/usr/bin/env python3
"""A provider with idempotency keys applies each request, and answers 200 with a complete body that has no state.

The body has a Content-Length and the type application/json, but is not strict JSON: NaN as Python's json.dumps writes it,
an unquoted id, or a short sentence. Expected: fulfilled ("Any other 2xx"). Without the trigger, each body is strict JSON.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BODIES = {
    "nan": json.dumps({"id": 1, "score": float("nan")}),
    "id": "550e8400-e29b-41d4-a716-446655440000",
    "text": "OK, thanks",
}


def create_response(request):
    body = BODIES[json.loads(request.body)["stream"]]
    return support.encode_response(200, (body if mocks.HAS_TRIGGER else json.dumps(body)).encode())


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, {"hooks": provider.get_configuration()})
    for case in BODIES:
        mocks.request_effect(deployment, case, "hooks", case, {})
    support.wait_until(lambda: all(mocks.has_outcome(deployment, case) for case in BODIES), 20)
    actual = {case: mocks.describe_outcomes(deployment.read_data(case, support.SETTLED)) for case in BODIES}
mocks.finish_check({case: ["fulfilled"] for case in BODIES}, actual, f"request_count={len(provider.requests)}")
