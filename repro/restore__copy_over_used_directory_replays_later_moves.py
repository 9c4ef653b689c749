#!/usr/bin/env python3
"""A backup that is copied over the used directories continues with their later log segments, and cannot be restored.

1. Three nodes are stopped and backed up.
2. node-4 and node-5 replace node-1 and node-2, which are drained.
3. Every node is stopped. The backup is copied over the three directories with `cp -a`, and node-4 and node-5 start empty.

Expected: the nodes become ready with the backup's events. With --without-trigger, step 3 empties the directories first.
"""
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

BACKUP_NODES, ADDED_NODES = [1, 2, 3], [4, 5]
ALL_NODES = BACKUP_NODES + ADDED_NODES

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes(BACKUP_NODES, BACKUP_NODES, "--partitions", "3")
    cluster.require_ready(BACKUP_NODES)
    cluster.append_to_streams(8, "before-backup")
    cluster.terminate_nodes(BACKUP_NODES)
    cluster.back_up_nodes(BACKUP_NODES)

    cluster.launch_nodes(ALL_NODES, ALL_NODES)
    cluster.require_ready(ALL_NODES)
    for number in (1, 2):
        cluster.request_json(f"/v1/cluster/members/node-{number}/drain", {})
    require_precondition(
        cluster.wait_for_placement(lambda counts: counts["node-1"] == counts["node-2"] == 0), "the drains finish"
    )
    cluster.terminate_nodes(ALL_NODES)

    if scenario.HAS_TRIGGER:
        for number in BACKUP_NODES:
            source = f"{cluster.directory}/backup-{number}/."
            subprocess.run(["cp", "-a", source, cluster.get_data_directory(number)], check=True)
    else:
        cluster.restore_nodes(BACKUP_NODES)
    for number in ADDED_NODES:
        shutil.rmtree(cluster.get_data_directory(number))
    cluster.launch_nodes(ALL_NODES, ALL_NODES)
    is_ready = cluster.wait_for_nodes(ALL_NODES, 45)
    readiness = {number: cluster.get_readiness(number) for number in ALL_NODES}
    has_events = is_ready and cluster.read_event_ids(8) == [["before-backup"]] * 8
scenario.finish_check(has_events, f"expected ready nodes with every event; actual: {readiness}", {})
