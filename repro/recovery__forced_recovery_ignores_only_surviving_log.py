#!/usr/bin/env python3
"""A forced recovery starts a partition empty, although a survivor has its log, if that replica had been replaced.

1. Five nodes with --replace-after 5s store one event in each of 200 streams.
2. node-5 is killed and stays down, so its replicas are rebuilt on the others. Its directory stays intact.
3. node-1, node-2 and node-3 are lost for good.
4. node-4 and node-5 start with --force-recovery node-4,node-5.

Expected: "Each partition continues with the newest log among them" (docs/guides/operations.md). So only the partitions that
never had a replica on node-4 or node-5 lose their events.
With --without-trigger, step 2 is left out.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

STREAM_COUNT = 200
PARTITION_COUNT = 20
NODES = [1, 2, 3, 4, 5]
SURVIVORS = [4, 5]


def compute_partition(stream: str) -> int:
    """Mirrors StreamHash: CRC-32C, the finalizer of MurmurHash3, and contiguous ranges."""
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    value ^= 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return (value ^ value >> 16) * PARTITION_COUNT >> 32


def list_partitions_on_survivors() -> set[int]:
    return {
        partition["index"]
        for partition in cluster.request_json("/v1/cluster")["partitions"]
        if any(replica["node"] in ("node-4", "node-5") for replica in partition["replicas"])
    }


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NODES, NODES, "--replace-after", "5s")
    cluster.require_ready(NODES)
    require_precondition(
        cluster.wait_for_placement(lambda counts: set(counts.values()) == {12}), "the replicas are balanced"
    )
    cluster.append_to_streams(STREAM_COUNT, "acknowledged")
    partition_indexes = [compute_partition(f"project-{index}") for index in range(STREAM_COUNT)]
    surviving_partitions = list_partitions_on_survivors()
    time.sleep(2)
    if scenario.HAS_TRIGGER:
        cluster.kill_nodes([5])
        cluster.select_nodes([1, 2, 3, 4])
        require_precondition(
            cluster.wait_for_placement(lambda counts: sum(counts.values()) == 60 and counts["node-5"] == 0),
            "the replicas of node-5 are rebuilt",
        )
        time.sleep(3)
    cluster.kill_nodes(NODES)
    for number in (1, 2, 3):
        shutil.rmtree(cluster.get_data_directory(number))

    cluster.launch_nodes(SURVIVORS, NODES, "--force-recovery", "node-4,node-5")
    cluster.require_ready(SURVIVORS)
    time.sleep(3)
    lost_partitions = [
        partition_index
        for partition_index, event_ids in zip(partition_indexes, cluster.read_event_ids(STREAM_COUNT))
        if partition_index in surviving_partitions and not event_ids
    ]
scenario.finish_check(
    not lost_partitions,
    f"expected 0 empty streams in partitions with a surviving log; actual "
    f"{len(lost_partitions)}, in the partitions {sorted(set(lost_partitions))}",
    {},
)
