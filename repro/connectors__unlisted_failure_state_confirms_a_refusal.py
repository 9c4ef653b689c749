#!/usr/bin/env python3
"""With `applied_states` and `abort`, a 200 with a failure state counts as a success, and makes valid work `invalid`.

1. A provider is misconfigured for 15 s. It answers one obligation with a bare 400, and another with 200 and
   {"state":"error"}. No request succeeds.
2. The configuration is corrected.

Expected: the first obligation is fulfilled. Without the trigger, `applied_states` is not set.
"""
import sys
import threading

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

correction_signal = threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "abort":
        return effects_support.create_state_response("aborted")
    if correction_signal.is_set():
        return 200, {"state": "paid"}
    return (400, {"message": "unknown merchant"}) if call.body["stream"] == "refused" else (200, {"state": "error"})


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    settings = {"applied_states": "paid"} if scenario.HAS_TRIGGER else {}
    configuration = provider.get_configuration({"key_retention": "24h", "abort": True}, **settings)
    effects_support.start_deployment(deployment, {"payments": configuration})
    deployment.append_events("refused", [effects_support.create_event("charge", "payments", "first")])
    support.require_precondition(support.wait_until(lambda: len(provider.calls) > 1, 30), "the obligation is refused")
    deployment.append_events("other", [effects_support.create_event("charge", "payments", "second")])
    support.wait_until(lambda: effects_support.list_outcomes(deployment, "refused"), 15)
    correction_signal.set()
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "refused"), 30)
scenario.finish_check(outcomes == ["fulfilled"], f"expected ['fulfilled']; actual {outcomes}", {})
