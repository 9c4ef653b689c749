#!/usr/bin/env python3
"""One throttled lookup lets the abort after a closed key window end a running job that has no TTL and no cancel.

1. The contract has key_retention (30 s), lookup_lag and abort. The provider accepts a job, but the reply is lost.
2. The provider is paused until half of key_retention has passed.
3. The first call after the resume, a lookup, gets 429. The provider answers every later call.

Expected: the lookup is repeated and finds the job, which is fulfilled. Without the trigger, there is no 429.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

KEY_RETENTION_S = 30
PAUSE_END_S = KEY_RETENTION_S / 2 + 1
JOB_DURATION_S = 25

aborted_keys: set[str] = set()
replies: list[str] = []
pause_signal = threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call is provider.calls[0]:
        pause_signal.wait()
        return None
    if call is provider.calls[1] and scenario.HAS_TRIGGER:
        replies.append(f"{call.kind}:429")
        return 429, {}
    age_s = call.time_s - provider.calls[0].time_s
    if call.kind == "abort" and age_s < JOB_DURATION_S:
        aborted_keys.add(call.key)
    state = "aborted" if call.key in aborted_keys else "pending" if age_s < JOB_DURATION_S else "applied"
    replies.append(f"{call.kind}:{state}")
    return effects_support.create_state_response(state)


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"key_retention": f"{KEY_RETENTION_S}s", "lookup_lag": "0s", "abort": True}
    effects_support.start_deployment(deployment, {"jobs": provider.get_configuration(contract, poll_interval="1s")})
    deployment.append_events("order", [effects_support.create_event("job", "jobs")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 60), "the job is sent")
    deployment.request_json("/v1/providers/jobs/pause", {})
    time.sleep(1)  # The pause reaches the scheduler.
    pause_signal.set()
    time.sleep(max(0, provider.calls[0].time_s + PAUSE_END_S - time.monotonic()))
    deployment.request_json("/v1/providers/jobs/resume", {})
    support.wait_until(lambda: effects_support.list_outcomes(deployment, "order"), 100)
    outcomes = effects_support.list_outcomes(deployment, "order")
scenario.finish_check(
    outcomes == ["fulfilled"], f"expected ['fulfilled']; actual {outcomes}, replies after the resume {replies}", {}
)
