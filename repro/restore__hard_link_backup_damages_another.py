#!/usr/bin/env python3
"""Starting one backup that was made with hard links erases a log segment of a later one.

1. One node is stopped and copied with `cp -al`. It starts, stores one event in each stream, and is stopped and copied again.
2. The first backup is moved into place and started.
3. The second backup is moved into place and started.

Expected: the second backup has every event. Without the trigger, the backups are made with `cp -a`.
"""
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

STREAM_COUNT = 32


def start_node(*options: str) -> bool:
    cluster.launch_nodes([1], [1], *options)
    cluster.select_nodes([1])
    return cluster.wait_for_nodes([1], 40)


def back_up_node(name: str) -> None:
    option = "-al" if scenario.HAS_TRIGGER else "-a"
    subprocess.run(["cp", option, cluster.get_data_directory(1), cluster.directory / name], check=True)


def restore_node(name: str) -> None:
    shutil.rmtree(cluster.get_data_directory(1))
    (cluster.directory / name).rename(cluster.get_data_directory(1))


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    require_precondition(start_node(), "the node starts")
    cluster.terminate_nodes([1])
    back_up_node("first")
    require_precondition(start_node(), "the node starts again")
    time.sleep(5)  # The log continues in its spare segment once that is preallocated.
    cluster.append_to_streams(STREAM_COUNT, "event")
    cluster.kill_nodes([1])
    back_up_node("second")

    restore_node("first")
    require_precondition(start_node("--restore"), "the first backup starts")
    cluster.terminate_nodes([1])
    restore_node("second")
    is_ready = start_node("--restore")
    event_count = sum(map(len, cluster.read_event_ids(STREAM_COUNT))) if is_ready else 0
    readiness = cluster.get_readiness(1)
scenario.finish_check(
    event_count == STREAM_COUNT, f"events: expected {STREAM_COUNT}, actual {event_count}; {readiness}", {}
)
