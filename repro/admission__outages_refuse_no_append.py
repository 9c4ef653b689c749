#!/usr/bin/env python3
"""Appends at a steady rate through outages, then overloads nodes that have small heaps, then takes two of five down.

Expected: an outage of the workers, a processor, a provider or the archive refuses no append. An overload ends by itself
and leaves no memory reserved. Without some quorums, the live nodes keep serving the other streams promptly.
"""
import collections
import json
import os
import sys
import threading
import time

sys.dont_write_bytecode = True
from deploy_support import Checks, run_operator, scenario
from support import require_precondition, wait_until

STREAM_COUNT, BATCH_SIZE, BATCHES_PER_S = 1000, 30, 10
statuses: collections.Counter = collections.Counter()
details: collections.Counter = collections.Counter()
latencies_s: list[float] = []


def send_batch(appends: list[scenario.Document], repeats: bool = True) -> None:
    while appends:
        start_time = time.monotonic()
        status, body = deployment.send_request("/v1/appends", json.dumps(appends).encode())
        latencies_s.append(time.monotonic() - start_time)
        results = (
            json.loads(body)["results"] if status == 200 else [{"status": status, "detail": str(body)}] * len(appends)
        )
        for append, result in zip(appends, results):
            statuses[result["status"]] += 1
            if result["status"] == 200:
                deployment.acknowledged[append["stream"], append["events"][0]["id"]] = result["offsets"][0]
            else:
                details[result["detail"][:130]] += 1
        appends = [append for append, result in zip(appends, results) if result["status"] != 200 and repeats]
        time.sleep(bool(appends))


def send_load() -> None:
    index = 0
    while not stop_signal.wait(1 / BATCHES_PER_S):
        appends = [
            {"stream": f"load-{number % STREAM_COUNT}", "events": [scenario.create_request(f"e{number}", "keyed", "t")]}
            for number in range(index, index + BATCH_SIZE)
        ]
        deployment.appends.append(deployment.pool.submit(send_batch, appends))
        index += BATCH_SIZE


def report_phase(description: str) -> collections.Counter:
    actual = statuses.copy()
    print(f"{description}: {dict(actual)}, slowest {max(latencies_s, default=0):.1f} s, {details.most_common(4)}")
    for values in (statuses, details, latencies_s):
        values.clear()
    return actual


def check_outage(description: str, start_outage, end_outage) -> None:
    start_outage()
    time.sleep(12)
    end_outage()
    expected_count = len(deployment.acknowledged)
    checks.expect_value(
        f"effects resume after {description}", lambda: len(provider.effects) >= expected_count, True, 90
    )
    actual = report_phase(description)
    checks.expect_value(f"refusals during {description}", lambda: actual[429] + actual[503], 0, 0)


def flood_nodes(thread_index: int) -> None:
    end_time, index = time.monotonic() + 20, 0
    size, count = [(200_000, 10), (20_000, 100), (100, 1000)][thread_index % 3]
    while time.monotonic() < end_time:
        index += 1
        event = {"id": f"e{thread_index}-{index}", "type": "noise", "data": "x" * size}
        appends = [{"stream": f"flood-{number}", "events": [event]} for number in range(count)]
        status, body = deployment.send_request("/v1/appends", json.dumps(appends).encode())
        flood_statuses.update([item["status"] for item in json.loads(body)["results"]] if status == 200 else [status])


def list_reservations() -> list[str]:
    lines = []
    for node in deployment.nodes:
        client = scenario.blackbox.Cluster({"nodes": [node], "workers": [], "token": deployment.token})
        lines += client.send_request("/metrics")[1].decode().splitlines()
    return [line for line in lines if line.startswith("surety_memory_reserved") and float(line.split()[-1]) > 1 << 16]


def get_health(path: str) -> list[int]:
    clients = [scenario.blackbox.Cluster({"nodes": [node], "workers": []}) for node in deployment.nodes]
    return [client.send_request(path)[0] for client in clients]


scenario.prepare_check(900)
checks, stop_signal, flood_statuses = Checks(), threading.Event(), collections.Counter()
os.environ["SURETY_JAVA_OPTS"] = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx{os.environ.get('NODE_HEAP', '256m')}"
with scenario.create_deployment() as deployment:
    provider, archive_directory = deployment.provider, deployment.directory / "archive"
    deployment.start_nodes(provider.get_configuration("keyed"), 5)
    workers = deployment.start_workers(2)
    archive_directory.mkdir()
    deployment.run_command("archive", "enable", str(archive_directory))
    is_active = wait_until(lambda: "active" in deployment.run_command("archive", "status").stdout, 60)
    require_precondition(is_active, "the archive is active within 60 s")
    load = deployment.pool.submit(send_load)
    time.sleep(10)
    report_phase("warm-up")
    check_outage("absent workers", lambda: [each.kill() for each in workers], lambda: deployment.start_workers(2))
    check_outage(
        "a pause",
        lambda: run_operator(deployment, "processors", "pause", "relay"),
        lambda: run_operator(deployment, "processors", "resume", "relay"),
    )
    check_outage(
        "a provider outage",
        lambda: setattr(provider, "handle_send", lambda call: (503, "unavailable")),
        lambda: setattr(provider, "handle_send", provider.apply_effect),
    )
    hidden_directory = archive_directory.with_name("hidden")
    check_outage(
        "an archive outage",
        lambda: archive_directory.rename(hidden_directory),
        lambda: hidden_directory.rename(archive_directory),
    )

    list(deployment.pool.map(flood_nodes, range(48)))
    print(f"flood: {dict(flood_statuses)}")
    deployment.fail_if_node_exited(time.monotonic())
    time.sleep(10)
    report_phase("overload")
    time.sleep(5)
    actual = report_phase("after the overload")
    checks.expect_value("refusals after the overload", lambda: actual[429] + actual[503], 0, 0)
    stop_signal.set()
    load.result()
    checks.expect_value("reserved memory", list_reservations, [], 60)

    stopped_nodes, deployment.nodes = deployment.nodes[:2], deployment.nodes[2:]
    for node in stopped_nodes:
        node["child"].kill()
    time.sleep(10)
    checks.expect_value("serving", lambda: get_health("/health/serving"), [200] * 3, 0)
    checks.expect_value("ready", lambda: get_health("/health/ready"), [503] * 3, 0)
    report_phase("before the partial outage")
    batches = [
        [
            {"stream": f"partial-{number}", "events": [scenario.create_request(f"e{index}", "keyed", "t")]}
            for number in range(50)
        ]
        for index in range(10)
    ]
    for batch in batches:
        send_batch(batch, repeats=False)
    actual = report_phase("a partial outage")
    checks.expect_value("statuses in a partial outage", lambda: sorted(actual), [200, 503], 0)
    deployment.nodes += stopped_nodes
    for node in stopped_nodes:
        deployment.restart_node(node)
    for batch in batches:
        send_batch(batch)
    verdict = deployment.verify_history(90)
    figure = "; ".join(checks.failures)[:600] or str(dict(verdict.count_outcomes()))
    scenario.finish_check(not checks.failures, figure, verdict.violations)
