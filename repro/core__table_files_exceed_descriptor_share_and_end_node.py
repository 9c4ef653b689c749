#!/usr/bin/env python3
"""A node with `ulimit -n 1024` and 40 partitions opens more table files than its share, and exits under a light load.

1. One node with 40 partitions, which docs/sizing.md recommends for a cluster that will have 10 nodes, and a worker run.
2. One client appends 150 events a second, for up to 130 s. Each event has one effect.

Expected: the node keeps running.
Without the trigger, the node has the default of 12 partitions.
"""
import contextlib
import os
import pathlib
import resource
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, support

EVENT_DATA = {"effects": [{"provider": "keyed", "target": "customer"}]}

with create_cluster(node_count=1, partition_count=40 if HAS_TRIGGER else 12) as cluster:
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    provider = support.ScriptedProvider()
    cluster.start_nodes()
    cluster.start_worker()
    node = cluster.nodes[0]
    max_table_file_count = 0
    for second in range(130):
        node.send_request(
            "/v1/appends",
            [
                {
                    "stream": f"project-{index}",
                    "events": [{"id": f"event-{second}", "type": "effect.requested", "data": EVENT_DATA}],
                }
                for index in range(150)
            ],
        )
        time.sleep(1)
        if node.has_exited():
            break
        with contextlib.suppress(OSError):  # A descriptor was closed during the listing.
            paths = list(map(os.readlink, list(pathlib.Path(f"/proc/{node.process.pid}/fd").iterdir())))
            max_table_file_count = max(max_table_file_count, sum(path.endswith(".sst") for path in paths))
    print(f"open table files: documented share 250, actual maximum {max_table_file_count}")
    has_exited = node.has_exited()
    actual = f"after {second} s, {node.get_readiness_detail()}"
finish_check("the node runs for 130 s", actual, not has_exited)
