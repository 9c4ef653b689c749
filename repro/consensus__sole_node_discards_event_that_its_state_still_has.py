#!/usr/bin/env python3
"""If the end of its log is damaged, a sole node drops acknowledged events that its database still has.

1. A node that runs alone acknowledges five events, and stops on SIGTERM, which flushes its database.
2. The write-ahead log loses its end, from within the last event on. The node starts again.

Expected: the node serves all five events, or exits with the cause.
Without the trigger, the log is intact.
"""
import os
import sys

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

EVENT_IDS = [f"acknowledged-{index}" for index in range(5)]

with create_cluster(node_count=1, partition_count=1) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[0]
    for event_id in EVENT_IDS:
        node.append_event("project", event_id)
    require_precondition(node.stop_process() == 0, "the node exits with 0 on SIGTERM")
    segment_file = max((node.data_directory / "raft/wal").glob("*.wal"))
    position = segment_file.read_bytes().rfind(EVENT_IDS[-1].encode())
    require_precondition(position > 0, "the last segment has the last event")
    if HAS_TRIGGER:
        os.truncate(segment_file, position)
    node.start_process()
    require_precondition(wait_until(lambda: node.is_ready() or node.has_exited(), 60), "the node starts or exits")
    has_exited = node.has_exited()
    records = [] if has_exited else node.request_json("/v1/streams/project/events")["records"]
    event_ids = [record["event"]["id"] for record in records]
finish_check(
    f"{len(EVENT_IDS)} events, or an exit",
    "the node has exited" if has_exited else f"the node is ready, and serves {len(event_ids)} events",
    has_exited or event_ids == EVENT_IDS,
)
