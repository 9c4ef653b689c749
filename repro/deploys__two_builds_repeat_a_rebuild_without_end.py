#!/usr/bin/env python3
"""While two builds of one version are connected, they reset each other's rebuild again and again.

Version 2 raises stateVersion, and runs on two workers whose classes differ in one unused constant.
Expected: each stream is rebuilt once, and the ordinary events that follow cause no further rebuild.
With --without-trigger, both workers run the same build.
"""
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, run_cli, support
from support import require_precondition, wait_until

STREAMS = [f"project-{index}" for index in range(40)]
HISTORY_COUNT = 100
ROUND_COUNT = 20
COUNT_EVENTS = """
int buildNumber = %d;
var count = StateKey.of("count", Long.class);
context.set(count, context.get(count).orElse(0L) + 1);
if (context.isRebuilding() && event.offset() == 0) System.err.println("rebuild " + event.stream());"""


def append_events(event_ids: list[str]) -> None:
    events = [{"id": event_id, "type": "usage"} for event_id in event_ids]
    results = deployment.request_json("/v1/appends", [{"stream": name, "events": events} for name in STREAMS])[
        "results"
    ]
    require_precondition(all(result["status"] == 200 for result in results), "the appends are acknowledged")


def count_rebuilds() -> int:
    return sum(worker.log_file.read_text().count("rebuild project-") for worker in workers)


def wait_until_all_processed() -> None:
    for stream in STREAMS:
        deployment.wait_until_processed(stream)


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()}, 1)
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["usage"], COUNT_EVENTS % 0), 1)
    append_events([f"history-{index}" for index in range(HISTORY_COUNT)])
    wait_until_all_processed()
    older = compile_processor(deployment, 2, ["usage"], COUNT_EVENTS % 1, state_version=2)
    newer = compile_processor(deployment, 2, ["usage"], COUNT_EVENTS % 2, state_version=2) if HAS_TRIGGER else older
    run_cli(deployment, "processors", "pause", "billing")  # Both workers connect before the first rebuild.
    support.stop_process(worker)
    workers = [deployment.start_worker(older), deployment.start_worker(newer)]
    require_precondition(
        wait_until(lambda: all("Connected to" in each.log_file.read_text() for each in workers), 60),
        "two workers connect",
    )
    run_cli(deployment, "processors", "resume", "billing")
    require_precondition(wait_until(lambda: count_rebuilds() >= len(STREAMS), 60), "each stream starts its rebuild")
    for round_index in range(ROUND_COUNT):
        append_events([f"usage-{round_index}"])
        time.sleep(0.2)
    wait_until_all_processed()
    rebuild_count = count_rebuilds()
blackbox.finish(
    rebuild_count <= 2 * len(STREAMS), f"expected {len(STREAMS)} rebuilds, or twice as many; actual {rebuild_count}"
)
