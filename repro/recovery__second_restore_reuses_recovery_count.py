#!/usr/bin/env python3
"""Restoring one backup twice gives two histories the same recovery count, so neither is told from the other.

1. Three nodes are stopped, backed up and restored. The provider is resumed, and 72 obligations are fulfilled.
   A consumer reads the outcome feed to its end and keeps the cursor.
2. The same backup is restored again. The directories of step 1 are set aside. 96 other obligations are fulfilled.
3. The consumer continues with its cursor.
4. node-3 is stopped, and started on the directory that was set aside in step 2.

Expected: in step 3, status 409 (docs/guides/outcomes.md: "Earlier cursors get 409"). In step 4, node-3 is refused
(docs/guides/operations.md: "The directories from before the restore are refused from then on"), while node-1 and node-2 run
on with all acknowledged events.
With --without-trigger, step 2 restores a new backup that was taken right after the first restore.
"""
import json
import shutil
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 24
NODES = [1, 2, 3]


def read_feed(cursor: str = "") -> tuple[int, int, str]:
    """Returns the last status, the number of outcomes and the last cursor."""
    outcome_count = 0
    while True:
        status, body = cluster.send_request("/v1/outcomes?limit=1000" + (f"&cursor={cursor}" if cursor else ""))
        if status in (0, 503):
            continue
        if status != 200:
            return status, outcome_count, cursor
        page = json.loads(body)
        outcome_count, cursor = outcome_count + len(page["outcomes"]), page["cursor"]
        if page["caught_up"]:
            return status, outcome_count, cursor


def start_cluster() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)


def fulfil_obligations(prefix: str, round_count: int) -> None:
    cluster.resume_provider("keyless")
    for index in range(round_count):
        cluster.append_to_streams(STREAM_COUNT, f"{prefix}-{index}", "keyless")
    require_precondition(wait_until(lambda: read_feed()[1] == round_count * STREAM_COUNT, 40), "all obligations settle")


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    start_cluster()
    cluster.start_workers(1)
    cluster.append_to_streams(STREAM_COUNT, "before-backup")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)
    cluster.restore_nodes(NODES)
    start_cluster()
    recovery_counts = [cluster.get_recovery_count()]
    if not scenario.HAS_TRIGGER:
        cluster.terminate_nodes(NODES)
        cluster.back_up_nodes(NODES, "later-backup")
        start_cluster()
    fulfil_obligations("first", 3)
    saved_cursor = read_feed()[2]
    cluster.request_json("/v1/providers/keyless/pause", {})  # before the operator restores again

    cluster.terminate_nodes(NODES)
    cluster.restore_nodes(NODES, "backup" if scenario.HAS_TRIGGER else "later-backup", set_aside_name="set-aside")
    start_cluster()
    recovery_counts.append(cluster.get_recovery_count())
    fulfil_obligations("second", 4)
    cursor_status, returned_count, _ = read_feed(saved_cursor)
    expected_streams = cluster.read_event_ids(STREAM_COUNT)

    cluster.terminate_nodes([3])
    shutil.rmtree(cluster.get_data_directory(3))
    (cluster.directory / "set-aside-3").rename(cluster.get_data_directory(3))
    cluster.launch_nodes([3], NODES)
    wait_until(lambda: any(child.poll() is not None for child in cluster.processes.values()), 30)
    cluster.wait_for_nodes([1, 2], 10)
    states = {number: cluster.get_readiness(number) for number in NODES}
    for number, state in states.items():
        print(f"node-{number}: {state}")
    cluster.select_nodes([1, 2])
    is_refused = (
        states[1] == states[2] == "ready" != states[3] and cluster.read_event_ids(STREAM_COUNT) == expected_streams
    )
    exited_ids = [f"node-{number}" for number, state in states.items() if state.startswith("exited")]
scenario.finish_check(
    cursor_status == 409 and is_refused,
    f"expected 409 for the old cursor, and only node-3 refused; actual {cursor_status} with {returned_count} "
    f"of {4 * STREAM_COUNT} outcomes, exited nodes {exited_ids}, recovery counts {recovery_counts}",
    {},
)
