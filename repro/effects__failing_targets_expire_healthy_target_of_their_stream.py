#!/usr/bin/env python3
"""Twelve targets of a stream time out. An obligation of that stream for a healthy target then expires without a call.

docs/internals/effect-protocol.md#terms: a doubt blocks only its own lane (stream, provider, target).

1. Another stream gets a reply every 100 ms, so no breaker of the provider stays open.
2. Twelve targets of the stream "fan-out" never answer. call_timeout is 4 s.
3. After their first timeout, "fan-out" records an obligation with a TTL of 15 s for a target that answers at once.

Expected: it is fulfilled. Without the trigger, only 6 targets never answer.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

HANGING_COUNT = 12 if scenario.HAS_TRIGGER else 6
CALL_TIMEOUT_S = 4
TTL_S = 15


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.body["target"].startswith("hanging"):
        time.sleep(CALL_TIMEOUT_S + 2)
        return None
    return effects_support.create_state_response("applied")


def append_background_events() -> None:
    index = 0
    while not stop_signal.wait(0.1):
        deployment.append_events("background", [effects_support.create_event(f"event-{index}", "webhooks")])
        index += 1


def get_healthy_obligation() -> dict:
    obligations = effects_support.list_obligations(deployment, "fan-out")
    return next((item for item in obligations if item["target"] == "healthy"), {})


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
stop_signal = threading.Event()
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration({"key_retention": "24h"}, call_timeout=f"{CALL_TIMEOUT_S}s")
    effects_support.start_deployment(deployment, {"webhooks": configuration})
    thread = threading.Thread(target=append_background_events, daemon=True)
    thread.start()
    support.require_precondition(support.wait_until(lambda: len(provider.calls) >= 10, 60), "background calls arrive")
    effects = [{"provider": "webhooks", "target": f"hanging-{index}"} for index in range(HANGING_COUNT)]
    deployment.append_events("fan-out", [{"id": "all", "type": "options.requested", "data": {"effects": effects}}])
    support.require_precondition(
        support.wait_until(
            lambda: sum(call.body["stream"] == "fan-out" for call in provider.calls) > HANGING_COUNT, 60
        ),
        "a hanging call is repeated",
    )
    deployment.append_events(
        "fan-out", [effects_support.create_event("one", "webhooks", "healthy", ttl_ms=TTL_S * 1000)]
    )
    time.sleep(2)
    waiting_reason = get_healthy_obligation().get("waiting_reason")
    support.wait_until(lambda: effects_support.list_outcomes(deployment, "fan-out"), TTL_S + 30)
    outcomes = effects_support.list_outcomes(deployment, "fan-out")
    stop_signal.set()
    thread.join()
call_count = sum(call.body["target"] == "healthy" for call in provider.calls)
scenario.finish_check(
    outcomes == ["fulfilled"],
    f"expected ['fulfilled']; actual {outcomes}, waiting_reason={waiting_reason}, calls of the healthy target={call_count}",
    {},
)
