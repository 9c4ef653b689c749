#!/usr/bin/env python3
"""Valid work is not retried when a misconfiguration ends, and fails as `invalid` seconds after the misconfiguration has returned.

The provider answers every request with a bare 400 while it is misconfigured. Every obligation is valid.

Steps, on one node:
1. The provider is misconfigured, and obligation A is refused.
2. One other request succeeds, as on the last server with the right secret, and A's immediate retry is refused. Further work
   is then refused too, and expires. By docs/internals/effect-protocol.md that success no longer counts, and A rightly stays open.
3. When A's backoff is 5 s, the configuration is right for 2 s, and other work succeeds throughout the first 1.2 s.
4. The misconfiguration returns until A's next request has been refused, and then ends.

Expected: A is fulfilled. "A success starts the retry at once", and `invalid` needs a refusal within 0.5 s of a success that counts.
Without the trigger, step 2 is omitted.
"""
import threading
import time

import effects_support
from effects_support import scenario, support

is_configured = threading.Event()
success_times: list[float] = []


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if is_configured.is_set() or call.body["stream"] == "single-success":
        success_times.append(call.time_s)
        return effects_support.create_state_response("applied")
    return 400, {"message": "invalid signature"}


def request_effect(stream: str, **options: int) -> None:
    deployment.append_events(stream, [effects_support.create_event("charge", "payments", target=stream, **options)])


def list_call_times(stream: str = "A") -> list[float]:
    return [call.time_s for call in list(provider.calls) if call.body["stream"] == stream]


def has_long_backoff() -> bool:
    times = list_call_times()
    return len(times) > 1 and times[-1] - times[-2] > 4.5


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    provider = effects_support.ScriptedProvider(handle_call)
    effects_support.start_deployment(deployment, {"payments": provider.get_configuration({"key_retention": "24h"})})
    request_effect("A")
    support.require_precondition(support.wait_until(lambda: len(list_call_times()) > 1, 30), "A is refused")
    if scenario.HAS_TRIGGER:
        request_effect("single-success")
        support.require_precondition(
            support.wait_until(lambda: success_times and list_call_times()[-1] > success_times[0] + 0.02, 10),
            "A is retried",
        )
        request_effect("further-work", ttl_ms=3000)
    support.require_precondition(support.wait_until(has_long_backoff, 90), "A's backoff reaches 5 s")
    time.sleep(0.2)
    support.require_precondition(not effects_support.list_outcomes(deployment, "A"), "A is still open")
    call_count = len(list_call_times())
    is_configured.set()
    for index in range(6):
        request_effect(f"other-{index}")
        time.sleep(0.2)
    time.sleep(0.8)
    is_configured.clear()
    support.require_precondition(len(list_call_times()) > call_count or len(success_times) >= 6, "other work succeeds")
    support.wait_until(lambda: len(list_call_times()) > call_count, 40)
    time.sleep(0.5)
    last_success_time = success_times[-1]
    is_configured.set()
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "A"), 40)
    gap_s = list_call_times()[call_count] - last_success_time

scenario.finish_check(
    outcomes == ["fulfilled"],
    f"A's outcome: expected ['fulfilled'], actual {outcomes} "
    f"(its next request came {gap_s:.1f} s after the last success)",
    {},
)
