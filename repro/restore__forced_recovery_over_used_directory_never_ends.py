#!/usr/bin/env python3
"""A forced recovery from a backup that was copied over a once restored directory is taken for committed, and never ends.

1. Three nodes are backed up, restored from that backup, and stopped.
2. The disks of node-2 and node-3 are lost with their backups. node-1's backup is copied over its directory with `cp -a`.
3. node-1 starts with --force-recovery node-1.

Expected: node-1 becomes ready with the backup's events. With --without-trigger, step 2 empties the directory first.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

NODES = [1, 2, 3]

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    cluster.append_to_streams(8, "before-backup")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)
    cluster.restore_nodes(NODES)
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.terminate_nodes(NODES)

    if scenario.HAS_TRIGGER:
        subprocess.run(["cp", "-a", f"{cluster.directory}/backup-1/.", cluster.get_data_directory(1)], check=True)
    else:
        cluster.restore_nodes([1])
    cluster.launch_nodes([1], NODES, "--force-recovery", "node-1")
    is_ready = cluster.wait_for_nodes([1], 40)
    readiness = cluster.get_readiness(1)
    cluster.select_nodes([1])
    has_events = is_ready and cluster.read_event_ids(8) == [["before-backup"]] * 8
scenario.finish_check(has_events, f"expected node-1 to be ready with every event; actual: {readiness}", {})
