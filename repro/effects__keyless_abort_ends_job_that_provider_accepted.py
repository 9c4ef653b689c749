#!/usr/bin/env python3
"""With `request_lifetime` and `abort`, a job that the provider has accepted is aborted after `request_lifetime`.

docs/reference/connectors.md#http: a 202 or `"state":"pending"` without a lookup "stays in doubt". An abort would stop running work.

1. The provider answers each send at once: 202, `"state":"pending"` or `"state":"queued"`. Its jobs take 12 s.
2. request_lifetime is 2 s, doubt_timeout has its default of 24 h, and no obligation is withdrawn.

Expected: no job is aborted while it runs. Without the trigger, the contract also has `key_retention`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

JOB_DURATION_S = 12
RESPONSES = {"status-202": (202, {}), "pending": (200, {"state": "pending"}), "queued": (200, {"state": "queued"})}
jobs: dict[str, effects_support.Call] = {}
aborted_streams: set[str] = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    job = jobs.setdefault(call.key, call)
    if call.time_s - job.time_s >= JOB_DURATION_S and job.body["stream"] not in aborted_streams:
        return effects_support.create_state_response("applied")
    if call.kind == "send":
        return RESPONSES[job.body["stream"]]
    aborted_streams.add(job.body["stream"])
    return effects_support.create_state_response("aborted")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"request_lifetime": "2s", "abort": True, **({} if scenario.HAS_TRIGGER else {"key_retention": "24h"})}
    effects_support.start_deployment(deployment, {"jobs": provider.get_configuration(contract)})
    for stream in RESPONSES:
        deployment.append_events(stream, [effects_support.create_event("job", "jobs")])
    support.require_precondition(support.wait_until(lambda: len(jobs) == len(RESPONSES), 60), "every job starts")
    time.sleep(JOB_DURATION_S + 1)
    outcomes = {
        stream: [(data.get("reason"), data.get("message")) for data in deployment.read_data(stream, support.SETTLED)]
        for stream in aborted_streams
    }
scenario.finish_check(not aborted_streams, f"expected no aborted job; actual {outcomes}", {})
