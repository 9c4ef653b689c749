#!/usr/bin/env python3
"""A provider refuses each request, and says so in the text of a 200 page or XML document. The outcome is `fulfilled`.

docs/connectors.md#http: a 2xx "whose body is not JSON but shows a `state` field outside scripts and attributes" is unknown.
Expected: no `fulfilled`. Without the trigger, each state is `failed`, which a fixed list of words contains.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

BODIES = {
    "denied": "<html><body><p>payment: 17, state: %s</p></body></html>",
    "cancelled": "<?xml version='1.0'?><response>id: 17, state: %s</response>",
    "refused": "<html><body><pre>[id: 17, state: %s, reason: no funds]</pre></body></html>",
}


def create_response(request):
    state = json.loads(request.body)["stream"]
    body = BODIES[state] % (state if mocks.HAS_TRIGGER else "failed")
    return support.encode_response(200, body.encode()).replace(b"application/json", b"text/html")


def list_fulfilled_states():
    outcomes = {state: mocks.describe_outcomes(deployment.read_data(state, support.SETTLED)) for state in BODIES}
    return [state for state in BODIES if "fulfilled" in outcomes[state]]


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, {"hooks": provider.get_configuration()})
    for state in BODIES:
        mocks.request_effect(deployment, state, "hooks", state, {})
    support.require_precondition(support.wait_until(lambda: len(provider.requests) >= 3, 60), "3 requests arrive")
    support.wait_until(lambda: len(list_fulfilled_states()) == len(BODIES), 8)
    actual = list_fulfilled_states()
mocks.finish_check([], actual, "the states that are recorded as fulfilled")
