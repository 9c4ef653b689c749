#!/usr/bin/env python3
"""A `call_timeout` that is too short cannot be corrected for the obligations that it has put in doubt.

1. A provider with keys needs 2 s to answer each request, also a repeated one. call_timeout is 1 s.
2. A lane's first obligation times out. The operator applies call_timeout: 10s, and also tries to repin the obligation.
3. An obligation of another lane shows that the provider works with the new timeout.

Expected: the lane's two obligations are fulfilled within 40 s.
Without the trigger, call_timeout is 10 s from the start.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def handle_call(call: effects_support.Call) -> effects_support.Response:
    time.sleep(2)
    return effects_support.create_state_response("applied")


def create_configuration(call_timeout: str) -> dict:
    return {"sandboxes": provider.get_configuration({"key_retention": "24h"}, call_timeout=call_timeout)}


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, create_configuration("1s" if scenario.HAS_TRIGGER else "10s"))
    deployment.append_events(
        "blocked", [effects_support.create_event(name, "sandboxes", "one") for name in ("first", "second")]
    )
    support.require_precondition(support.wait_until(lambda: provider.calls, 30), "the first request arrives")
    time.sleep(1.5)
    support.require_precondition(
        deployment.apply_providers(create_configuration("10s")).returncode == 0, "the change is applied"
    )
    deployment.append_events("other", [effects_support.create_event("first", "sandboxes", "two")])
    support.require_precondition(
        support.wait_until(lambda: effects_support.list_outcomes(deployment, "other"), 30), "new work is fulfilled"
    )
    for obligation in effects_support.list_obligations(deployment, "blocked", "in_doubt"):
        status, body = deployment.send_request(f"/v1/obligations/{obligation['obligation_id']}/repin", b"{}")
        print(f"repin: {status} {body.decode()[:200]}")
    support.wait_until(lambda: len(effects_support.list_outcomes(deployment, "blocked")) == 2, 40)
    outcomes = effects_support.list_outcomes(deployment, "blocked")
    for obligation in effects_support.list_obligations(deployment, "blocked", "in_doubt"):
        details = deployment.request_json(f"/v1/obligations/{obligation['obligation_id']}")
        print(f"{details['attempt_count']} attempts; the last evidence: {details['evidence'][-1]['message']}")
scenario.finish_check(outcomes == ["fulfilled"] * 2, f"expected 2 fulfilled obligations; actual {outcomes}", {})
