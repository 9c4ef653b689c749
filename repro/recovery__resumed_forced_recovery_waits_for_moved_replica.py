#!/usr/bin/env python3
"""A survivor that restarts during a forced recovery waits forever if a repair has added a replica to its group meanwhile.

1. Of five nodes, 2 and 3 are lost. Nodes 1, 4 and 5 start with --force-recovery.
2. Node 4 is paused during the recovery. Meanwhile, the cluster has 25 s to give node 1 a replica of a partition that only node 5 had.
3. Node 5 is killed, and starts again with the same command, as docs/guides/operations.md says. Node 4 continues.

Expected: the recovery finishes, and the survivors are ready.
Without the trigger, node 5 is not killed.
"""
import signal
import time

import recovery_support
from recovery_support import blackbox, require_precondition, scenario, wait_until

NODES, SURVIVORS = range(1, 6), [1, 4, 5]
OPTIONS = ["--force-recovery", "node-1,node-4,node-5"]


def list_partitions(survivor_ids: set) -> set:
    """Returns the indexes of the partitions without a move whose replicas on survivors are on survivor_ids."""
    return {
        index
        for index, partition in enumerate(cluster.request_json("/v1/cluster")["partitions"])
        if not partition["moving_to"]
        and {f"node-{number}" for number in SURVIVORS if f"'node-{number}'" in str(partition["replicas"])}
        == survivor_ids
    }


with recovery_support.create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    sole_partitions = list_partitions({"node-5"})
    require_precondition(sole_partitions, "node 5 is the only survivor of a partition")
    cluster.kill_nodes(NODES)
    cluster.launch_nodes(SURVIVORS, SURVIVORS, *OPTIONS)
    while not any("Forcing a recovery of group partition" in cluster.read_log(number) for number in SURVIVORS):
        time.sleep(0.005)
    cluster.processes[4].send_signal(signal.SIGSTOP)
    cluster.select_nodes([5])
    wait_until(lambda: sole_partitions & list_partitions({"node-1", "node-5"}), 25)
    if scenario.HAS_TRIGGER:
        cluster.kill_nodes([5])
        cluster.launch_nodes([5], SURVIVORS, *OPTIONS)
    cluster.processes[4].send_signal(signal.SIGCONT)
    is_ready = cluster.wait_for_nodes(SURVIVORS, 40)
    readiness = [cluster.get_readiness(number) for number in SURVIVORS]

blackbox.finish(is_ready, f"readiness of nodes {SURVIVORS}: {readiness}")
