#!/usr/bin/env python3
"""A provider with idempotency keys applies each request, and answers 200 with a complete body that is no strict JSON.

No body denies the effect: one says "applied", and the others have "state" only in an address or in a page's script.
Expected: fulfilled, as with 0.2.0. Without the trigger, that key is named "region".
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BODIES = {
    "applied": json.dumps({"state": "applied", "result": {"id": 1, "score": float("nan")}}),
    "address": json.dumps({"id": 1, "score": float("nan"), "address": {"city": "Fresno", "state": "CA"}}),
    "page": "<html><body>Thank you<script>history.replaceState({state: 1}, '')</script></body></html>",
}


def create_response(request):
    case = json.loads(request.body)["stream"]
    body = BODIES[case] if mocks.HAS_TRIGGER else BODIES[case].replace("state", "region")
    response = support.encode_response(200, body.encode())
    return response.replace(b"application/json", b"text/html") if case == "page" else response


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, {"hooks": provider.get_configuration()})
    for case in BODIES:
        mocks.request_effect(deployment, case, "hooks", case, {})
    support.wait_until(lambda: all(mocks.has_outcome(deployment, case) for case in BODIES), 20)
    actual = {case: mocks.describe_outcomes(deployment.read_data(case, support.SETTLED)) for case in BODIES}
mocks.finish_check({case: ["fulfilled"] for case in BODIES}, actual, f"request_count={len(provider.requests)}")
