#!/usr/bin/env python3
"""Pauses a provider under load, resumes it, and prints the appends' latency and its connections.

Usage: resume-backlog.py DISTRIBUTION DATA_DIRECTORY [EVENTS_PER_SECOND [PAUSE_SECONDS]]
"""
import http.client
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PORT = 7400
BATCH_SIZE = 25
WARM_UP_SECONDS = 15
DRAIN_SECONDS = 15
EFFECTS = [{"provider": "instant", "target": "t", "payload": {}}]

distribution, directory = sys.argv[1], Path(sys.argv[2])
rate, pause_seconds = (list(map(int, sys.argv[3:])) + [10_000, 16][len(sys.argv) - 3 :])[:2]
local = threading.local()
samples: list[tuple[float, float]] = []
failures: list[str] = []


def send_request(method: str, path: str, body: object = None) -> dict:
    if not hasattr(local, "connection"):
        local.connection = http.client.HTTPConnection("127.0.0.1", PORT + random.randrange(3))
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    local.connection.request(method, path, None if body is None else json.dumps(body), headers)
    return json.loads(local.connection.getresponse().read() or "{}")


def append_batch(index: int, due_time: float) -> None:
    event = {"type": "effect.requested", "data": {"effects": EFFECTS}}
    appends = [
        {"stream": f"s{random.randrange(120_000)}", "events": [{"id": f"{index}.{each}", **event}]}
        for each in range(BATCH_SIZE)
    ]
    results = send_request("POST", "/v1/appends", appends).get("results", [{}])
    failures.extend(str(result) for result in results if result.get("status") != 200)
    samples.append((due_time, time.time() - due_time))


def offer_load(start_time: float, seconds: int) -> None:
    with ThreadPoolExecutor(600) as pool:
        for index in range(seconds * rate // BATCH_SIZE):
            due_time = start_time + index * BATCH_SIZE / rate
            time.sleep(max(0, due_time - time.time()))
            pool.submit(append_batch, index, due_time)


def count_connections() -> int:
    command = ["ss", "-Htn", "state", "established", f"dport = :{PORT + 40}"]
    return subprocess.check_output(command).count(b"\n")


def compute_p99_ms(start_time: float, seconds: float) -> int:
    latencies = sorted(latency for due_time, latency in samples if 0 <= due_time - start_time < seconds)
    return round(1000 * latencies[len(latencies) * 99 // 100])


command = [distribution + "/bin/surety", "cluster", "up", "--data", directory, "--port", str(PORT)]
cluster = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while not (directory / "cluster.json").exists():
        time.sleep(0.2)
    time.sleep(3)
    token = (directory / "token").read_text().strip()
    start_time = time.time()
    load = threading.Thread(target=offer_load, args=(start_time, WARM_UP_SECONDS + pause_seconds + DRAIN_SECONDS))
    load.start()
    time.sleep(WARM_UP_SECONDS)
    send_request("POST", "/v1/providers/instant/pause")
    time.sleep(pause_seconds)
    del local.connection
    send_request("POST", "/v1/providers/instant/resume")
    resume_time = time.time()
    open_counts, connection_counts = [], []
    for second in range(DRAIN_SECONDS):
        time.sleep(max(0, resume_time + second - time.time()))
        connection_counts.append(count_connections())
        providers = send_request("GET", "/v1/providers").get("providers", [])
        open_counts.append(sum(provider["open_count"] for provider in providers))
    load.join()
    print("append p99 ms before", compute_p99_ms(resume_time - 10, 9), "after", compute_p99_ms(resume_time, 10))
    print("by second", [compute_p99_ms(resume_time + second, 1) for second in range(DRAIN_SECONDS - 1)])
    print("open", open_counts)
    print("connections", connection_counts)
    print("failures", len(failures), failures[:1])
finally:
    cluster.terminate()
    cluster.wait()
    shutil.rmtree(directory)
