#!/usr/bin/env python3
"""The probes of accounts with revoked tokens take most of a provider's rate limit, and healthy accounts fall behind.

1. A provider allows 200 requests/s. 2,000 accounts answer 401, and each has one obligation.
2. After each of them has been called, healthy accounts get 140 obligations a second for 30 s.

Expected: the effects of healthy accounts have a p99 under 5 s. Without the trigger, only 20 accounts answer 401.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

REVOKED_COUNT = 2000 if scenario.HAS_TRIGGER else 20
HEALTHY_PER_SECOND = 140
DURATION_S = 30
LIMIT_S = 5
revoked_streams: set[str] = set()
effect_times: dict[str, float] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    stream = call.body["stream"]
    if stream.startswith("revoked"):
        revoked_streams.add(stream)
        return 401, {}
    effect_times.setdefault(stream, call.time_s)
    return effects_support.create_state_response("applied")


def request_effects(streams: list[str]) -> None:
    """Each stream is a project with an account of its own."""
    appends = [
        {"stream": stream, "events": [effects_support.create_event("1", "chat", stream, account=stream)]}
        for stream in streams
    ]
    while appends:
        results = deployment.request_json("/v1/appends", appends)["results"]
        appends = [append for append, result in zip(appends, results) if result["status"] != 200]


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration({"key_retention": "24h"}, rate_limit="200/s")
    effects_support.start_deployment(deployment, {"chat": configuration})
    for start in range(0, REVOKED_COUNT, 20):
        request_effects([f"revoked-{start + index}" for index in range(20)])
    support.require_precondition(
        support.wait_until(lambda: len(revoked_streams) == REVOKED_COUNT, 90), "each revoked account is called"
    )
    time.sleep(float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 0)
    append_times: dict[str, float] = {}
    start_time = time.monotonic()
    for step in range(DURATION_S * 10):
        time.sleep(max(0, start_time + step / 10 - time.monotonic()))
        streams = [f"healthy-{step}-{index}" for index in range(HEALTHY_PER_SECOND // 10)]
        request_effects(streams)
        append_times.update(dict.fromkeys(streams, time.monotonic()))
    end_time = time.monotonic()
    support.wait_until(lambda: len(effect_times) == len(append_times), 10)
    p99_s = scenario.compute_p99(
        effect_times.get(stream, time.monotonic()) - append_time for stream, append_time in append_times.items()
    )
    calls = [call for call in provider.calls if start_time <= call.time_s < end_time]
    probe_count = sum(call.body["stream"].startswith("revoked") for call in calls)
scenario.finish_check(
    p99_s < LIMIT_S,
    f"expected a p99 under {LIMIT_S} s; actual {p99_s:.1f} s, and {probe_count} of {len(calls)} calls were probes",
    {},
)
