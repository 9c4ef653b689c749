#!/usr/bin/env python3
"""The `http` connector records `fulfilled` for a 200 whose `state` denies the effect in a word outside the protocol.

Steps, on one node: the provider, which has a lookup, applies nothing. It answers each send with 200 and the state "failed",
"rejected", "error" or "expired". Its lookup answers "absent".

Expected: no obligation is fulfilled. docs/reference/connectors.md: "A `state` that contradicts the status or cannot be parsed" is unknown.
Without the trigger, the state is "absent", which is handled that way.
"""
import effects_support
from effects_support import scenario, support

STATES = ["failed", "rejected", "error", "expired"]


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send" and scenario.HAS_TRIGGER:
        return 200, {"state": call.body["payload"]["value"], "message": "insufficient funds"}
    return effects_support.create_state_response("absent")


def list_fulfilled_states() -> list[str]:
    return [state for state in STATES if effects_support.list_outcomes(deployment, state) == ["fulfilled"]]


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    provider = effects_support.ScriptedProvider(handle_call)
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration({"key_retention": "24h", "lookup_lag": "0s"})}
    )
    for state in STATES:
        deployment.append_events(state, [effects_support.create_event("charge", "payments", target=state, value=state)])
    support.require_precondition(
        support.wait_until(lambda: len({call.key for call in provider.calls}) == len(STATES), 30), "each is sent"
    )
    support.wait_until(lambda: list_fulfilled_states() == STATES, 5)
    fulfilled_states = list_fulfilled_states()

scenario.finish_check(not fulfilled_states, f"states recorded as fulfilled: expected [], actual {fulfilled_states}", {})
