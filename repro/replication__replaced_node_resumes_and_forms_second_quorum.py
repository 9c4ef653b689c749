#!/usr/bin/env python3
"""An unresponsive node is replaced as the manual says, and its old process later continues.

1. Three nodes run with one partition. node-1 is paused with SIGSTOP, like a machine that hangs.
2. The operator starts a node with the id node-1 and an empty data directory at another address (operations.md,
   "Replace a failed disk or machine"). All three nodes become ready.
3. node-3 is paused. node-2 and the new node-1 acknowledge five events, and are then paused too.
4. node-3 and the old node-1 continue. A client reads the stream and appends one event through node-3.
5. The old node-1 is killed, and the other two continue. The client reads the stream for 15 s.

Expected: the old process is no voter any more, so step 4 gets 503. Every read that succeeds has all acknowledged events
at their offsets. Without the trigger, the old process is killed in step 1.
"""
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

EVENTS_PATH = "/v1/streams/project/events"
acknowledged_offsets: dict[str, int] = {}
failures: list[str] = []


def send_signal(signal_number: int, *nodes) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)


def check_read(step: str) -> bool:
    status, page = third_node.send_request(EVENTS_PATH)
    if status == 200:
        event_ids = [record["event"]["id"] for record in page["records"]]
        missing_ids = [
            name for name, offset in acknowledged_offsets.items() if event_ids[offset : offset + 1] != [name]
        ]
        failure = f"{step}, a read returns {event_ids} without {missing_ids}"
        if missing_ids and failure not in failures:
            failures.append(failure)
    return status == 200


with create_cluster(node_count=3, partition_count=1) as cluster:
    cluster.start_nodes()
    old_node, second_node, third_node = cluster.nodes
    acknowledged_offsets["first"] = second_node.append_event("project", "first")
    time.sleep(2)
    send_signal(signal.SIGSTOP if HAS_TRIGGER else signal.SIGKILL, old_node)
    time.sleep(5)
    new_node = cluster.create_replacement(old_node)
    new_node.start_process()
    require_precondition(wait_until_ready([new_node, second_node, third_node], 60), "the replacement is ready")
    time.sleep(2)
    send_signal(signal.SIGSTOP, third_node)
    time.sleep(5)
    for index in range(1, 6):
        acknowledged_offsets[f"charge-{index}"] = second_node.append_event("project", f"charge-{index}")
    send_signal(signal.SIGSTOP, second_node, new_node)
    send_signal(signal.SIGCONT, third_node, old_node)
    if wait_until(lambda: check_read("in step 4"), 25):
        status, body = third_node.send_request(EVENTS_PATH, {"id": "later", "type": "note"})
        if status == 200:
            acknowledged_offsets["later"] = body["offsets"][0]
    old_node.kill_process()
    send_signal(signal.SIGCONT, second_node, new_node)
    wait_until_ready([new_node, second_node, third_node], 30)
    for _ in range(15):
        check_read("in step 5")
        time.sleep(1)
    require_precondition(failures or check_read("in step 5"), "the stream is readable at the end")
    print(f"acknowledged offsets: {acknowledged_offsets}")
    for node in (new_node, second_node, third_node):
        print(f"{node.name}: {node.get_readiness_detail()}")
finish_check("every read has all acknowledged events", "; ".join(failures) or "every read has them", not failures)
