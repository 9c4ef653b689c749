#!/usr/bin/env python3
"""A valid backup is refused if the nodes with its newest copies start more than 10 s after the others.

1. Five nodes store one event in each stream. The directories of node-1 to node-3 are copied while they are stopped.
2. node-1 is drained, which moves replicas to node-4 and node-5. Their directories are copied afterwards.
3. All five copies are put in place. node-4 and node-5 start 20 s after the others.

Expected: every node becomes ready, with every event. With --without-trigger, all nodes start together.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

EARLY_NODES = [1, 2, 3]
LATE_NODES = [4, 5]
NODES = EARLY_NODES + LATE_NODES
STREAM_COUNT = 48

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    cluster.append_to_streams(STREAM_COUNT, "before-backup")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(EARLY_NODES)
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    cluster.request_json("/v1/cluster/members/node-1/drain", {})
    require_precondition(cluster.wait_for_placement(lambda counts: not counts.get("node-1")), "node-1 is drained")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(LATE_NODES)

    cluster.restore_nodes(NODES)
    cluster.launch_nodes(EARLY_NODES, NODES)
    if scenario.HAS_TRIGGER:
        wait_until(lambda: all(cluster.get_readiness(number) != "not listening" for number in EARLY_NODES), 60)
        time.sleep(20)
    cluster.launch_nodes(LATE_NODES, NODES)
    cluster.wait_for_nodes(NODES[1:], 30)
    readiness = {number: cluster.get_readiness(number) for number in NODES[1:]}
    cluster.select_nodes(NODES[1:])
    is_restored = set(readiness.values()) == {"ready"} and (
        cluster.read_event_ids(STREAM_COUNT) == [["before-backup"]] * STREAM_COUNT
    )
scenario.finish_check(is_restored, f"expected ready nodes with every event; actual: {readiness}", {})
