#!/usr/bin/env python3
"""A replaced process of c278b74 forms a quorum with an upgraded node, before feature version 2.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. Three nodes run c278b74. node-3 is upgraded. node-1 hangs, and is replaced with the new release, or with c278b74 under --old-replacement.
   Under --image, node-1 first restarts while node-3 is paused, and the replacement starts on an image of its disk.
2. node-3 is paused. The other two acknowledge an event in each of 40 streams, and are then paused too.
3. node-3 continues, and 4 s later the old node-1. After 5 s the old node-1 is killed.
4. node-2 continues, and 3 s later the new node-1. Nodes that have exited start again.

Expected: no current node exits, every node becomes ready, and every read has all acknowledged events.
Without the trigger, the old process is killed in step 1.
"""
import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from replication_support import (
    HAS_TRIGGER,
    blackbox,
    create_cluster,
    finish_check,
    require_precondition,
    wait_until_ready,
)

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
STREAMS = [f"project-{index}" for index in range(40)]
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
failures: set[str] = set()


def send_signal(signal_number: int, *nodes) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)


def create_image(source, target) -> None:
    """A hard link keeps the marker's inode and birth time, as a block-level image does."""
    shutil.copytree(source, target)
    (target / "raft/marker").unlink()
    os.link(source / "raft/marker", target / "raft/marker")


with create_cluster(node_count=3, partition_count=12) as cluster:
    blackbox.LAUNCHER = OLD_LAUNCHER
    cluster.start_nodes()
    blackbox.LAUNCHER = NEW_LAUNCHER
    old_node, second_node, third_node = cluster.nodes
    third_node.stop_process()
    third_node.start_process()
    require_precondition(wait_until_ready(cluster.nodes, 60), "node-3 is upgraded")
    if "--image" in sys.argv:
        send_signal(signal.SIGSTOP, third_node)
        old_node.kill_process()
        blackbox.LAUNCHER = OLD_LAUNCHER
        old_node.start_process()
        require_precondition(wait_until_ready([old_node, second_node], 60), "node-1 has restarted without node-3")
    send_signal(signal.SIGSTOP if HAS_TRIGGER else signal.SIGKILL, old_node)
    time.sleep(4)
    new_node = cluster.create_replacement(old_node)
    if "--image" in sys.argv:
        create_image(old_node.data_directory, new_node.data_directory)
        send_signal(signal.SIGCONT, third_node)
    blackbox.LAUNCHER = OLD_LAUNCHER if "--old-replacement" in sys.argv else NEW_LAUNCHER
    new_node.start_process()
    nodes = [new_node, second_node, third_node]
    require_precondition(wait_until_ready(nodes, 60), "the replacement is ready")
    time.sleep(1)
    send_signal(signal.SIGSTOP, third_node)
    time.sleep(5)
    for stream in STREAMS:
        second_node.append_event(stream, "charge")
    send_signal(signal.SIGSTOP, second_node, new_node)
    send_signal(signal.SIGCONT, third_node)
    time.sleep(4)
    send_signal(signal.SIGCONT, old_node)
    time.sleep(5)
    old_node.kill_process()
    send_signal(signal.SIGCONT, second_node)
    time.sleep(3)
    send_signal(signal.SIGCONT, new_node)
    time.sleep(3)
    for node in nodes:
        if node.has_exited():
            failures.add(f"{node.name}: {node.get_readiness_detail()}")
            node.start_process()
    if not wait_until_ready(nodes, 10 if failures else 40):
        failures.add("a node is not ready")
    deadline = time.monotonic() + 8
    for stream in STREAMS:
        status, page = third_node.send_request(f"/v1/streams/{stream}/events", timeout_s=1)
        if status == 404 or (status == 200 and not page["records"]):
            failures.add(f"{stream} has lost its event")
        if failures and time.monotonic() > deadline:
            break
    print([node.get_readiness_detail() for node in nodes])
finish_check("no exit, and no lost event", "; ".join(sorted(failures)) or "as expected", not failures)
