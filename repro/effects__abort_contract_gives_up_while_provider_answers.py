#!/usr/bin/env python3
"""With `key_retention` and `abort`, a doubt ends as outcome_unknown although the provider answers every call.

docs/guarantees.md#providers: with `abort`, the outcome is outcome_unknown "only if there is no answer until doubt_timeout".

1. The provider answers 503 for 12 s, which is longer than half of key_retention (20 s). No request takes effect.
2. From then on it is healthy. It never forgets a key. doubt_timeout is 40 s, and the obligations have no TTL.

Expected: both obligations (one provider with `lookup_lag`, one without) get a proven outcome, not outcome_unknown.
Without the trigger, the outage lasts 2 s.
"""
import collections
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

OUTAGE_S = 12 if scenario.HAS_TRIGGER else 2
CONTRACTS = {
    "keys-abort": {"key_retention": "20s", "abort": True},
    "keys-abort-lookup": {"key_retention": "20s", "abort": True, "lookup_lag": "0s"},
}

key_states: dict[str, str] = {}
answered_calls: collections.Counter = collections.Counter()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.time_s < provider.calls[0].time_s + OUTAGE_S:
        return 503, {}
    answered_calls[f"{call.path_prefix}:{call.kind}"] += 1
    if call.kind == "lookup":
        return effects_support.create_state_response(key_states.get(call.key, "absent"))
    return effects_support.create_state_response(
        key_states.setdefault(call.key, "applied" if call.kind == "send" else "aborted")
    )


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(
        deployment,
        {name: provider.get_configuration(contract, name, doubt_timeout="40s") for name, contract in CONTRACTS.items()},
    )
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event("charge", name)])
    support.wait_until(lambda: all(effects_support.list_outcomes(deployment, name) for name in CONTRACTS), 100)
    outcomes = {name: (effects_support.list_outcomes(deployment, name) or ["open"])[0] for name in CONTRACTS}
scenario.finish_check(
    not {"outcome_unknown", "open"} & set(outcomes.values()),
    f"expected proven outcomes; actual {outcomes}, calls after the outage {dict(answered_calls)}",
    {},
)
