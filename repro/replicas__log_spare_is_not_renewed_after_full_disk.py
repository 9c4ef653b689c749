#!/usr/bin/env python3
"""After one start on a full disk, a node does not renew its spare log segment when space returns.

1. A node restarts on a full disk, and answers a read.
2. Space returns. The node acknowledges events and runs for 20 s.
3. The disk is full again, and the node restarts.

Expected: it answers a read within 25 s, as docs/guides/operations.md says ("It can then still start once").
Without the trigger, the disk has space in step 1.
"""
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until


def restart_and_read(is_full: bool) -> bool:
    node.kill_process()
    node.set_disk_fault(is_full=is_full)
    node.start_process()
    return wait_until(lambda: node.send_request("/v1/streams/project-1/events", timeout_s=2)[0] == 200, 25)


with create_cluster(node_count=1, partition_count=1, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[0]
    node.append_event("project-1", "before")
    time.sleep(3)
    require_precondition(restart_and_read(is_full=HAS_TRIGGER), "the first restart answers a read")
    node.set_disk_fault(is_full=False)
    for index in range(20):
        node.append_event("project-1", f"after-{index}")
        time.sleep(1)
    print({path.name: path.stat().st_size for path in node.data_directory.rglob("*spare*")})
    has_answered = restart_and_read(is_full=True)
    detail = node.find_log_line("")
finish_check(
    "the read is answered", "as expected" if has_answered else f"no answer; last log line: {detail}", has_answered
)
