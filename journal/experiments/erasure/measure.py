"""Times two erasures in one partition, while another stream of that partition gets 100 appends/s.

Usage: measure.py CLUSTER_DIRECTORY EVENT_COUNT

CLUSTER_DIRECTORY is the --data of a running `surety cluster up`. The script fills a stream with
events of 100 bytes, erases a stream of one event beside it, and then the large one. It prints one
JSON line for each phase. An append's latency counts from the time at which it was due.
"""

import http.client
import json
import os
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CLUSTER = json.loads((Path(sys.argv[1]) / "cluster.json").read_text())
EVENT_COUNT = int(sys.argv[2])
PROBE_INTERVAL_S = 0.01
connections = threading.local()


def send_request(method: str, path: str, body: str | None = None) -> Any:
    headers = {"authorization": f"Bearer {CLUSTER['token']}", "content-type": "application/json"}
    if not hasattr(connections, "open"):
        connections.open = http.client.HTTPConnection(CLUSTER["nodes"][0]["url"].removeprefix("http://"))
    while True:
        try:
            connections.open.request(method, path, body and body.encode(), headers)
            response = connections.open.getresponse()
            content = response.read()
        except OSError:
            connections.open.close()
            continue
        if response.status not in (429, 503):
            assert response.status == 200, content
            return json.loads(content)
        time.sleep(0.05)


PARTITION_COUNT = len(send_request("GET", "/v1/cluster/leaders")["leaders"])


def compute_partition(stream: str) -> int:
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
    value ^= 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return (value ^ value >> 16) * PARTITION_COUNT >> 32


def create_stream_path() -> str:
    """Returns the path of an unused stream in partition 0."""
    while compute_partition(name := str(uuid.uuid4())) != 0:
        pass
    return f"/v1/streams/{name}"


LARGE_PATH, SMALL_PATH, PROBE_PATH = (create_stream_path() for _ in range(3))


def append_events(start: int) -> None:
    text = os.urandom(44_500).hex()
    events = (
        f'{{"id":"{start + index}","type":"t","data":{{"text":"{text[index * 89 : index * 89 + 89]}"}}}}'
        for index in range(1000)
    )
    send_request("POST", f"{LARGE_PATH}/events", f"[{','.join(events)}]")


def read_cpu_seconds() -> float:
    stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in CLUSTER["nodes"])
    return sum(int(fields[13]) + int(fields[14]) for fields in stats) / 100


def measure_state_mib() -> int:
    files = Path(CLUSTER["nodes"][0]["data_directory"]).glob("state/*/*.sst")
    return sum(file.stat().st_size for file in files) >> 20


def send_probe(due_time: float) -> float:
    send_request("POST", f"{PROBE_PATH}/events", json.dumps({"id": str(uuid.uuid4()), "type": "t"}))
    return 1000 * (time.monotonic() - due_time)


def run_phase(name: str, action: Callable[[], dict[str, float]]) -> None:
    result: dict[str, object] = {"phase": name, "table_mib_before": measure_state_mib()}
    start_cpu_seconds = read_cpu_seconds()
    with ThreadPoolExecutor(33) as threads:
        times, probes, due_time = threads.submit(action), [], time.monotonic()
        while not times.done():
            due_time += PROBE_INTERVAL_S
            time.sleep(max(0, due_time - time.monotonic()))
            probes.append(threads.submit(send_probe, due_time))
    latencies_ms = sorted(round(probe.result()) for probe in probes)
    result |= times.result() | {
        "cpu_s": round(read_cpu_seconds() - start_cpu_seconds),
        "table_mib_after": measure_state_mib(),
        "append_p50_ms": latencies_ms[len(latencies_ms) // 2],
        "append_p99_ms": latencies_ms[len(latencies_ms) * 99 // 100],
        "append_max_ms": latencies_ms[-1],
        "seconds_with_100_ms": sorted(
            {int(index * PROBE_INTERVAL_S) for index, probe in enumerate(probes) if probe.result() >= 100}
        ),
    }
    print(json.dumps(result), flush=True)


def erase_stream(path: str) -> dict[str, float]:
    start_time = time.monotonic()
    send_request("DELETE", path)
    times = {"acknowledged_s": round(time.monotonic() - start_time, 2)}
    for name, states in (("deleted_s", ("purging", "complete")), ("complete_s", ("complete",))):
        while send_request("GET", f"{path}/erasure")["state"] not in states:
            time.sleep(0.2)
        times[name] = round(time.monotonic() - start_time, 1)
    return times


def stay_idle() -> dict[str, float]:
    time.sleep(10)
    return {}


load_start_time = time.monotonic()
with ThreadPoolExecutor(3) as loaders:
    list(loaders.map(append_events, range(0, EVENT_COUNT, 1000)))
send_request("POST", f"{SMALL_PATH}/events", '{"id":"1","type":"t"}')
print(json.dumps({"phase": "load", "load_s": round(time.monotonic() - load_start_time)}), flush=True)
run_phase("warm-up", stay_idle)
run_phase("idle", stay_idle)
run_phase("small", lambda: erase_stream(SMALL_PATH))
run_phase("large", lambda: erase_stream(LARGE_PATH))
