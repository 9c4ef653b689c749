#!/usr/bin/env python3
"""One directory from before a restore ends a restored node, because that restore has no recorded time yet.

1. The first backup is restored, and the cluster is backed up again. Then the first backup is restored once more.
2. The operator goes back to the second backup, but node-3 keeps its directory. node-3, node-1 and node-2 start in turn.

Expected: node-3 is refused, and the restore finishes once it has an empty directory.
With --without-trigger, node-3 starts after the others.
"""
import shutil
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

NODES, RESTORED_NODES = [1, 2, 3], [1, 2]


def run_cluster(event_id: str) -> None:
    cluster.launch_nodes(NODES, NODES, "--partitions", "1")
    cluster.require_ready(NODES)
    cluster.append_to_streams(1, event_id)
    cluster.terminate_nodes(NODES)


def has_exited(number: int) -> bool:
    return cluster.processes[number].poll() is not None


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    run_cluster("first")
    cluster.back_up_nodes(NODES, "first")
    cluster.restore_nodes(NODES, "first")
    run_cluster("second")
    cluster.back_up_nodes(NODES, "second")
    cluster.restore_nodes(NODES, "first")
    run_cluster("third")

    cluster.restore_nodes(RESTORED_NODES, "second")
    for number in [3, 1, 2] if scenario.HAS_TRIGGER else NODES:
        cluster.launch_nodes([number], NODES)
        require_precondition(
            wait_until(lambda: cluster.get_readiness(number) != "not listening", 60), f"node-{number} starts"
        )
        wait_until(lambda: has_exited(number), 8)
    exits = {number: cluster.get_readiness(number) for number in RESTORED_NODES if has_exited(number)}
    if not exits:
        require_precondition(wait_until(lambda: has_exited(3), 30), "node-3 is refused")
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.launch_nodes([3], NODES)
        cluster.require_ready(NODES)
        require_precondition(cluster.read_event_ids(1) == [["first", "second"]], "the second backup is restored")
scenario.finish_check(not exits, f"restored nodes that exited: expected none; actual {exits}", {})
