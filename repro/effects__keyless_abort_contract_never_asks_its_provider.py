#!/usr/bin/env python3
"""With `request_lifetime` and `abort`, one lost response ends as outcome_unknown although an abort would report it.

docs/guarantees.md#providers: with `abort`, also "without keys", the outcome is outcome_unknown only if there is no answer.

1. The provider applies a request, and closes the connection without a response. It answers every later call.
2. doubt_timeout is 15 s, and the obligation has no TTL.

Expected: `fulfilled`. Without the trigger, the obligation has a TTL of 5 s, whose end causes the abort.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

key_states: dict[str, str] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    state = key_states.setdefault(call.key, "applied" if call.kind == "send" else "aborted")
    is_lost = call.kind == "send" and call.body["stream"] == "billing"
    return None if is_lost else effects_support.create_state_response(state)


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"request_lifetime": "2s", "abort": True}
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration(contract, doubt_timeout="15s")}
    )
    deployment.append_events("warm-up", [effects_support.create_event("warm-up", "payments")])
    support.require_precondition(
        support.wait_until(lambda: effects_support.list_outcomes(deployment, "warm-up"), 60),
        "the warm-up obligation settles within 60 s",
    )
    options = {} if scenario.HAS_TRIGGER else {"ttl_ms": 5000}
    deployment.append_events("billing", [effects_support.create_event("charge", "payments", **options)])
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "billing"), 60)
scenario.finish_check(
    outcomes == ["fulfilled"],
    f"expected ['fulfilled']; actual {outcomes}, calls {[call.kind for call in provider.calls[1:]]}",
    {},
)
