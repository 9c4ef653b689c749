#!/usr/bin/env python3
"""Times sent events and a rollout on three nodes. Run it from the repository's root; --archive adds an archive.

Each case appends its events while the processor is paused, and is timed from the resume until the target has all.
"""
import os
import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "repro"))
import pooled_support
from pooled_support import Deployment, create_usage, scenario, wait_until

# Name, senders, events of each, and bytes of data.
CASES = [
    ("warm-up", 200, 200, 0),
    ("one pair", 1, 30_000, 0),
    ("one pair, 2 KiB", 1, 8_000, 2048),
    ("one pair, 1 MiB", 1, 100, (1 << 20) - 200),
    ("10,000 into one", 10_000, 1, 0),
    ("400 into one, 250 each", 400, 250, 0),
]


def get_cpu_s(deployment: Deployment) -> float:
    fields = [pathlib.Path(f"/proc/{node['child'].pid}/stat").read_text().split() for node in deployment.nodes]
    return sum(int(each[13]) + int(each[14]) for each in fields) / os.sysconf("SC_CLK_TCK")


def time_case(deployment: Deployment, name: str, sender_count: int, event_count: int, padding_bytes: int) -> None:
    target = f"target-{time.monotonic_ns()}"

    def append_usage(sender_index: int) -> None:
        options = {"to": target, "quiet": True, "padding_bytes": padding_bytes}
        events = [create_usage(str(index), **options) for index in range(event_count)]
        for start in range(0, event_count, 2000):
            deployment.append_events(f"{target}-{sender_index}", events[start : start + 2000])

    def has_all_events() -> bool:
        status, stream = deployment.call_api("GET", f"/v1/streams/{target}")
        return status == 200 and stream["next_offset"] >= sender_count * event_count

    deployment.request_json("/v1/processors/pool/pause", {})
    list(deployment.pool.map(append_usage, range(sender_count)))
    start_time, start_cpu_s = time.monotonic(), get_cpu_s(deployment)
    deployment.request_json("/v1/processors/pool/resume", {})
    is_complete = wait_until(has_all_events, 90)
    elapsed_s, cpu_s = time.monotonic() - start_time, get_cpu_s(deployment) - start_cpu_s
    rate = f"{sender_count * event_count / elapsed_s:.0f}/s" if is_complete else "timeout"
    print(f"{name}: {elapsed_s:.1f} s, {rate}, {cpu_s:.1f} CPU s on the nodes", flush=True)


scenario.prepare_check(600)
with pooled_support.create_deployment() as cluster:
    cluster.start_application(3, has_archive="--archive" in sys.argv)
    if "--rollout" in sys.argv:
        cluster.request_json("/v1/processors/pool/rollout", {"version": 2, "percent": 50})
        cluster.start_version(2)
        cluster.start_version(1)
        for round_index in range(5):
            cluster.request_json("/v1/processors/pool/rollout", {"version": 2, "percent": 50})
            time_case(cluster, f"round {round_index}, rollout", 4000, 10, 0)
            cluster.request_json("/v1/processors/pool/abort", {})
            time_case(cluster, f"round {round_index}, no rollout", 4000, 10, 0)
    else:
        for case in CASES:
            time_case(cluster, *case)
