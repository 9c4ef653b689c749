#!/usr/bin/env python3
"""A single node gets a transient read error on one snapshot file at a start. No byte on its disk is wrong.

1. One node runs with one partition, until it has a snapshot. It acknowledges five events, and gets SIGKILL.
2. During the next start, reads of the snapshot's OPTIONS file fail with EIO. The node may exit.
3. The error is gone, and the node starts again. If it refuses, the operator follows its advice to force a recovery.

Expected: the node is ready in step 3, and has the five events, which its intact log held.
Without the trigger, there is no read error.
"""
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

EVENT_COUNT = 5
OPTIONS_PATTERN = "raft/snapshots/partition-0/[0-9]*/files/OPTIONS-*"


def start_node(*options: str) -> bool:
    node.start_process(*options)
    wait_until(lambda: node.has_exited() or node.is_ready(), 40)
    return node.is_ready()


with create_cluster(node_count=1, partition_count=1, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[0]
    for index in range(20):
        node.append_event("filler", f"event-{index}", "x" * 500_000)
    require_precondition(
        wait_until(lambda: list(node.data_directory.glob(OPTIONS_PATTERN)), 30), "the node takes a snapshot"
    )
    time.sleep(1)
    for index in range(EVENT_COUNT):
        node.append_event("project", f"charge-{index}")
    node.kill_process()
    if HAS_TRIGGER:
        node.set_disk_fault(unreadable_inode=next(node.data_directory.glob(OPTIONS_PATTERN)).stat().st_ino)
    start_node()
    node.kill_process()
    node.set_disk_fault(unreadable_inode=0)
    print(node.find_log_line("Setting the data"))
    is_ready = start_node()
    if not is_ready:
        print(node.get_readiness_detail())
        node.kill_process()
        require_precondition(start_node("--force-recovery", node.name), "the node is ready after a forced recovery")
    event_count = len(node.request_json("/v1/streams/project/events")["records"])
finish_check(
    f"ready_without_forced_recovery=True event_count={EVENT_COUNT}",
    f"ready_without_forced_recovery={is_ready} event_count={event_count}",
    is_ready and event_count == EVENT_COUNT,
)
