#!/usr/bin/env python3
"""One small file of a stopped node has a bad sector, so each read of it fails with EIO.

1. Three nodes run with one partition, until node-3 has a snapshot.
2. For each of raft/marker, the snapshot's manifest and node.properties: node-3 gets SIGTERM, the file becomes
   unreadable, and node-3 starts with the same command. The fault is bound to the file's inode, so a replaced file is
   readable.

Expected (replication.md: with a damaged disk "the node restarts with the same command, catches up, and loses
nothing"): node-3 is ready after each start. Without the trigger, one bit of the same file is flipped instead.
"""
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

FILE_PATTERNS = ("raft/marker", "raft/snapshots/partition-0/[0-9]*/manifest", "node.properties")

with create_cluster(node_count=3, partition_count=1, has_disk_faults=True) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[2]
    for index in range(24):
        node.append_event("project", f"event-{index}", "x" * 500_000)
    require_precondition(
        wait_until(lambda: list(node.data_directory.glob(FILE_PATTERNS[1])), 30), "node-3 takes a snapshot"
    )
    failures = []
    for pattern in FILE_PATTERNS:
        time.sleep(1)
        node.stop_process()
        path = next(node.data_directory.glob(pattern))
        with path.open("r+b") as file:  # While it is open, no other file gets its inode.
            if HAS_TRIGGER:
                node.set_disk_fault(unreadable_inode=path.stat().st_ino)
            else:
                first_byte = file.read(1)[0]
                file.seek(0)
                file.write(bytes([first_byte ^ 1]))
                file.flush()
            node.start_process()
            if not wait_until(lambda: node.has_exited() or node.is_ready(), 35) or node.has_exited():
                failures.append(path.name)
                print(f"{path.name}: {node.find_log_line('Input/output error') or node.get_readiness_detail()}")
            node.set_disk_fault(unreadable_inode=0)
        if node.has_exited():
            node.start_process()
            require_precondition(wait_until(node.is_ready, 35), "node-3 is ready once the file is readable")
finish_check(
    "node-3 is ready after each start", f"it fails to start with these files damaged: {failures}", not failures
)
