#!/usr/bin/env python3
"""Without a lookup or an abort, the next obligation of a lane overtakes a job that was pending seconds earlier.

docs/guarantees.md#providers: after `outcome_unknown`, promise 4 assumes only that the provider finishes accepted work
"within `doubt_timeout` of its last `pending` reply".

1. The contracts have `request_lifetime`, one of them with keys. doubt_timeout has its default of 24 h.
2. The provider answers the first obligation of each lane with `pending`, and finishes it after 25 s.
3. It applies the second obligation at once.

Expected: the second obligation is not sent while the first job runs. Without the trigger, the contracts have `lookup_lag`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

JOB_DURATION_S = 25
CONTRACTS = {"keyless": {"request_lifetime": "2s"}, "keyed": {"request_lifetime": "2s", "key_retention": "20s"}}
jobs: dict[str, effects_support.Call] = {}
overtake_times_s: dict[str, float] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.path_prefix not in jobs and call.kind != "send":
        return effects_support.create_state_response("absent")
    job = jobs.setdefault(call.path_prefix, call)
    elapsed_s = call.time_s - job.time_s
    if elapsed_s < JOB_DURATION_S:
        if call.key == job.key:
            return effects_support.create_state_response("pending")
        overtake_times_s.setdefault(call.path_prefix, round(elapsed_s, 1))
    return effects_support.create_state_response("applied")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    lookup = {} if scenario.HAS_TRIGGER else {"lookup_lag": "0s"}
    effects_support.start_deployment(
        deployment,
        {name: provider.get_configuration({**contract, **lookup}, name) for name, contract in CONTRACTS.items()},
    )
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event(event_id, name) for event_id in ("1", "2")])
    support.require_precondition(support.wait_until(lambda: len(jobs) == len(CONTRACTS), 60), "every job starts")
    support.wait_until(lambda: len(overtake_times_s) == len(CONTRACTS), JOB_DURATION_S)
    time.sleep(1)
    outcomes = {name: effects_support.list_outcomes(deployment, name) for name in CONTRACTS}
scenario.finish_check(
    not overtake_times_s,
    f"expected no second send within {JOB_DURATION_S} s; actual after {overtake_times_s} s, with outcomes {outcomes}",
    {},
)
