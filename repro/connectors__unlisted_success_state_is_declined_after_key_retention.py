#!/usr/bin/env python3
"""Replays of an unlisted success state renew the retention, so an abort of a forgotten key denies a real effect.

The provider has `abort` and `key_retention: 40s`, and deletes a key 41 s after its effect. `applied_states` is `paid`.

1. It applies a charge, and answers that request and each resend with 200 and {"state":"settled"}.
2. It answers 503 from 19 s to 42 s after the effect.

Expected: the outcome is fulfilled or outcome_unknown. Without the trigger, `applied_states` is not set.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

OUTAGE_START_S = 19
OUTAGE_END_S = 42
RETENTION_S = 41


def handle_call(call: effects_support.Call) -> effects_support.Response:
    effect_age_s = call.time_s - provider.calls[0].time_s
    if OUTAGE_START_S <= effect_age_s < OUTAGE_END_S:
        return 503, {}
    if call.kind == "send":
        return 200, {"state": "settled"}
    return effects_support.create_state_response("applied" if effect_age_s < RETENTION_S else "aborted")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    settings = {"applied_states": "paid"} if scenario.HAS_TRIGGER else {}
    configuration = provider.get_configuration({"key_retention": "40s", "abort": True}, **settings)
    effects_support.start_deployment(deployment, {"payments": configuration})
    deployment.append_events("order", [effects_support.create_event("charge", "payments")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 30), "the charge takes effect")
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "order"), 60)
scenario.finish_check(
    not {"declined", "expired"} & set(outcomes), f"expected no denial of the charge; actual {outcomes}", {}
)
