#!/usr/bin/env python3
"""A node with an emptied directory never rejoins if the one member that its --peers lists has been removed.

1. node-4 is added as docs/guides/operations.md says, with --peers listing itself and one member, node-1.
2. node-1 is drained, stopped and removed. node-4 restarts with the same command, and is ready.
3. node-4's disk is replaced, and it starts with the same command. node-2 and node-3 run, and dial it.

Expected: "The same command restarts a node, also with an emptied data directory": node-4 is ready within 40 s.
With --without-trigger, node-4 lists node-2 instead of node-1.
"""
import shutil
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

PEERS_OF_NODE_4 = [4, 1 if scenario.HAS_TRIGGER else 2]

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes([1, 2, 3], [1, 2, 3])
    cluster.require_ready([1, 2, 3])
    cluster.launch_nodes([4], PEERS_OF_NODE_4)
    cluster.require_ready([2, 3, 4])
    cluster.request_json("/v1/cluster/members/node-1/drain", {})
    require_precondition(cluster.wait_for_placement(lambda counts: counts["node-1"] == 0), "node-1 is drained")
    cluster.terminate_nodes([1])
    require_precondition(
        wait_until(lambda: cluster.run_command("cluster", "remove", "node-1").returncode == 0, 30), "node-1 is removed"
    )
    cluster.terminate_nodes([4])
    cluster.launch_nodes([4], PEERS_OF_NODE_4)
    cluster.require_ready([2, 3, 4])

    cluster.terminate_nodes([4])
    shutil.rmtree(cluster.get_data_directory(4))
    cluster.launch_nodes([4], PEERS_OF_NODE_4)
    cluster.wait_for_nodes([4], 40)
    state = cluster.get_readiness(4)
    cluster.select_nodes([2, 3])
    is_reachable = next(
        node["reachable"] for node in cluster.request_json("/v1/cluster")["nodes"] if node["id"] == "node-4"
    )
scenario.finish_check(
    state == "ready", f"expected node-4 ready; actual: {state} (reachable by the others: {is_reachable})", {}
)
