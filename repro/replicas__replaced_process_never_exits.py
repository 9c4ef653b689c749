#!/usr/bin/env python3
"""The old process of a replaced node reaches its peers, is told that it was replaced, and keeps running.

1. Three nodes run. node-1 is paused with SIGSTOP, like a machine that hangs.
2. A node with the id node-1 and an empty data directory starts at another address, and becomes ready.
3. The old process continues. The replacement keeps running.

Expected (replication.md, "Refusing a replaced process"): the old process exits, and the replacement gets its leaders.
Without the trigger, the old process is killed in step 3.
"""
import collections
import signal
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, wait_until_ready

with create_cluster(node_count=3, partition_count=3) as cluster:
    cluster.start_nodes()
    old_node, *peers = cluster.nodes
    old_node.append_event("project", "first")
    time.sleep(2)
    old_node.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    new_node = cluster.create_replacement(old_node)
    new_node.start_process()
    require_precondition(wait_until_ready([new_node, *peers], 60), "the replacement is ready")
    old_node.process.send_signal(signal.SIGCONT if HAS_TRIGGER else signal.SIGKILL)
    samples: collections.Counter = collections.Counter()
    for _ in range(50):
        time.sleep(0.5)
        samples["old process ready"] += not old_node.has_exited() and old_node.is_ready()
        samples["replacement ready"] += new_node.is_ready()
    leaders = [partition["leader"] for partition in peers[0].request_json("/v1/cluster")["partitions"]]
    has_exited = old_node.has_exited()
    actual = f"old process: {old_node.get_readiness_detail()}; leaders: {leaders}; of 50 samples: {dict(samples)}"
finish_check("the old process exits within 25 s", actual, has_exited)
