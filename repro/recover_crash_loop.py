#!/usr/bin/env python3
"""Checks that this build starts on the data directories that an earlier one left with an entry that it cannot apply.

Usage: PREVIOUS_LAUNCHER=PATH recover_crash_loop.py SCRIPT_NAME [OPTIONS OF THE SCRIPT]

Runs the script with the earlier build, which must fail. Then kills every process, starts the nodes with this build and
the same heap, and expects that each gets ready, keeps running, and has the records of the entry and all earlier ones.
With --kill-after-s N, the nodes are also killed N seconds into their first start.
"""
import contextlib
import functools
import os
import pathlib
import runpy
import signal
import sys
import time
import urllib.parse

import crashes_support
from crashes_support import blackbox, send_request, support

# For each script, the number of records that streams must have at least.
EXPECTED_RECORD_COUNTS = {
    "undo__append_after_rollback_and_remove_stops_cluster": {"project-1": 1, "project-2": 1},
    "crashes__mass_expiry_of_large_obligations_ends_every_start": {"project-1": 4800, "project-2": 1},
    "crashes__one_event_cancels_large_obligations_and_ends_every_start": {"project-1": 4801, "project-2": 1},
    "crashes__one_event_with_many_state_keys_ends_every_start": {"project-2": 1},
    "crashes__simultaneous_large_timers_end_every_start": {"project-1": 256, "project-2": 1},
    "access__append_to_long_stream_names_exhausts_node_heap": {},
    "access__one_append_of_repeats_stalls_every_node": {"tenant/1": 1},
}
SCRIPT_NAME = sys.argv[1]
FIXED_LAUNCHER = blackbox.LAUNCHER
create_deployment = support.create_deployment


def start_fixed_nodes(deployment: support.Deployment) -> None:
    for child in deployment.children:
        child.kill()
        child.wait()
    blackbox.LAUNCHER = FIXED_LAUNCHER
    for node in deployment.nodes:
        node["child"] = deployment.start_command(node["arguments"])


def check_recovery(deployment: support.Deployment) -> None:
    signal.alarm(400)
    exit_count = len(crashes_support.list_exited_nodes(deployment))
    stalled = SCRIPT_NAME == "access__one_append_of_repeats_stalls_every_node"
    support.require_precondition(exit_count or stalled, "a node of the earlier build has exited")
    if delay_s := crashes_support.get_option("--kill-after-s", 0):
        start_fixed_nodes(deployment)
        time.sleep(delay_s)
    start_fixed_nodes(deployment)
    start_time = time.monotonic()
    support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or deployment.wait_until_ready(1), 200)
    ready_s = time.monotonic() - start_time

    def list_streams() -> dict[str, dict]:
        status, page = send_request(deployment, "GET", "/v1/streams?limit=1000", timeout_s=30)
        names = [item["stream"] for item in page["streams"]] if status == 200 else []
        paths = {name: "/v1/streams/" + urllib.parse.quote(name, safe="") for name in names}
        replies = {name: send_request(deployment, "GET", path) for name, path in paths.items()}
        return {name: stream for name, (status, stream) in replies.items() if status == 200}

    def has_every_record() -> bool:
        streams = list_streams()
        counts = {name: stream["next_offset"] for name, stream in streams.items()}
        if "long_stream_names" in SCRIPT_NAME:
            return bool(counts) and set(counts.values()) == {10_000}
        if "state_keys" in SCRIPT_NAME and any(item["lag"] for each in streams.values() for item in each["processors"]):
            return False
        return all(counts.get(name, 0) >= count for name, count in EXPECTED_RECORD_COUNTS[SCRIPT_NAME].items())

    complete = support.wait_until(has_every_record, 60)
    time.sleep(8)
    exited_count = len(crashes_support.restart_exited_nodes(deployment))
    blackbox.finish(
        complete and not exited_count,
        f"{exit_count} nodes of the earlier build were down. This build: ready after {ready_s:.0f} s, "
        f"{exited_count} exits, every record present: {complete}",
    )


@contextlib.contextmanager
def create_recovered_deployment():
    with create_deployment() as deployment:
        blackbox.LAUNCHER = os.environ["PREVIOUS_LAUNCHER"]
        signal.alarm(400)
        yield deployment
        check_recovery(deployment)


support.create_deployment = create_recovered_deployment
crashes_support.count_exits_after_restarts = functools.partial(
    crashes_support.count_exits_after_restarts, round_count=1
)
runpy.run_path(str(pathlib.Path(__file__).with_name(SCRIPT_NAME + ".py")), run_name="__main__")
