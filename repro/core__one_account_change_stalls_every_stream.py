#!/usr/bin/env python3
"""With 60,000 accounts, adding one account stalls the appends of every stream for seconds.

1. Three nodes have a provider with one account for each of the brief's 60,000 projects.
2. While a client appends to 48 streams in turn, three accounts are added, one at a time.

Expected: no append takes 1.5 s, which is longer than a failover. Without the trigger, the provider has 600 accounts.
"""
import http.client
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

ACCOUNT_COUNT = 60_000 if scenario.HAS_TRIGGER else 600
LIMIT_S = 1.5


def send_change(path: str, document: dict) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=60)
    connection.request("PUT", path, json.dumps(document), {"Authorization": f"Bearer {deployment.token}"})
    return connection.getresponse().status


def measure_longest_append(duration_s: float) -> float:
    longest_s, end_time, index = 0.0, time.monotonic() + duration_s, 0
    while (start_time := time.monotonic()) < end_time:
        deployment.append_event(f"project-{index % 48}", str(start_time), "probe")
        longest_s = max(longest_s, time.monotonic() - start_time)
        index += 1
        time.sleep(0.005)
    return round(longest_s, 2)


scenario.prepare_check(400)
with scenario.create_deployment() as deployment:
    providers = deployment.provider.get_configuration("chat")
    deployment.start_nodes(providers, 3)
    providers["chat"]["accounts"] = {
        f"project-{index}": {"token": f"file:/run/secrets/chat-{index}"} for index in range(ACCOUNT_COUNT)
    }
    support.require_precondition(
        support.wait_until(
            lambda: send_change("/v1/providers", support.blackbox.create_configuration(providers)) == 200, 120
        ),
        "the accounts are applied",
    )
    support.require_precondition(
        support.wait_until(lambda: measure_longest_append(5) < 0.5, 90), "appends take under 0.5 s before the change"
    )
    latencies_s, statuses = [], []
    for index in range(3):
        change = deployment.pool.submit(send_change, f"/v1/providers/chat/accounts/new-{index}", {"token": "env:TOKEN"})
        latencies_s.append(measure_longest_append(8))
        statuses.append(change.result())
scenario.finish_check(
    max(latencies_s) < LIMIT_S,
    f"expected appends under {LIMIT_S} s; actual longest for each change {latencies_s}, statuses {statuses}",
    {},
)
