#!/usr/bin/env python3
"""After the majority's clock is corrected, not-before times and deadlines pass up to 30 s late.

docs/guarantees.md#clocks: the cluster "follows its correction within a second".

1. One node, whose clock is one hour slow. Ten obligations have a not-before time 10 min ahead. Ten others have a TTL of
   10 min, and wait for a paused provider.
2. The clock is corrected, so that all these times are 50 min in the past.

Expected: within 5 s, the first ten are sent and the others expire.
Without the trigger, the clock is right from the start, and the times are 2 s ahead.
"""
import struct
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

COUNT = 10
DELAY_MS = 600_000 if scenario.HAS_TRIGGER else 2000


def count_open(name: str) -> int:
    return len(deployment.request_json(f"/v1/obligations?state=open&provider={name}")["obligations"])


scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
with scenario.create_deployment() as deployment:
    offset_file = deployment.directory / "clock-offset"
    offset_file.write_bytes(struct.pack("q", -3600 if scenario.HAS_TRIGGER else 0))
    deployment.preload_library("node-1", scenario.LIBRARY_DIRECTORY / "clock_offset.c", CLOCK_OFFSET_FILE=offset_file)
    effects_support.start_deployment(
        deployment, {name: provider.get_configuration({"key_retention": "24h"}) for name in ("delayed", "paused")}
    )
    deployment.request_json("/v1/providers/paused/pause", {})
    streams = [f"project-{index}" for index in range(COUNT)]
    for stream in streams:
        deployment.append_events(
            stream,
            [
                effects_support.create_event("delayed", "delayed", delay_ms=DELAY_MS),
                effects_support.create_event("paused", "paused", ttl_ms=DELAY_MS),
            ],
        )
    support.require_precondition(
        support.wait_until(
            lambda: all(len(effects_support.list_obligations(deployment, stream)) == 2 for stream in streams), 30
        ),
        "all are recorded",
    )
    with offset_file.open("r+b") as file:
        file.write(struct.pack("q", 0))
    start_time_s, delays_s = time.monotonic(), {}
    while len(delays_s) < 2 and time.monotonic() < start_time_s + 60:
        for name in ("delayed", "paused"):
            if name not in delays_s and not count_open(name):
                delays_s[name] = round(time.monotonic() - start_time_s, 1)
        time.sleep(0.1)
scenario.finish_check(
    len(delays_s) == 2 and max(delays_s.values()) <= 5,
    f"expected all settled within 5 s; actual seconds {delays_s}",
    {},
)
