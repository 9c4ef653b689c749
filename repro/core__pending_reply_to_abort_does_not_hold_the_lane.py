#!/usr/bin/env python3
"""Without a lookup, the next obligation overtakes a job whose aborts the provider still answers with `pending`.

docs/internals/effect-protocol.md: "R8 waits until `doubt_timeout` after the last such reply".

1. The contracts have `abort` and no lookup, one of them with keys. doubt_timeout is 12 s.
2. The first obligation of each lane is a job of 40 s that cannot be stopped, so each call for it gets `pending`.
3. The node asks for the abort every few seconds, once the key window has closed or near the end of doubt_timeout.

Expected: the second obligation is not sent within 12 s of a `pending`. Without the trigger, the contracts have `lookup_lag`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

JOB_DURATION_S = 40
CONTRACTS = {"keyless": {"request_lifetime": "2s", "abort": True}, "keyed": {"key_retention": "10s", "abort": True}}
jobs: dict[str, effects_support.Call] = {}
pending_times_s: dict[str, float] = {}
pending_ages_s: dict[str, float] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    name = call.path_prefix
    job = jobs.setdefault(name, call)
    if call.time_s - job.time_s < JOB_DURATION_S:
        if call.key == job.key:
            pending_times_s[name] = call.time_s
            return effects_support.create_state_response("pending")
        pending_ages_s.setdefault(name, round(call.time_s - pending_times_s[name], 1))
    return effects_support.create_state_response("applied")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    lookup = {} if scenario.HAS_TRIGGER else {"lookup_lag": "0s"}
    effects_support.start_deployment(
        deployment,
        {
            name: provider.get_configuration({**contract, **lookup}, name, doubt_timeout="12s", call_timeout="2s")
            for name, contract in CONTRACTS.items()
        },
    )
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event(event_id, name) for event_id in ("1", "2")])
    support.require_precondition(support.wait_until(lambda: len(jobs) == len(CONTRACTS), 60), "every job starts")
    support.wait_until(lambda: len(pending_ages_s) == len(CONTRACTS), JOB_DURATION_S)
    time.sleep(1)
    outcomes = {name: effects_support.list_outcomes(deployment, name) for name in CONTRACTS}
scenario.finish_check(
    all(age_s >= 11 for age_s in pending_ages_s.values()),
    f"expected 12 s from the last pending reply to a second send; actual {pending_ages_s}, outcomes {outcomes}",
    {},
)
