#!/usr/bin/env python3
"""One node is down. A second gets SIGTERM while the third node's disk stalls for a few seconds.

1. Three nodes run. node-3 is killed and stays down. The other two acknowledge appends.
2. fsync blocks on node-1. node-2 gets SIGTERM and exits with 0. Then the stall ends.
3. node-2 starts with the same command, the same directory and its witness. node-1 never stops.

Expected (operations.md: "While one node is down, the others can restart one at a time"): both nodes are ready and
acknowledge an append within 40 s. Without the trigger, the stall is the same, but node-2 gets SIGKILL.
"""
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until_ready

with create_cluster(node_count=3, partition_count=4, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    stalled_node, restarted_node, dead_node = cluster.nodes
    time.sleep(3)
    dead_node.kill_process()
    for index in range(16):
        stalled_node.append_event(f"project-{index}", "before")
    time.sleep(3)
    stalled_node.set_disk_fault(is_sync_blocked=True)
    start_time = time.monotonic()
    if HAS_TRIGGER:
        require_precondition(restarted_node.stop_process() == 0, "node-2 exits with 0")
    else:
        restarted_node.kill_process()
        time.sleep(7)
    stalled_node.set_disk_fault(is_sync_blocked=False)
    print(f"the stall lasted {time.monotonic() - start_time:.1f} s")
    restarted_node.start_process()
    is_ready = wait_until_ready([stalled_node, restarted_node], 40)
    status = stalled_node.send_request("/v1/streams/project-0/events", {"id": "after", "type": "note"})[0]
    detail = restarted_node.get_readiness_detail()
finish_check(
    "ready=True append_status=200", f"ready={is_ready} append_status={status} ({detail})", is_ready and status == 200
)
