#!/usr/bin/env python3
"""A machine hangs while its node starts. It is replaced as the manual says, and its old process later continues.

1. Three nodes run. node-1 is restarted while it cannot reach its peers, so its disk check waits. It is then paused.
2. A node with the id node-1 and an empty data directory starts at another address, and becomes ready.
3. The old process continues.

Expected (replication.md, "Refusing a replaced process"): the earlier process exits, and the one that started last stays.
Without the trigger, the old process has passed its disk check before it is paused.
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


def send_signal(signal_number: int, *nodes) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)


with create_cluster(node_count=3, partition_count=1) as cluster:
    cluster.start_nodes()
    old_node, *peers = cluster.nodes
    old_node.append_event("project", "first")
    old_node.kill_process()
    if HAS_TRIGGER:
        send_signal(signal.SIGSTOP, *peers)
    old_node.start_process()
    require_precondition(
        wait_until(lambda: "to report" in old_node.get_readiness_detail() if HAS_TRIGGER else old_node.is_ready(), 60),
        "node-1 has opened its replicas",
    )
    send_signal(signal.SIGSTOP, old_node)
    send_signal(signal.SIGCONT, *peers)
    time.sleep(5)
    new_node = cluster.create_replacement(old_node)
    new_node.start_process()
    require_precondition(wait_until_ready([new_node, *peers], 60), "the replacement is ready")
    send_signal(signal.SIGCONT, old_node)
    wait_until(lambda: old_node.has_exited() or new_node.has_exited(), 40)
    time.sleep(3)
    actual = f"old process: {old_node.get_readiness_detail()}; replacement: {new_node.get_readiness_detail()}"
    has_passed = not new_node.has_exited()
finish_check("the replacement stays", actual, has_passed)
