#!/usr/bin/env python3
"""Five nodes record one restore as two or more recoveries, each of which pauses providers and suspends scoped tokens.

The nodes race, so the script restores the same backup until recovery_count is above 1. No fault is involved.

Expected: recovery_count is 1 after each restore. Without the trigger, the cluster has three nodes.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

NODES = range(1, 6 if scenario.HAS_TRIGGER else 4)
MAX_RESTORE_COUNT = 8 if scenario.HAS_TRIGGER else 2


def start_nodes() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)


with create_cluster(400) as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    start_nodes()
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)
    recovery_counts = []
    while len(recovery_counts) < MAX_RESTORE_COUNT and set(recovery_counts) <= {1}:
        cluster.kill_nodes(NODES)
        cluster.restore_nodes(NODES)
        start_nodes()
        recovery_counts.append(cluster.get_recovery_count())
        require_precondition(recovery_counts[-1] > 0, "the restore is detected")
scenario.finish_check(set(recovery_counts) == {1}, f"recovery_count: expected 1, actual {recovery_counts}", {})
