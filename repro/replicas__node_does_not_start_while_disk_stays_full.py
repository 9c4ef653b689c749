#!/usr/bin/env python3
"""A node cannot start while another program takes all space that it releases.

1. One node acknowledges an event.
2. Its disk stays full: every write that extends a file fails with ENOSPC, also after the reserve has shrunk.
3. The node gets SIGKILL, and starts again.

Expected: it answers a read within 20 s, as it did before the restart.
Without the trigger, the disk has space again before the start.
"""
import sys

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until


def is_readable() -> bool:
    return node.send_request("/v1/streams/project-1/events", timeout_s=2)[0] == 200


with create_cluster(node_count=1, partition_count=1, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[0]
    node.append_event("project-1", "before")
    node.set_disk_fault(is_full=True)
    require_precondition(wait_until(is_readable, 20), "the running node answers a read on the full disk")
    node.kill_process()
    node.set_disk_fault(is_full=HAS_TRIGGER)
    node.start_process()
    has_answered = wait_until(is_readable, 20)
    detail = node.find_log_line("")
finish_check(
    "the read is answered", "as expected" if has_answered else f"no answer; last log line: {detail}", has_answered
)
