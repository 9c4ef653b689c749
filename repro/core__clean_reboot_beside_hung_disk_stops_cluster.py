#!/usr/bin/env python3
"""One node's disk hangs. A clean reboot of another node then stops every partition, although two nodes are healthy.

1. Three nodes run. `fdatasync` on node-3 stops returning. The node becomes sick, and the other two go on.
2. node-1 gets SIGTERM, and its machine reboots: the witness directory is emptied. It starts with the same command.

Expected: within 40 s, node-1 and node-2 acknowledge an append.
Without the trigger, node-3 is dead instead of hung.
"""
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

with create_cluster(node_count=3, partition_count=3, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    rebooted, healthy, faulty = cluster.nodes
    if HAS_TRIGGER:
        faulty.set_disk_fault(is_sync_blocked=1)
    else:
        faulty.kill_process()
    for index in range(20):
        healthy.append_event(f"project-{index}", "before")
        time.sleep(0.3)
    print("ready before the reboot:", [node.name for node in cluster.nodes if node.is_ready()])
    require_precondition(rebooted.stop_process() == 0, "node-1 exits with 0")
    for witness_file in rebooted.witness_directory.iterdir():
        witness_file.unlink()
    rebooted.start_process()
    is_acknowledged = wait_until(
        lambda: healthy.send_request("/v1/streams/project-0/events", {"id": "after", "type": "note"})[0] == 200, 40
    )
    detail = rebooted.get_readiness_detail()
finish_check("the append is acknowledged", f"acknowledged={is_acknowledged}; node-1: {detail}", is_acknowledged)
