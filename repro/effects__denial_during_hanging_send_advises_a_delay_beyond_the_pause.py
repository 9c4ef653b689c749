#!/usr/bin/env python3
"""The 409 for a denial during a hanging send advises a delay that ends long after the resends have resumed.

1. Each send hangs until `call_timeout`, and each lookup answers `absent`.
2. An operator denies the effect while the first send is in flight.

Expected: no resend before the time that the 409 names. Without the trigger, each send gets a 502 at once.
"""
import json
import re
import sys
import time

sys.dont_write_bytecode = True
import effects_support
import urllib.error
import urllib.request
from effects_support import scenario, support


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "lookup":
        return effects_support.create_state_response("absent")
    time.sleep(20 if scenario.HAS_TRIGGER else 0)
    return 502, {}


def count_sends() -> int:
    return sum(call.kind == "send" for call in list(provider.calls))


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration({"request_lifetime": "12s", "lookup_lag": "0s"})
    effects_support.start_deployment(deployment, {"chat": configuration})
    deployment.append_events("order", [effects_support.create_event("message", "chat")])
    support.require_precondition(support.wait_until(count_sends, 30), "the obligation is sent")
    obligation_id = effects_support.list_obligations(deployment, "order")[0]["obligation_id"]
    request = urllib.request.Request(
        f"{deployment.nodes[0]['url']}/v1/obligations/{obligation_id}/resolve",
        json.dumps({"outcome": "failed", "reason": "declined"}).encode(),
        {"Authorization": f"Bearer {deployment.token}", "Content-Type": "application/json"},
    )
    try:
        message = urllib.request.urlopen(request, timeout=20).read().decode()
    except urllib.error.HTTPError as error:
        message = error.read().decode()
    delay = re.search(r"Try again in (\d+) s", message)
    support.require_precondition(delay is not None, f"the denial is too early: {message}")
    start_time_s = time.monotonic()
    is_resent = support.wait_until(lambda: count_sends() > 1, min(int(delay[1]), 60))
    elapsed_s = time.monotonic() - start_time_s
scenario.finish_check(not is_resent, f"advised delay {delay[1]} s; resent: {is_resent}, after {elapsed_s:.0f} s", {})
