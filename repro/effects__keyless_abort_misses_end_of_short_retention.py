#!/usr/bin/env python3
"""A keyless doubt that cannot lapse within a short doubt_timeout is aborted too late, and ends as outcome_unknown.

docs/guarantees.md#providers: with `abort`, outcome_unknown only if "there is no answer within that time, less a margin".

1. The provider loses one request, and answers every abort at once.
2. doubt_timeout is 40 s, and the attempt lapses after 45 s. The loss of the sending node has the same result.

Expected: `declined`, by an abort in the last eighth of the retention. Without the trigger, the attempt lapses after 3 s.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def handle_call(call: effects_support.Call) -> effects_support.Response:
    return None if call.kind == "send" else effects_support.create_state_response("aborted")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"request_lifetime": "45s" if scenario.HAS_TRIGGER else "3s", "abort": True}
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration(contract, doubt_timeout="40s")}
    )
    deployment.append_events("billing", [effects_support.create_event("charge", "payments")])
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "billing"), 120)
abort_times_s = [round(call.time_s - provider.calls[0].time_s, 1) for call in provider.calls[1:]]
scenario.finish_check(
    outcomes == ["declined"], f"expected ['declined']; actual {outcomes}, aborts after {abort_times_s} s", {}
)
