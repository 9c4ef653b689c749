#!/usr/bin/env python3
"""A backup that is taken one node at a time cannot be restored if a replica moves between two of the copies.

1. Four nodes store one event in each of 48 streams.
2. node-1, node-2 and node-3 are stopped, copied and started again, one at a time.
3. Replicas move away from node-4. Here it is drained; the balancing after a new node has joined does the same.
4. node-4 is stopped and copied.
5. All nodes are stopped, the four copies are put in place, and all nodes start with their usual command.

Expected: the cluster becomes ready within 60 s with all 48 events. Every partition has at least two intact copies.
With --without-trigger, node-4 is copied before step 3.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 48
NODES = [1, 2, 3, 4]


def back_up_node(number: int) -> None:
    cluster.terminate_nodes([number])
    cluster.back_up_nodes([number])
    cluster.launch_nodes([number], NODES)
    cluster.require_ready(NODES)


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    cluster.append_to_streams(STREAM_COUNT, "before-backup")
    for number in NODES[:3] if scenario.HAS_TRIGGER else NODES:
        back_up_node(number)
    cluster.request_json("/v1/cluster/members/node-4/drain", {})
    require_precondition(cluster.wait_for_placement(lambda counts: counts["node-4"] == 0), "node-4 is drained")
    if scenario.HAS_TRIGGER:
        back_up_node(4)

    cluster.terminate_nodes(NODES)
    cluster.restore_nodes(NODES)
    cluster.launch_nodes([4], NODES)
    require_precondition(wait_until(lambda: cluster.get_readiness(4) != "not listening", 30), "node-4 starts")
    cluster.launch_nodes(NODES[:3], NODES)
    is_ready = cluster.wait_for_nodes(NODES, 60)
    state = cluster.get_readiness(1)
    partitions = cluster.request_json("/v1/cluster")["partitions"]
    unavailable_count = sum(not partition["available"] for partition in partitions)
    is_complete = is_ready and cluster.read_event_ids(STREAM_COUNT) == [["before-backup"]] * STREAM_COUNT
scenario.finish_check(
    is_complete,
    f"expected a ready cluster with all events; actual {unavailable_count} of {len(partitions)} "
    f"partitions unavailable, node-1: {state}",
    {},
)
