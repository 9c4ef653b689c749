#!/usr/bin/env python3
"""A node finds a damaged record in its write-ahead log, rebuilds the replica and is ready. Then another disk fails.

1. Three nodes run with one partition. A follower is stopped, and the other two acknowledge 20 events.
2. One bit of one of these events flips in the leader's write-ahead log.
3. The follower starts. The leader reads the record for it, finds the wrong checksum and rebuilds its replica.
   Every node is ready again, and has no damage in /v1/cluster.
4. All nodes get SIGTERM. The follower's data directory is emptied. All nodes start.

Expected (guarantees.md: one bad disk at a time, "until that replica has caught up. /health/ready shows when it has"):
the cluster is ready within 40 s and has all 20 events. Without the trigger, no bit flips.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from replication_support import (
    HAS_TRIGGER,
    create_cluster,
    finish_check,
    require_precondition,
    wait_until,
    wait_until_ready,
)

EVENT_COUNT = 20


def get_leader_name() -> str:
    return cluster.nodes[0].request_json("/v1/cluster")["partitions"][0]["leader"]


def flip_bit(content: bytes) -> bool:
    for path in sorted((leader.data_directory / "raft" / "wal").glob("*.wal")):
        if (offset := path.read_bytes().find(content)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([content[0] ^ 1]))
            return True
    return False


def count_rebuilds() -> int:
    return sum(node["rebuild_count"] or 0 for node in leader.request_json("/v1/cluster")["nodes"])


with create_cluster(node_count=3, partition_count=1) as cluster:
    cluster.start_nodes()
    time.sleep(8)  # The leader moves to its preferred node.
    leader_name = wait_until(get_leader_name, 10)
    leader = next(node for node in cluster.nodes if node.name == leader_name)
    follower = next(node for node in reversed(cluster.nodes) if node is not leader)
    follower.stop_process()
    for index in range(EVENT_COUNT):
        leader.append_event("project", f"event-{index}", f"content-{index}-end")
    require_precondition(not HAS_TRIGGER or flip_bit(b"content-5-end"), "the log has the event")
    follower.start_process()
    require_precondition(not HAS_TRIGGER or wait_until(count_rebuilds, 40), "the leader rebuilds its replica")
    time.sleep(3)
    require_precondition(wait_until_ready(cluster.nodes, 40), "every node is ready after the rebuild")
    time.sleep(20)  # One pass of the scrub.
    replicas = leader.request_json("/v1/cluster")["partitions"][0]["replicas"]
    require_precondition(
        wait_until_ready(cluster.nodes, 10) and not any(replica["damage"] for replica in replicas),
        "every node is ready and no replica has damage",
    )
    for node in cluster.nodes:
        node.stop_process()
    shutil.rmtree(follower.data_directory)
    for node in cluster.nodes:
        node.start_process()
    is_ready = wait_until_ready(cluster.nodes, 40)
    status, page = leader.send_request("/v1/streams/project/events")
    event_count = len(page["records"]) if status == 200 else 0
    detail = leader.get_readiness_detail()
    print(leader.find_log_line("The write-ahead log is damaged"))
finish_check(
    f"ready=True readable_event_count={EVENT_COUNT}",
    f"ready={is_ready} readable_event_count={event_count} ({detail})",
    is_ready and event_count == EVENT_COUNT,
)
