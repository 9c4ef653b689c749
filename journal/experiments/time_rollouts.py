#!/usr/bin/env python3
"""Times a rollout's commands on three nodes with few and with many streams. Run it from the repository's root."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "repro"))
import pooled_support
from pooled_support import create_usage, scenario


def time_request(path: str, document: object = None) -> str:
    start_time = time.monotonic()
    cluster.request_json(path, document)
    return f"{path.rsplit('/', 1)[1]} {(time.monotonic() - start_time) * 1000:.0f} ms"


def time_events(stream_count: int, event_id: str) -> str:
    def append_batch(start: int) -> None:
        indexes = range(start, min(start + 500, stream_count))
        appends = [{"stream": f"s{index}", "events": [create_usage(event_id, quiet=True)]} for index in indexes]
        while appends:
            results = cluster.request_json("/v1/appends", appends)["results"]
            appends = [append for append, result in zip(appends, results) if result["status"] != 200]

    start_time = time.monotonic()
    for start in range(0, stream_count, 500):
        append_batch(start)
    last_streams = [f"s{index}" for index in range(stream_count - 100, stream_count)]
    list(cluster.pool.map(cluster.wait_until_processed, last_streams))
    return f"one event each {time.monotonic() - start_time:.1f} s"


scenario.prepare_check(900)
with pooled_support.create_deployment() as cluster:
    cluster.start_application(3, has_archive=False)
    for version, stream_count in enumerate((100, 100_000) * 3, 2):
        figures = [time_events(stream_count, f"before-{version}")]
        figures.append(time_request("/v1/processors/pool/rollout", {"version": version, "percent": 50}))
        cluster.start_version(version)
        time.sleep(5)
        figures += [time_events(stream_count, f"during-{version}"), time_request("/v1/cluster")]
        figures.append(time_request("/v1/processors/pool/abort", {}))
        cluster.request_json("/v1/processors/pool/rollout", {"version": version, "percent": 50})
        figures.append(time_request("/v1/processors/pool/promote", {}))
        print(f"{stream_count} streams: {', '.join(figures)}", flush=True)
