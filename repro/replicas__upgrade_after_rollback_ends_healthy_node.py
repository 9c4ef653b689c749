#!/usr/bin/env python3
"""A second attempt at a node-by-node upgrade ends the node that was upgraded first.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. Three nodes run c278b74. node-1 and node-2 are upgraded, node-1 restarts once, and both go back to c278b74.
2. On c278b74, the disk of node-1 is replaced with an empty one, and the node becomes ready.
3. node-1 is upgraded and becomes ready. Then node-2 is upgraded.

Expected: no node exits, and all three become ready. Without the trigger, node-1 keeps its disk in step 2.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, blackbox, create_cluster, finish_check, require_precondition, wait_until

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")


def list_exits() -> list[str]:
    return [f"{node.name}: {node.get_readiness_detail()}" for node in cluster.nodes if node.has_exited()]


def restart_node(node, launcher: str, has_empty_disk: bool = False) -> None:
    node.stop_process()
    if has_empty_disk:
        shutil.rmtree(node.data_directory)
    blackbox.LAUNCHER = launcher
    node.start_process()
    require_precondition(
        wait_until(lambda: list_exits() or all(each.is_ready() for each in cluster.nodes), 60), "the nodes are ready"
    )


with create_cluster(node_count=3, partition_count=1) as cluster:
    blackbox.LAUNCHER = OLD_LAUNCHER
    cluster.start_nodes()
    first_node, second_node, third_node = cluster.nodes
    third_node.append_event("project", "first")
    for node in (first_node, second_node, first_node):
        restart_node(node, NEW_LAUNCHER)
    restart_node(second_node, OLD_LAUNCHER)
    restart_node(first_node, OLD_LAUNCHER, has_empty_disk=HAS_TRIGGER)
    restart_node(first_node, NEW_LAUNCHER)
    require_precondition(not list_exits(), "every node runs before the upgrade of node-2")
    restart_node(second_node, NEW_LAUNCHER)
    time.sleep(3)
    exits = list_exits()
    status, _ = third_node.send_request("/v1/streams/project/events", {"id": "second", "type": "note"})
    print(f"append status: {status}; node-2: {second_node.get_readiness_detail()}")
finish_check("no node exits", "; ".join(exits) or "none exited", not exits)
