#!/usr/bin/env python3
"""A resubmitted copy that is overdue and in doubt is sent again after its original is known to have taken effect.

1. The provider applies a charge and loses the replies. An operator resolves it as `outcome_unknown`, and resubmits it.
2. A gateway answers the copy's requests with 502, without an effect. The copy's TTL of 5 s passes.
3. The operator records that the original was fulfilled. Then the gateway recovers.

Expected: the copy is not sent after step 3, and there is one charge. Without the trigger, the TTL is 1 h.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

charged_keys: set[str] = set()
recovery_signal = threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.key == provider.calls[0].key:
        charged_keys.add(call.key)
        return None
    if not recovery_signal.is_set():
        return 502, {}
    charged_keys.add(call.key)
    return effects_support.create_state_response("applied")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, {"payments": provider.get_configuration({"key_retention": "24h"})})
    ttl_ms = 5_000 if scenario.HAS_TRIGGER else 3_600_000
    deployment.append_events("order", [effects_support.create_event("charge", "payments", ttl_ms=ttl_ms)])
    support.require_precondition(support.wait_until(lambda: charged_keys, 30), "the original is sent")
    path = f"/v1/obligations/{effects_support.list_obligations(deployment, 'order')[0]['obligation_id']}"
    deployment.request_json(f"{path}/resolve", {"outcome": "failed", "reason": "outcome_unknown"})
    deployment.request_json(f"{path}/resubmit", {})
    support.require_precondition(
        support.wait_until(lambda: len({call.key for call in provider.calls}) == 2, 30), "the copy is sent"
    )
    time.sleep(7)
    deployment.request_json(f"{path}/resolve", {"outcome": "fulfilled"})
    time.sleep(1)  # A call that began before the finding ends.
    recovery_signal.set()
    support.wait_until(lambda: len(charged_keys) == 2, 15)
    time.sleep(0.5)
    outcomes = effects_support.list_outcomes(deployment, "order")
scenario.finish_check(
    len(charged_keys) == 1, f"charges: expected 1, actual {len(charged_keys)}; outcomes={outcomes}", {}
)
