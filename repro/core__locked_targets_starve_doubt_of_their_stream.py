#!/usr/bin/env python3
"""A doubt at a healthy target is never resent while up to 8 other targets of its stream keep answering 423.

1. A stream has obligations for 8 targets, to which the provider answers 423 (not applied). Its breaker opens.
2. 20 s later it records an obligation for a healthy target. The provider applies it, and one reply is lost.

Expected: a resend under the same key fulfils the obligation. Without the trigger, 12 targets are locked.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

LOCKED_COUNT = 8 if scenario.HAS_TRIGGER else 12
TIMEOUT_S = int(sys.argv[sys.argv.index("--timeout") + 1]) if "--timeout" in sys.argv else 40
healthy_calls: list[effects_support.Call] = []


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.body["target"] != "healthy":
        return 423, {}
    healthy_calls.append(call)
    return None if len(healthy_calls) == 1 else effects_support.create_state_response("applied")


scenario.prepare_check(TIMEOUT_S + 200)
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, {"api": provider.get_configuration({"key_retention": "60s"})})
    events = [
        effects_support.create_event(f"locked-{index}", "api", f"locked-{index}") for index in range(LOCKED_COUNT)
    ]
    deployment.append_events("project", events)
    support.require_precondition(support.wait_until(lambda: len(provider.calls) >= 8, 60), "8 targets are called")
    time.sleep(20)  # The probe interval grows with the age of the fault.
    deployment.append_events("project", [effects_support.create_event("charge", "api", "healthy")])
    support.require_precondition(support.wait_until(lambda: healthy_calls, 90), "the healthy target is called")
    support.wait_until(lambda: effects_support.list_outcomes(deployment, "project"), TIMEOUT_S)
    outcomes = effects_support.list_outcomes(deployment, "project")
    waiting_reason = effects_support.list_obligations(deployment, "project")[-1].get("waiting_reason")
    later_count = sum(call.time_s > healthy_calls[0].time_s for call in provider.calls)
scenario.finish_check(
    outcomes == ["fulfilled"],
    f"expected ['fulfilled']; actual {outcomes}, waiting_reason={waiting_reason}, "
    f"resends of the doubt: {len(healthy_calls) - 1} of {later_count} later calls",
    {},
)
