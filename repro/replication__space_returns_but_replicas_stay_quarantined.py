#!/usr/bin/env python3
"""One node is down. The disks of the other two become full under load, and then have space again. No process restarts.

1. Three nodes run. node-3 is killed and stays down.
2. Clients append to 48 streams. Both remaining disks become full for 8 s: a write that extends a file fails with
   ENOSPC, so the flushes of some databases fail.
3. Both disks have space again. Steps 2 and 3 are repeated up to four times.

Expected (operations.md, Disks: recovery needs only space): every stream takes appends again within 25 s.
Without the trigger, node-3 is not killed.
"""
import concurrent.futures
import random
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

STREAM_COUNT = 48
MAX_ROUND_COUNT = 4


def send_append(stream_index: int, event_id: str) -> bool:
    return (
        first_node.send_request(f"/v1/streams/project-{stream_index}/events", {"id": event_id, "type": "note"})[0]
        == 200
    )


def append_to_all_streams(event_id: str) -> int:
    """Returns the number of streams that acknowledge the event within 25 s."""
    with concurrent.futures.ThreadPoolExecutor(STREAM_COUNT) as pool:
        return sum(pool.map(lambda index: wait_until(lambda: send_append(index, event_id), 25), range(STREAM_COUNT)))


def run_load(duration_s: float) -> None:
    """The low rate spreads the times at which the databases flush."""
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        send_append(random.randrange(STREAM_COUNT), f"load-{time.monotonic_ns()}")
        time.sleep(0.1)


with create_cluster(node_count=3, partition_count=12, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    first_node, second_node, dead_node = cluster.nodes
    time.sleep(3)
    if HAS_TRIGGER:
        dead_node.kill_process()
    acknowledged_count = append_to_all_streams("before")
    require_precondition(acknowledged_count == STREAM_COUNT, "the nodes accept appends")
    round_count = 0
    while round_count < MAX_ROUND_COUNT and acknowledged_count == STREAM_COUNT:
        round_count += 1
        run_load(random.uniform(8, 12))
        for node in (first_node, second_node):
            node.set_disk_fault(is_full=True)
        time.sleep(8)
        for node in (first_node, second_node):
            node.set_disk_fault(is_full=False)
        time.sleep(4)
        acknowledged_count = append_to_all_streams(f"after-{round_count}")
    detail = first_node.get_readiness_detail()
finish_check(
    f"{STREAM_COUNT} streams take appends",
    f"{acknowledged_count} streams take appends after round {round_count} ({detail})",
    acknowledged_count == STREAM_COUNT,
)
