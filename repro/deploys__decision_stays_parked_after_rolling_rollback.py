#!/usr/bin/env python3
"""A stream that awaits a rebuild decision stays parked after a rolling rollback to the build that rebuilt its state.

Both builds have version 1. Build 2 stores one more key.
1. The operator rolls back from build 2 to build 1, and requests a rerun.
2. Build 2 returns, and parks the stream at its next event, as documented.
3. The operator starts a worker of build 1, and then stops that of build 2.

Expected: "rolled-back code continues without a decision". With --without-trigger, step 3 stops the worker first.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, find_processor, run_cli, support
from support import require_precondition, wait_until

STREAM = "project-1"
COUNT_USAGE = """
var count = StateKey.of("count", Long.class);
context.set(count, context.get(count).orElse(0L) + 1);"""
STORE_ID = 'context.set(StateKey.of("last_id", String.class), event.id());'


def process_event(event_id: str) -> dict:
    deployment.append_event(STREAM, event_id, "usage")
    return deployment.wait_until_processed(STREAM)


def wait_for_workers(count: int) -> None:
    is_reached = wait_until(lambda: find_processor(deployment).get("worker_count") == count, 60)
    require_precondition(is_reached, f"worker_count is {count}")


def replace_worker(old_worker, class_directory: str, overlaps: bool = False):
    if not overlaps:
        support.stop_process(old_worker)
        wait_for_workers(0)
    new_worker = deployment.start_worker(class_directory)
    if overlaps:
        wait_for_workers(2)
        support.stop_process(old_worker)
    wait_for_workers(1)
    return new_worker


def get_status() -> dict:
    return deployment.request_json(f"/v1/streams/{STREAM}")["processors"][0]


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    older = compile_processor(deployment, 1, ["usage"], COUNT_USAGE)
    newer = compile_processor(deployment, 1, ["usage"], COUNT_USAGE + STORE_ID)
    worker = deployment.start_worker(older)
    wait_for_workers(1)
    process_event("usage-1")
    worker = replace_worker(worker, newer)
    process_event("usage-2")
    worker = replace_worker(worker, older)
    run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    process_event("usage-3")
    worker = replace_worker(worker, newer)
    require_precondition(process_event("usage-4")["failure"], "build 2 parks the stream")
    replace_worker(worker, older, HAS_TRIGGER)
    wait_until(lambda: not get_status()["lag"], 20)
    status = get_status()
blackbox.finish(not status["lag"], f"expected no lag under build 1; actual {status}")
