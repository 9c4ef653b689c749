#!/usr/bin/env python3
"""A process that hung before it opened its replicas ends the process that replaced it, once replicas have moved.

1. Three nodes run. node-4 is added, and hangs as soon as it listens.
2. It is replaced by a process with the same id and an empty data directory, which gets a replica.
3. The first process resumes.

Expected (replication.md): "of two processes with one id, the one that started last stays".
Without the trigger, the first process is killed in step 1.
"""
import json
import signal
import socket
import sys
import time

sys.dont_write_bytecode = True
from replication_support import (
    HAS_TRIGGER,
    Node,
    create_cluster,
    finish_check,
    require_precondition,
    support,
    wait_until,
)


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def has_replica() -> bool:
    return '"node-4"' in json.dumps(cluster.nodes[0].request_json("/v1/cluster")["partitions"])


with create_cluster(node_count=3, partition_count=4) as cluster:
    cluster.start_nodes()
    old_node = Node(cluster, 3)
    old_node.peers = support.format_peers(4)
    cluster.nodes.append(old_node)
    old_node.start_process()
    while not is_listening(support.PEER_PORT + 3):
        require_precondition(not old_node.has_exited(), "the first process of node-4 runs")
        time.sleep(0.002)
    old_node.process.send_signal(signal.SIGSTOP if HAS_TRIGGER else signal.SIGKILL)
    time.sleep(3)
    require_precondition(not has_replica(), "the first process of node-4 has no replica")
    new_node = cluster.create_replacement(old_node)
    new_node.start_process()
    require_precondition(wait_until(has_replica, 60), "the replacement gets a replica")
    time.sleep(8)
    require_precondition(wait_until(new_node.is_ready, 60), "the replacement is ready")
    old_node.process.send_signal(signal.SIGCONT)
    wait_until(new_node.has_exited, 15)
    has_exited = new_node.has_exited()
    time.sleep(2)
    details = f"replacement: {new_node.get_readiness_detail()}; first process: {old_node.get_readiness_detail()}"
finish_check("the replacement keeps running", details, not has_exited)
