#!/usr/bin/env python3
"""A single node meets two independent checksum errors in one run. Its log is intact both times.

1. One node runs with one partition. A client appends 20 events, and the database flushes them to a table file.
2. One bit flips in that file, which no snapshot shares. A read finds it, and the node rebuilds the database from its log.
3. Steps 1 and 2 are repeated with another stream.

Expected (operations.md, Disks: it "rebuilds it from its snapshot and log", and exits only if "the only replica cannot
be rebuilt"): the node keeps running, and both streams are readable. Without the trigger, the node restarts between the
two errors.
"""
import secrets
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until

EVENT_COUNT = 20


def flip_bit(content: bytes) -> bool:
    for path in (node.data_directory / "state" / "partition-0").glob("*.sst"):
        if (offset := path.read_bytes().find(content)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([content[0] ^ 1]))
            return True
    return False


def count_events(stream: str) -> int:
    status, page = node.send_request(f"/v1/streams/{stream}/events")
    return len(page["records"]) if status == 200 else 0


with create_cluster(node_count=1, partition_count=1) as cluster:
    cluster.start_nodes()
    node = cluster.nodes[0]
    for stream in ("first", "second"):
        if stream == "second" and not HAS_TRIGGER:
            node.stop_process()
            cluster.start_nodes()
        contents = [secrets.token_urlsafe(1500) for _ in range(EVENT_COUNT)]  # not compressible
        for index, content in enumerate(contents):
            node.append_event(stream, f"event-{index}", content)
        time.sleep(12)  # The write buffer and the database each flush within 5 s.
        require_precondition(
            wait_until(lambda: flip_bit(contents[10][900:930].encode()), 30), "a table file has the event"
        )
        wait_until(lambda: node.has_exited() or count_events(stream), 30)
    counts = [count_events(stream) for stream in ("first", "second")]
    detail = node.get_readiness_detail()
    rebuild_count = node.log_file.read_text().count("Rebuilding a corrupt replica")
    require_precondition(node.has_exited() or rebuild_count == 2, f"both errors are found, actual {rebuild_count}")
    if node.has_exited():
        cluster.start_nodes()
        wait_until(lambda: count_events("second"), 20)
        print(
            f"after a plain restart, the streams have {[count_events(stream) for stream in ('first', 'second')]} events"
        )
finish_check(
    f"event_counts={[EVENT_COUNT] * 2}",
    f"event_counts={counts} rebuild_count={rebuild_count} ({detail})",
    counts == [EVENT_COUNT] * 2,
)
