#!/usr/bin/env python3
"""An abort that is made after key_retention is accepted as proof that there was no effect.

The provider has `key_retention: 20s` and `abort`. It deletes an applied key 25 s after its effect, and keeps an aborted
key for good. doubt_timeout has its default of 24 h.

1. Two requests take effect, but the provider answers 503 for 12 s. It is healthy from then on.
2. 30 s after the effects, the TTL of one obligation ends, and an operator cancels the other.

Expected: no obligation with an effect is recorded as `expired`.
Without the trigger, step 2 follows after 15 s, within key_retention.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

OUTAGE_S = 12
RETENTION_S = 25
WITHDRAWAL_S = 30 if scenario.HAS_TRIGGER else 15
STREAMS = {"deadline": {"ttl_ms": WITHDRAWAL_S * 1000}, "cancelled": {}}

effect_times_s: dict[str, float] = {}
aborted_keys: set[str] = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    is_failing = call.time_s < provider.calls[0].time_s + OUTAGE_S
    if call.kind == "send" and call.key not in aborted_keys:
        effect_times_s.setdefault(call.key, call.time_s)
    if is_failing:
        return 503, {}
    if call.key in effect_times_s and call.time_s - effect_times_s[call.key] < RETENTION_S:
        return effects_support.create_state_response("applied")
    aborted_keys.add(call.key)
    return effects_support.create_state_response("aborted")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration({"key_retention": "20s", "abort": True})}
    )
    for stream, options in STREAMS.items():
        deployment.append_events(stream, [effects_support.create_event("charge", "payments", stream, **options)])
    support.require_precondition(support.wait_until(lambda: len(effect_times_s) == 2, 10), "both requests take effect")
    time.sleep(WITHDRAWAL_S)
    for obligation in effects_support.list_obligations(deployment, "cancelled", "open"):
        deployment.send_request(f"/v1/obligations/{obligation['obligation_id']}/cancel", b"{}")
    support.wait_until(lambda: all(effects_support.list_outcomes(deployment, stream) for stream in STREAMS), 30)
    outcomes = {stream: (effects_support.list_outcomes(deployment, stream) or ["open"])[0] for stream in STREAMS}
scenario.finish_check(
    "expired" not in outcomes.values(),
    f"expected no expired outcome, since both effects happened; actual {outcomes}",
    {},
)
