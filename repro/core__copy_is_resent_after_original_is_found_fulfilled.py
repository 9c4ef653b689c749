#!/usr/bin/env python3
"""A resubmitted copy that had no effect is sent again after its original is known to have taken effect.

1. The provider applies a charge and loses the reply. It ends as `outcome_unknown`, and an operator resubmits it.
2. During the copy's call, the operator records that the original was fulfilled.
3. That call gets 429, so the copy has no open attempt.

Expected: the copy expires as cancelled, and there is one charge. Without the trigger, step 3 precedes step 2.
"""
import sys
import threading

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

charged_keys: list[str] = []
finding_signal = threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call is provider.calls[0]:
        charged_keys.append(call.key)
        return None
    if call is provider.calls[1]:
        if scenario.HAS_TRIGGER:
            finding_signal.wait()
        return 429, {}, {"Retry-After": "1" if scenario.HAS_TRIGGER else "60"}
    charged_keys.append(call.key)
    return effects_support.create_state_response("applied")


def list_obligations() -> list[dict]:
    return effects_support.list_obligations(deployment, "order")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration({"request_lifetime": "1s"}, call_timeout="60s")
    effects_support.start_deployment(deployment, {"payments": configuration})
    deployment.append_events("order", [effects_support.create_event("charge", "payments")])
    support.require_precondition(
        support.wait_until(lambda: effects_support.list_outcomes(deployment, "order") == ["outcome_unknown"], 60),
        "the original ends as outcome_unknown",
    )
    path = f"/v1/obligations/{list_obligations()[0]['obligation_id']}"
    deployment.request_json(f"{path}/resubmit", {})
    support.require_precondition(support.wait_until(lambda: len(provider.calls) == 2, 30), "the copy is sent")
    if not scenario.HAS_TRIGGER:
        support.wait_until(lambda: list_obligations()[1]["waiting_reason"] == "throttled", 30)
    deployment.request_json(f"{path}/resolve", {"outcome": "fulfilled"})
    finding_signal.set()
    support.wait_until(lambda: len(effects_support.list_outcomes(deployment, "order")) == 2, 40)
    actual = (effects_support.list_outcomes(deployment, "order")[1:], len(charged_keys))
expected = (["expired"], 1)
scenario.finish_check(actual == expected, f"(outcome of the copy, charges): expected {expected}, actual {actual}", {})
