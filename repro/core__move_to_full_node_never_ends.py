#!/usr/bin/env python3
"""The disk of a node fills while it receives a replica. The move never ends, although another node has space.

1. Five nodes run with one partition, which holds 150 MB.
2. A node with a follower of it is killed and drained, so that its replica is rebuilt on one of the two spare nodes.
3. The disk of that spare node becomes full during the copy.

Expected: within 60 s the partition has three running replicas, with one on the other spare node.
Without the trigger, that spare node is killed and drained instead.
"""
import sys

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until


def get_partition() -> dict:
    return leader.request_json("/v1/cluster")["partitions"][0]


def list_replica_nodes() -> set[str]:
    return {replica["node"] for replica in get_partition()["replicas"]}


with create_cluster(node_count=5, partition_count=1, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    leader = cluster.nodes[0]
    for index in range(300):
        leader.append_event("project", f"document-{index}", "x" * 500_000)
    leader_name, replica_names = get_partition()["leader"], list_replica_nodes()
    leader = next(node for node in cluster.nodes if node.name == leader_name)
    follower, failed = (node for node in cluster.nodes if node.name in replica_names and node is not leader)
    spares = [node for node in cluster.nodes if node.name not in replica_names]
    failed.kill_process()
    leader.request_json(f"/v1/cluster/members/{failed.name}/drain", {})
    target = wait_until(
        lambda: next((node for node in spares if (node.data_directory / "raft/wal/0000000003.wal").exists()), None), 40
    )
    require_precondition(target, "a spare node receives the replica")
    if HAS_TRIGGER:
        target.set_disk_fault(is_full=1)
    else:
        target.kill_process()
        leader.request_json(f"/v1/cluster/members/{target.name}/drain", {})
    expected = {leader.name, follower.name, *(node.name for node in spares if node is not target)}
    wait_until(lambda: list_replica_nodes() == expected, 60)
    actual = list_replica_nodes()
    print("moving_to:", get_partition()["moving_to"])
finish_check(
    f"replicas on {sorted(expected)}",
    f"on {sorted(actual)}; {failed.name} is dead and {target.name} has failed",
    actual == expected,
)
