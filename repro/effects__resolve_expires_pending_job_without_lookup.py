#!/usr/bin/env python3
"""Without a lookup, `resolve --expired` is accepted for a job whose provider has last answered "pending".

docs/internals/effect-protocol.md#evidence: "A finding that denies the effect gets 409 while the provider reports the request as pending".

Provider "keyless" has request_lifetime and abort, and "keyed" has key_retention and abort. Each answers every call with "pending".
An operator asks to resolve each obligation as expired, and repeats that after a 409.

Expected: every request gets 409. Without the trigger, both contracts also have a lookup.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

LOOKUP = {} if scenario.HAS_TRIGGER else {"lookup_lag": "0s"}
CONTRACTS = {"keyless": {"request_lifetime": "2s"}, "keyed": {"key_retention": "24h"}}

scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("pending"))
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(
        deployment,
        {
            name: provider.get_configuration({**contract, "abort": True, **LOOKUP})
            for name, contract in CONTRACTS.items()
        },
    )
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event("job", name)])

    def has_pending_reply(stream: str) -> bool:
        return any(
            '"pending"' in json.dumps(deployment.request_json(f"/v1/obligations/{item['obligation_id']}"))
            for item in effects_support.list_obligations(deployment, stream)
        )

    support.require_precondition(
        support.wait_until(lambda: all(map(has_pending_reply, CONTRACTS)), 60), "both are pending"
    )
    for _ in range(12):
        for name in CONTRACTS:
            [obligation] = effects_support.list_obligations(deployment, name)
            deployment.send_request(f"/v1/obligations/{obligation['obligation_id']}/resolve", b'{"outcome":"expired"}')
        time.sleep(1)
    outcomes = {name: effects_support.list_outcomes(deployment, name) for name in CONTRACTS}
scenario.finish_check(
    not any(outcomes.values()), f"expected no outcome while the jobs are pending; actual {outcomes}", {}
)
