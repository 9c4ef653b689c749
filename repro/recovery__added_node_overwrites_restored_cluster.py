#!/usr/bin/env python3
"""A node that was added after a backup is not refused after the restore, and overwrites acknowledged events.

1. Three nodes store the event "before-backup" in 96 streams. They are stopped, and their directories are copied.
2. They run on, node-4 is added, the cluster is restarted once, and each stream gets three "after-backup" events.
3. All nodes are stopped. The copies of node-1 to node-3 are put in place and started; recovery_count grows.
4. Each stream gets the event "after-restore", which is acknowledged and read back.
5. The cluster is restarted, this time with node-4, which still has its directory from before the restore.

Expected: node-4's directory is refused or discarded (docs/guides/operations.md: "The directories from before the restore are
refused from then on"), and every stream still consists of "before-backup" and "after-restore".
With --without-trigger, node-4 starts with an empty directory in step 5.
"""
import collections
import shutil
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 96
ORIGINAL_NODES = [1, 2, 3]
ALL_NODES = [1, 2, 3, 4]
EXPECTED_EVENT_IDS = ["before-backup", "after-restore"]


def count_wrong_streams() -> collections.Counter:
    cluster.select_nodes(number for number in ALL_NODES if cluster.get_readiness(number) == "ready")
    if not cluster.nodes:
        return collections.Counter(unavailable=STREAM_COUNT)
    counts = collections.Counter()
    for event_ids in cluster.read_event_ids(STREAM_COUNT):
        counts["lost_acknowledged_event"] += "after-restore" not in event_ids
        counts["mixed_histories"] += "after-restore" in event_ids and event_ids != EXPECTED_EVENT_IDS
    return +counts


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes(ORIGINAL_NODES, ORIGINAL_NODES)
    cluster.require_ready(ORIGINAL_NODES)
    cluster.append_to_streams(STREAM_COUNT, "before-backup")
    cluster.terminate_nodes(ORIGINAL_NODES)
    cluster.back_up_nodes(ORIGINAL_NODES)

    cluster.launch_nodes(ORIGINAL_NODES, ORIGINAL_NODES)
    cluster.launch_nodes([4], ALL_NODES)
    cluster.require_ready(ALL_NODES)
    require_precondition(
        cluster.wait_for_placement(lambda counts: counts.get("node-4", 0) >= 9), "node-4 gets 9 replicas"
    )
    cluster.terminate_nodes(ALL_NODES)
    cluster.launch_nodes(ALL_NODES, ALL_NODES)
    cluster.require_ready(ALL_NODES)
    for index in range(3):
        cluster.append_to_streams(STREAM_COUNT, f"after-backup-{index}")

    cluster.terminate_nodes(ALL_NODES)
    cluster.restore_nodes(ORIGINAL_NODES)
    cluster.launch_nodes(ORIGINAL_NODES, ORIGINAL_NODES)
    cluster.require_ready(ORIGINAL_NODES)
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.append_to_streams(STREAM_COUNT, "after-restore")
    require_precondition(not count_wrong_streams(), "the restored cluster has the expected events")

    cluster.terminate_nodes(ORIGINAL_NODES)
    if not scenario.HAS_TRIGGER:
        shutil.rmtree(cluster.get_data_directory(4))
    cluster.launch_nodes(ALL_NODES, ALL_NODES)
    cluster.wait_for_nodes(ORIGINAL_NODES, 45)
    wait_until(lambda: count_wrong_streams()["lost_acknowledged_event"], 20)
    wrong_streams = count_wrong_streams()
    for number in ALL_NODES:
        print(f"node-{number}: {cluster.get_readiness(number)}")
scenario.finish_check(
    not wrong_streams,
    f"expected {EXPECTED_EVENT_IDS} in all {STREAM_COUNT} streams; " f"actual wrong streams: {dict(wrong_streams)}",
    {},
)
