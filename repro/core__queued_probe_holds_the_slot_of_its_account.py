#!/usr/bin/env python3
"""The probe of one failing target holds its account's concurrency slot while it waits behind all other probes.

1. A provider allows 40 requests/s, and one call at a time for each account. 400 accounts answer 401.
2. In the healthy account "tenant", one target answers 500, so its breaker opens.
3. Other accounts have a backlog. For 45 s, the tenant requests one effect a second for its healthy targets.

Expected: none of those effects waits 15 s. Without the trigger, the tenant has no failing target.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

REVOKED_COUNT = 400
BACKLOG_COUNT = 3000
DURATION_S = 45
LIMIT_S = 15
revoked_streams: set[str] = set()
failure_times: list[float] = []
effect_times: dict[str, float] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    stream = call.body["stream"]
    if stream.startswith("revoked"):
        revoked_streams.add(stream)
        return 401, {}
    if stream == "failing":
        failure_times.append(call.time_s)
        return 500, {}
    effect_times.setdefault(stream, call.time_s)
    return effects_support.create_state_response("applied")


def request_effects(streams: list[str], account: str = "") -> None:
    appends = [
        {"stream": stream, "events": [effects_support.create_event("1", "chat", stream, account=account or stream)]}
        for stream in streams
    ]
    while appends:
        results = deployment.request_json("/v1/appends", appends)["results"]
        appends = [append for append, result in zip(appends, results) if result["status"] != 200]


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration(
        {"key_retention": "24h"}, rate_limit="40/s", per_account={"concurrency": 1}
    )
    effects_support.start_deployment(deployment, {"chat": configuration})
    if scenario.HAS_TRIGGER:
        request_effects(["failing"], "tenant")
        support.require_precondition(support.wait_until(lambda: len(failure_times) > 8, 60), "the breaker opens")
    for start in range(0, REVOKED_COUNT, 20):
        request_effects([f"revoked-{start + index}" for index in range(20)])
    support.require_precondition(
        support.wait_until(lambda: len(revoked_streams) == REVOKED_COUNT, 60), "each revoked account is called"
    )
    for start in range(0, BACKLOG_COUNT, 100):
        request_effects([f"backlog-{start + index}" for index in range(100)])
    append_times: dict[str, float] = {}
    for index in range(DURATION_S):
        request_effects([f"healthy-{index}"], "tenant")
        append_times[f"healthy-{index}"] = time.monotonic()
        time.sleep(1)
    delays_s = [round(effect_times.get(stream, time.monotonic()) - start) for stream, start in append_times.items()]
    sent_count = sum(stream in effect_times for stream in append_times)
scenario.finish_check(
    max(delays_s) < LIMIT_S,
    f"expected delays under {LIMIT_S} s; actual up to {max(delays_s)} s, {sent_count} of {DURATION_S} sent: {delays_s}",
    {},
)
