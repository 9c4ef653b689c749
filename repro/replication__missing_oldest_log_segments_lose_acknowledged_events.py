#!/usr/bin/env python3
"""One node loses the oldest files of its write-ahead log, while a second node lags and the third is down.

1. Three nodes run with two partitions. node-3 is paused with SIGSTOP.
2. node-1 and node-2 acknowledge five events in one stream. Then 20 MB of events in the other partition start a new
   log segment.
3. node-1 and node-2 are killed. node-2, the only node with a damaged disk, loses every log segment but the newest.
4. node-3 continues, and node-2 starts with the same command. A client reads the stream, and appends one event.
5. node-1 starts with its intact directory. The client reads the stream until every node is ready, and 15 s longer.

Expected: node-2 notices the damage, so step 4 gets 503. Every read that succeeds has all acknowledged events at their
offsets. Without the trigger, no file is deleted.
With --snapshots, node-2 loses the directory of the partition's snapshots instead, after its log has released the
entries that they cover. A preloaded library then reports a disk of 256 MiB, which shortens the retained log.
"""
import shutil
import signal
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

LOSES_SNAPSHOTS = "--snapshots" in sys.argv
EVENTS_PATH = "/v1/streams/project/events"
acknowledged_offsets: dict[str, int] = {}
failures: list[str] = []


def compute_partition(stream: str) -> int:
    """StreamHash for two partitions: the CRC-32C, mixed by the finalizer of MurmurHash3."""
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 * (value & 1))
    value ^= 0xFFFFFFFF
    value = (value ^ (value >> 16)) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ (value >> 13)) * 0xC2B2AE35 & 0xFFFFFFFF
    return value >> 31


def check_read(step: str) -> bool:
    status, page = lagging_node.send_request(EVENTS_PATH)
    if status == 200:
        event_ids = [record["event"]["id"] for record in page["records"]]
        missing_ids = [
            name for name, offset in acknowledged_offsets.items() if event_ids[offset : offset + 1] != [name]
        ]
        failure = f"{step}, a read returns {event_ids} without {missing_ids}"
        if missing_ids and failure not in failures:
            failures.append(failure)
    return status == 200


with create_cluster(node_count=3, partition_count=2, has_disk_faults=LOSES_SNAPSHOTS) as cluster:
    for node in cluster.nodes:
        node.set_disk_fault(total_bytes=256 << 20)
    cluster.start_nodes()
    intact_node, damaged_node, lagging_node = cluster.nodes
    partition = compute_partition("project")
    filler_stream = next(
        name for name in (f"filler-{index}" for index in range(50)) if compute_partition(name) != partition
    )
    acknowledged_offsets["first"] = intact_node.append_event("project", "first")
    time.sleep(3)
    lagging_node.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    for index in range(1, 6):
        data = "x" * 600_000 if LOSES_SNAPSHOTS else None
        acknowledged_offsets[f"charge-{index}"] = intact_node.append_event("project", f"charge-{index}", data)
    time.sleep(8 if LOSES_SNAPSHOTS else 0)
    for index in range(160 if LOSES_SNAPSHOTS else 40):
        intact_node.append_event(filler_stream, f"filler-{index}", "x" * 500_000)
    time.sleep(6 if LOSES_SNAPSHOTS else 1)
    intact_node.kill_process()
    damaged_node.kill_process()
    segments = sorted((damaged_node.data_directory / "raft" / "wal").glob("*.wal"))
    require_precondition(
        b"charge-5" not in segments[-1].read_bytes(), "the newest segment is newer than the five events"
    )
    if HAS_TRIGGER and LOSES_SNAPSHOTS:
        shutil.rmtree(damaged_node.data_directory / "raft" / "snapshots" / f"partition-{partition}")
    elif HAS_TRIGGER:
        print("deleting", *(path.name for path in segments[:-1]))
        for path in segments[:-1]:
            path.unlink()
    lagging_node.process.send_signal(signal.SIGCONT)
    damaged_node.start_process()
    if wait_until(lambda: check_read("while node-1 is down"), 30):
        status, body = lagging_node.send_request(EVENTS_PATH, {"id": "later", "type": "note"})
        if status == 200:
            acknowledged_offsets["later"] = body["offsets"][0]
    intact_node.start_process()
    wait_until_ready(cluster.nodes, 40)
    for _ in range(15):
        check_read("with all nodes")
        time.sleep(1)
    require_precondition(failures or check_read("with all nodes"), "the stream is readable with all nodes")
    print(f"acknowledged offsets: {acknowledged_offsets}")
    for node in cluster.nodes:
        print(f"{node.name}: {node.get_readiness_detail()} {node.find_log_line('ERROR')}")
finish_check("every read has all acknowledged events", "; ".join(failures) or "every read has them", not failures)
