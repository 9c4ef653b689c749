#!/usr/bin/env python3
"""Without a lookup in the contract, an operator can resolve a request as expired that the provider reports as pending.

docs/internals/effect-protocol.md: a finding that denies the effect "gets 409 while the provider reports the request as pending".

1. Two providers answer every send with 202 and `"state":"pending"`. One has keys, and the other `abort` without keys.
2. An operator resolves both obligations as `expired`, after any lapse of their attempts.
   Nobody has aborted the jobs, so they can still take effect.

Expected: 409 for both. Without the trigger, both contracts also have `lookup_lag`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

CONTRACTS = {"keyed": {"key_retention": "24h"}, "keyless": {"request_lifetime": "2s", "abort": True}}

scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: (202 if call.kind == "send" else 200, {"state": "pending"}))
with scenario.create_deployment() as deployment:
    lookup = {} if scenario.HAS_TRIGGER else {"lookup_lag": "0s"}
    effects_support.start_deployment(
        deployment, {name: provider.get_configuration({**contract, **lookup}) for name, contract in CONTRACTS.items()}
    )
    results = {}
    for name in CONTRACTS:
        deployment.append_events(name, [effects_support.create_event("job", name)])
        support.require_precondition(
            support.wait_until(
                lambda: any(item["evidence"] for item in effects_support.list_obligations(deployment, name)), 60
            ),
            f"the reply of provider {name} is recorded",
        )
        time.sleep(3)
        (obligation,) = effects_support.list_obligations(deployment, name)
        last_kind = obligation["evidence"][-1]["kind"]
        support.require_precondition(last_kind == "pending", f"the last evidence is pending, actual {last_kind}")
        status = 0
        for _ in range(3):
            if status != 200:
                status, _ = deployment.send_request(
                    f"/v1/obligations/{obligation['obligation_id']}/resolve", b'{"outcome":"expired"}'
                )
        results[name] = (status, effects_support.list_outcomes(deployment, name))
    abort_count = sum(call.kind == "abort" for call in provider.calls)
scenario.finish_check(
    not any(outcomes for _, outcomes in results.values()),
    f"expected 409 and no outcome; actual {results}, with {abort_count} aborts",
    {},
)
