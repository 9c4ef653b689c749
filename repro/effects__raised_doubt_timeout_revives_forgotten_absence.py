#!/usr/bin/env python3
"""Raising doubt_timeout makes `absent` count for an effect that the provider has already forgotten, so it is repeated.

1. The provider has no keys. Its lookups report an effect for 10 s, which lookup_retention and doubt_timeout state.
2. A request takes effect, its reply is lost, and an operator pauses the provider for 12 s.
3. The provider's retention is raised to one hour, and then both keys. The contract is true at all times.
4. The operator resumes the provider.

Expected: one effect; the obligation stays in doubt or ends as outcome_unknown. Without the trigger, doubt_timeout stays.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

RETENTION_S = 10

forget_times_s: list[float] = []
retention_s = RETENTION_S
pause_signal = threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        forget_times_s.append(call.time_s + retention_s)
        if len(forget_times_s) == 1:
            pause_signal.wait()
            return None
    return effects_support.create_state_response("applied" if call.time_s < forget_times_s[-1] else "absent")


def create_configuration(doubt_timeout: str) -> dict:
    contract = {**scenario.KEYLESS_CONTRACT, "lookup_retention": doubt_timeout}
    return {"messages": provider.get_configuration(contract, doubt_timeout=doubt_timeout)}


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, create_configuration(f"{RETENTION_S}s"))
    deployment.append_events("order", [effects_support.create_event("message", "messages")])
    support.require_precondition(support.wait_until(lambda: forget_times_s, 60), "the request takes effect")
    deployment.request_json("/v1/providers/messages/pause", {})
    time.sleep(1)  # The pause reaches the scheduler.
    pause_signal.set()
    time.sleep(RETENTION_S + 1)
    retention_s = 3600
    if scenario.HAS_TRIGGER:
        support.require_precondition(
            deployment.apply_providers(create_configuration("1h")).returncode == 0, "the change is applied"
        )
    deployment.request_json("/v1/providers/messages/resume", {})
    support.wait_until(lambda: effects_support.list_outcomes(deployment, "order"), 20)
    outcomes = effects_support.list_outcomes(deployment, "order")
scenario.finish_check(
    len(forget_times_s) == 1 and outcomes in ([], ["outcome_unknown"]),
    f"expected 1 effect; actual {len(forget_times_s)}, outcomes {outcomes}",
    {},
)
