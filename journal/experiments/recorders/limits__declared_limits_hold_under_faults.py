#!/usr/bin/env python3
"""Keeps a backlog at limited providers through deploys, node kills and suspensions, throttling and a restore.

Expected: no scope exceeds its rate_limit or concurrency, the limits are used again after each fault, quiet streams do
not wait for the backlog, a deploy refuses no append, and /v1/usage names the heavy stream without overstating a rate.
"""
import bisect
import collections
import contextlib
import json
import os
import random
import shutil
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from deploy_support import Checks, run_operator, scenario
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "limited", start = StartPosition.EARLIEST, eventTypes = "limited.requested")
public class LimitedProcessor implements Processor {
  static final StateKey<Long> EVENT_COUNT = StateKey.of("event_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    long eventCount = context.get(EVENT_COUNT).orElse(0L) + 1;
    context.set(EVENT_COUNT, eventCount);
    String account = event.data().path("account").asText();
    context.recordObligation(Obligation.of(event.data().path("provider").asText(), event.data().path("target").asText(),
        Map.of("event_id", event.id(), "event_count", eventCount, "account", account)).withAccount(account));
  }
}"""
# By provider: the limits of the provider, of an account and of a target.
RATE_LIMITS = {"rated": (100, 40, 5), "throttling": (60, 60, 60)}
CONCURRENCY_LIMITS = {"slow": (18, 8, 2)}
ACCOUNTS = ["a", "b", "c"]
SLOW_CALL_S = 0.25
# Arrival times include the delays of this process, so a window is shorter than the second that it stands for.
WINDOW_S = 0.9
SEED = int(os.environ.get("LIMITS_SEED", "1"))

lock, stop_signal, checks, generator = threading.Lock(), threading.Event(), Checks(), random.Random(SEED)
arrival_times: dict[tuple, list[float]] = collections.defaultdict(list)
running_counts: collections.Counter = collections.Counter()
statuses: collections.Counter = collections.Counter()
quiet_send_times: dict[tuple[str, str], float] = {}
stalls_s: dict[str, float] = collections.defaultdict(float)  # the longest of this process, by phase
bucket = {"rate": 60.0, "token_count": 0.0, "refill_time": 0.0}


def list_scopes(call: scenario.Call) -> list[tuple]:
    target_scope = (call.provider, call.payload["account"], call.target)
    return [target_scope[:length] for length in (1, 2, 3)]


def take_token(now: float) -> bool:
    refilled_count = bucket["token_count"] + (now - bucket["refill_time"]) * bucket["rate"]
    bucket.update(token_count=min(bucket["rate"], refilled_count), refill_time=now)
    has_token = bucket["token_count"] >= 1
    bucket["token_count"] -= has_token
    return has_token


def handle_send(call: scenario.Call) -> scenario.Response:
    with lock:
        now = time.monotonic()
        for scope in list_scopes(call):
            arrival_times[scope].append(now)
        if call.provider == "throttling" and not take_token(now):
            return 429, "slow down"
    if call.provider in CONCURRENCY_LIMITS:
        with lock:
            running_counts.update(list_scopes(call))
            for scope, limit in zip(list_scopes(call), CONCURRENCY_LIMITS[call.provider]):
                if running_counts[scope] > limit:
                    checks.failures.append(f"{phase}: concurrency of {scope} is {running_counts[scope]}, limit {limit}")
        time.sleep(SLOW_CALL_S)
        with lock:
            running_counts.subtract(list_scopes(call))
    return deployment.provider.apply_effect(call)


def create_event(event_id: str, provider: str, account: str, target: str) -> scenario.Document:
    data = {"provider": provider, "account": account, "target": target}
    return {"id": event_id, "type": "limited.requested", "data": data}


def append_event(stream: str, event: scenario.Document) -> None:
    status, _ = deployment.send_request(f"/v1/streams/{stream}/events", json.dumps(event).encode())
    statuses[status] += 1
    if status != 200:
        deployment.append_events(stream, [event])


def send_load() -> None:
    """Offers more than each limit: from one heavy stream, and from many streams that share one target."""
    index = 0
    while not stop_signal.wait(0.2):
        index += 1
        for provider in providers:
            heavy_events = [
                create_event(f"{provider}-{index}-{number}", provider, ACCOUNTS[number % 3], f"t{number}-{index % 9}")
                for number in range(24)
            ]
            deployment.appends.append(deployment.pool.submit(deployment.append_events, "heavy", heavy_events))
            for stream, target in ((f"shared-{index % 16}", "shared"), (f"quiet-{index % 50}", f"q{index}")):
                event = create_event(
                    f"{provider}-{index}", provider, ACCOUNTS[0 if target == "shared" else index % 3], target
                )
                deployment.appends.append(deployment.pool.submit(append_event, stream, event))
                if target != "shared" and provider != "throttling":
                    quiet_send_times[stream, event["id"]] = time.monotonic()


def restart_nodes(nodes: list[scenario.Document], wipes_disk: bool = False) -> None:
    for node in nodes:
        node["child"].kill()
    for node in nodes:
        node["child"].wait()
        if wipes_disk:
            shutil.rmtree(node["arguments"][4])
        deployment.restart_node(node)
    require_precondition(deployment.wait_until_ready(120), "the nodes are ready within 120 s")


def deploy_workers() -> None:
    for worker in workers:
        worker.kill()
    time.sleep(1)
    workers[:] = deployment.start_workers(2, build)
    time.sleep(5)


def throttle_calls() -> None:
    for rate in (20, 0, 45, 10, 60):
        bucket["rate"] = rate
        time.sleep(4)


def interrupt_archive() -> None:
    """Permits that were granted wait for the archive, and must not all start when it returns."""
    hidden_directory = archive_directory.with_name("hidden")
    for duration_s in (0.3, 0.7, 1.5, 6):
        archive_directory.rename(hidden_directory)
        time.sleep(duration_s)
        hidden_directory.rename(archive_directory)
        time.sleep(3)


def suspend_nodes() -> None:
    for node in deployment.nodes:
        node["child"].send_signal(signal.SIGSTOP)
        time.sleep(generator.choice([0.3, 1.2, 4]))
        node["child"].send_signal(signal.SIGCONT)
        time.sleep(4)


def restore_archive() -> None:
    for node in deployment.nodes:
        node["arguments"] += ["--restore-from", str(archive_directory)]
    restart_nodes(deployment.nodes, wipes_disk=True)
    run_operator(deployment, "recovery", "confirm", "--archive-complete")
    for provider in providers:
        run_operator(deployment, "providers", "resume", provider)


def record_stalls() -> None:
    previous_time = time.monotonic()
    while not stop_signal.wait(0.01):
        stalls_s[phase] = max(stalls_s[phase], time.monotonic() - previous_time)
        previous_time = time.monotonic()


def count_busiest_window(times: list[float], window_s: float) -> int:
    return max((bisect.bisect_left(times, start + window_s) - index for index, start in enumerate(times)), default=0)


def check_phase(start_time: float) -> None:
    """Checks the rates since start_time, and then a period without a fault."""
    time.sleep(8)
    steady_time = time.monotonic()
    time.sleep(5)
    end_time = time.monotonic()
    usage = deployment.request_json("/v1/usage?by=calls&limit=3")
    time.sleep(2)
    with lock:
        times_by_scope = {
            scope: [each for each in times if each > start_time - 1] for scope, times in arrival_times.items()
        }
    for scope, times in times_by_scope.items():
        if scope[0] in RATE_LIMITS:
            limit = RATE_LIMITS[scope[0]][len(scope) - 1]
            kept_count = phase == "suspension"  # A node that wakes keeps one permit for each scope.
            for window_s, expected in ((WINDOW_S, limit + kept_count), (9 + WINDOW_S, 10 * limit + kept_count)):
                if (actual := count_busiest_window(times, window_s)) > expected:
                    checks.failures.append(
                        f"{phase}: {actual} calls of {scope} in {window_s} s, limit {expected},"
                        f" longest stall of the mock {stalls_s[phase]:.2f} s"
                    )
    rates = {name: sum(steady_time < each <= end_time for each in times_by_scope[name,]) / 5 for name in providers}
    max_rates = {"rated": 100, "throttling": 60, "slow": CONCURRENCY_LIMITS["slow"][0] / SLOW_CALL_S}
    latencies_s = [
        deployment.provider.effect_times.get(key, time.monotonic()) - send_time
        for key, send_time in list(quiet_send_times.items())
        if steady_time < send_time <= end_time
    ]
    print(f"{phase}: calls/s {rates}, slowest quiet event {max(latencies_s):.2f} s, appends {dict(statuses)}")
    print(f"  usage: {usage['total']}", flush=True)
    expectations = {
        "over half of each limit is used": all(rates[name] > max_rates[name] / 2 for name in providers),
        "quiet events take under 2 s": max(latencies_s) < 2,
        "only a node fault refuses an append": "kill" in phase
        or phase in ("restore", "suspension")
        or set(statuses) == {200},
        "usage is complete and ranks the heavy stream first": usage["complete"]
        and usage["streams"][0]["stream"] == "heavy",
        "the heavy stream's rate is within the limits": usage["streams"][0]["calls_per_second"]
        <= sum(max_rates.values()),
    }
    checks.failures += [f"{phase}: expected that {text}" for text, holds in expectations.items() if not holds]
    statuses.clear()


def format_limits(name: str) -> scenario.Document:
    if name in RATE_LIMITS:
        limits = [{"rate_limit": f"{count}/s"} for count in RATE_LIMITS[name]]
    else:
        limits = [{"concurrency": count} for count in CONCURRENCY_LIMITS[name]]
    return {**limits[0], "per_account": limits[1], "per_target": limits[2]}


scenario.prepare_check(900)
with scenario.create_deployment() as deployment, contextlib.ExitStack() as cleanups:
    cleanups.callback(stop_signal.set)
    providers: scenario.Document = {}
    for name in (*RATE_LIMITS, *CONCURRENCY_LIMITS):
        providers |= deployment.provider.get_configuration(name, **format_limits(name))
    deployment.provider.handle_send = handle_send
    build, archive_directory = deployment.compile_class(SOURCE), deployment.directory / "archive"
    deployment.start_nodes(providers, 3)
    workers = deployment.start_workers(2, build)
    archive_directory.mkdir()
    run_operator(deployment, "archive", "enable", str(archive_directory))
    is_active = wait_until(lambda: "active" in deployment.run_command("archive", "status").stdout, 60)
    require_precondition(is_active, "the archive is active within 60 s")
    faults = {
        "deploy": deploy_workers,
        "throttling": throttle_calls,
        "kill of all nodes": lambda: restart_nodes(deployment.nodes),
        "archive outage": interrupt_archive,
        "suspension": suspend_nodes,
        "restore": restore_archive,
        **{f"kill of {node['name']}": lambda node=node: restart_nodes([node]) for node in deployment.nodes},
    }
    phase = "start"
    load = deployment.pool.submit(send_load)
    deployment.pool.submit(record_stalls)
    check_phase(time.monotonic())
    for phase in generator.sample(sorted(faults), len(faults)):
        fault_time = time.monotonic()
        faults[phase]()
        check_phase(fault_time)
    stop_signal.set()
    load.result()
    effects = collections.Counter((call.stream, call.payload["event_id"]) for call in deployment.provider.effects)
    violations = {"duplicate_effect": sum(effects.values()) - len(effects)}
    figure = "; ".join(dict.fromkeys(checks.failures))[:2000] or f"{len(effects)} effects"
    scenario.finish_check(not checks.failures, figure, {name: count for name, count in violations.items() if count})
