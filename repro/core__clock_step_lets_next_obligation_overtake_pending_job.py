#!/usr/bin/env python3
"""Without a lookup, a forward step of the wall clock lets the next obligation overtake a job that was pending seconds earlier.

docs/guarantees.md#providers: promise 4 assumes that the provider finishes accepted work "within `doubt_timeout` of its
last `pending` reply, or within 10 minutes if a majority of the wall clocks steps forward by that much".

1. One node. The contracts have `request_lifetime`, one of them with keys. doubt_timeout is 1 h.
2. The provider answers the first obligation of each lane with `pending`, and never finishes it during the check.
3. The node's wall clock steps forward by 2 h.

Expected: the second obligation is not sent within 35 s, which exceeds the reconciler's longest idle delay.
Without the trigger, the clock does not step.
"""
import struct
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

WATCH_DURATION_S = 35
CONTRACTS = {"keyless": {"request_lifetime": "2s"}, "keyed": {"request_lifetime": "2s", "key_retention": "1h"}}
jobs: dict[str, effects_support.Call] = {}
overtake_times_s: dict[str, float] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    job = jobs.setdefault(call.path_prefix, call)
    if call.key == job.key:
        return effects_support.create_state_response("pending")
    overtake_times_s.setdefault(call.path_prefix, round(call.time_s - job.time_s, 1))
    return effects_support.create_state_response("applied")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    offset_file = deployment.directory / "clock-offset"
    offset_file.write_bytes(struct.pack("q", 0))
    deployment.preload_library("node-1", scenario.LIBRARY_DIRECTORY / "clock_offset.c", CLOCK_OFFSET_FILE=offset_file)
    effects_support.start_deployment(
        deployment,
        {name: provider.get_configuration(contract, name, doubt_timeout="1h") for name, contract in CONTRACTS.items()},
    )
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event(event_id, name) for event_id in ("1", "2")])
    support.require_precondition(
        support.wait_until(
            lambda: all(
                jobs.get(name) and '"pending"' in deployment.send_request(f"/v1/streams/{name}/obligations")[1].decode()
                for name in CONTRACTS
            ),
            60,
        ),
        "every job's pending reply is recorded",
    )
    with offset_file.open("r+b") as file:
        file.write(struct.pack("q", 7200 if scenario.HAS_TRIGGER else 0))
    support.wait_until(lambda: len(overtake_times_s) == len(CONTRACTS), WATCH_DURATION_S)
    time.sleep(1)
    outcomes = {name: effects_support.list_outcomes(deployment, name) for name in CONTRACTS}
scenario.finish_check(
    not overtake_times_s,
    f"expected no second send within {WATCH_DURATION_S} s; actual after {overtake_times_s} s, with outcomes {outcomes}",
    {},
)
