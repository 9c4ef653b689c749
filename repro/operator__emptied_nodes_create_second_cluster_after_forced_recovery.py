#!/usr/bin/env python3
"""Step 3 of a forced recovery creates a second, empty cluster if the lost nodes are the three original ones.

1. Three nodes create a cluster, and node-4 is added as documented. The others keep their --peers.
2. The disks of node-1 to node-3 are lost. node-4 runs --force-recovery and becomes ready.
3. The others start with empty data directories and their usual command.
4. 20 s later, node-4 is restarted without the option (step 5 of the manual).

Expected: they join node-4, and serve the events that it has kept.
With --without-trigger, node-4 is added to their --peers in step 3.
"""
import shutil
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

STREAM_COUNT = 40
ORIGINAL_NODES = [1, 2, 3]
ALL_NODES = [1, 2, 3, 4]

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments"))
    cluster.launch_nodes(ORIGINAL_NODES, ORIGINAL_NODES)
    cluster.require_ready(ORIGINAL_NODES)
    cluster.append_to_streams(STREAM_COUNT, "first")
    cluster.launch_nodes([4], ALL_NODES)
    cluster.require_ready(ALL_NODES)
    require_precondition(
        cluster.wait_for_placement(lambda counts: counts["node-4"] >= 9), "node-4 has its share of the replicas"
    )
    cluster.kill_nodes(ALL_NODES)
    for number in ORIGINAL_NODES:
        shutil.rmtree(cluster.get_data_directory(number))

    cluster.launch_nodes([4], ALL_NODES, "--force-recovery", "node-4")
    cluster.require_ready([4])
    recovered_count = cluster.read_event_ids(STREAM_COUNT).count(["first"])
    require_precondition(recovered_count, "the survivor has kept events")

    cluster.launch_nodes(ORIGINAL_NODES, ORIGINAL_NODES if scenario.HAS_TRIGGER else ALL_NODES)
    cluster.wait_for_nodes(ORIGINAL_NODES, 20)
    print(f"before the restart of node-4, node-1 reports: {cluster.get_readiness(1)}")
    cluster.terminate_nodes([4])
    cluster.launch_nodes([4], ALL_NODES)
    if not cluster.wait_for_nodes(ORIGINAL_NODES):
        scenario.finish_check(False, f"the emptied nodes do not join: {cluster.get_readiness(1)}", {})
    cluster.select_nodes(ORIGINAL_NODES)
    served_count = cluster.read_event_ids(STREAM_COUNT).count(["first"])
    cluster.append_to_streams(STREAM_COUNT, "second")
    cluster.wait_for_nodes([4], 15)
    figure = (
        f"expected {recovered_count} recovered events; the emptied nodes are ready, serve {served_count} and acknowledge "
        f"appends; payments paused: {cluster.list_providers()['payments']['paused']}; node-4: {cluster.get_readiness(4)}"
    )
scenario.finish_check(served_count == recovered_count, figure, {})
