#!/usr/bin/env python3
"""One throttled poll lets an operator resolve a request as expired that the provider has reported as pending.

docs/reference/http-api.md#operator-actions: a resolution gets 409 if "the evidence contradicts it".

1. The provider accepts a request with `pending`, and answers a poll with 429 and Retry-After: 5.
2. The obligation is not in doubt. An operator resolves it as `expired`.
3. The provider finishes the work.

Expected: 409, as for any accepted obligation, and then `fulfilled`.
Without the trigger, polls are answered with `pending`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

state = "pending"


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "lookup" and state == "pending" and scenario.HAS_TRIGGER:
        return 429, {}, {"Retry-After": "5"}
    return effects_support.create_state_response(state)


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(
        deployment, {"sandboxes": provider.get_configuration({"key_retention": "24h", "lookup_lag": "0s"})}
    )
    deployment.append_events("project", [effects_support.create_event("provision", "sandboxes")])
    support.require_precondition(support.wait_until(lambda: len(provider.calls) >= 2, 30), "the request is polled")
    time.sleep(1)
    (obligation,) = effects_support.list_obligations(deployment, "project", "open")
    print(
        f"state {obligation['state']}, listed as in doubt: {bool(effects_support.list_obligations(deployment, 'project', 'in_doubt'))}"
    )
    status, _ = deployment.send_request(
        f"/v1/obligations/{obligation['obligation_id']}/resolve", b'{"outcome":"expired"}'
    )
    support.require_precondition(status in (200, 409), f"the resolution is answered, actual status {status}")
    state = "applied"
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "project"), 40)
scenario.finish_check(
    status == 409 and outcomes == ["fulfilled"],
    f"expected 409 and fulfilled; actual {status} and {outcomes}, with the effect applied",
    {},
)
