#!/usr/bin/env python3
"""Without keys, the resend follows each lapse at once, so a denial that is repeated as its 409 advises never succeeds.

1. A provider with `request_lifetime` and a lookup answers each send with 502, and each lookup with `absent`.
2. An operator resolves the obligation as expired, and repeats that after the delay that the 409 names.

Expected: the repeated request succeeds. Without the trigger, the contract also has keys.
"""
import re
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def handle_call(call: effects_support.Call) -> effects_support.Response:
    return effects_support.create_state_response("absent") if call.kind == "lookup" else (502, {})


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"request_lifetime": "20s", "lookup_lag": "0s"}
    if not scenario.HAS_TRIGGER:
        contract["key_retention"] = "24h"
    effects_support.start_deployment(deployment, {"chat": provider.get_configuration(contract)})
    deployment.append_events("order", [effects_support.create_event("message", "chat")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 30), "the obligation is sent")
    arguments = ("obligations", "resolve", effects_support.list_obligations(deployment, "order")[0]["obligation_id"])
    delay = re.search(r"Try again in (\d+) s", deployment.run_command(*arguments, "--expired").stderr)
    support.require_precondition(delay is not None, "the first denial is too early")
    time.sleep(int(delay[1]) + 1)
    result = deployment.run_command(*arguments, "--expired")
    send_count = sum(call.kind == "send" for call in provider.calls)
scenario.finish_check(result.returncode == 0, f"repeated denial: {result.stderr.strip() or 'ok'}; {send_count=}", {})
