#!/usr/bin/env python3
"""One valid POST /v1/appends of 3.9 MB to streams with long names ends a node that has the documented minimum heap.

Steps, on one node with -Xmx256m:
1. A token with the scope `append` sends 10,000 events without data for each of 17 streams. Each name has 1,024 bytes.
2. If the node exits, it is started again with the same command, up to three times.

Expected: the node answers, with any status, and keeps running.
Without the trigger, the streams have short names.
"""
import time

import access_support
from access_support import support

HEAP = access_support.get_option("heap", "256m")
NODE_COUNT = int(access_support.get_option("nodes", "1"))
NAME_LENGTH = int(access_support.get_option("name-length", "1024")) if access_support.HAS_TRIGGER else 0
STREAM_COUNT = int(access_support.get_option("streams", "17"))
EVENTS = [{"id": f"{index:x}", "type": "t"} for index in range(10_000)]
appends = [{"stream": f"tenant/{index}".ljust(NAME_LENGTH, "x"), "events": EVENTS} for index in range(STREAM_COUNT)]

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, NODE_COUNT, HEAP)
    token = access_support.create_token(deployment, "tenant", ["append"], stream_prefix="tenant/")
    status, _ = access_support.send_request("POST", "/v1/appends", token, appends, timeout_s=60)
    exits = support.wait_until(lambda: access_support.describe_exits(deployment), 8)
    restart_exits = []
    while exits and len(restart_exits) < 3:
        time.sleep(3)
        for node in deployment.nodes:
            if node["child"].poll() is not None:
                access_support.restart_node(deployment, node)
        time.sleep(12)
        if not access_support.describe_exits(deployment):
            break
        restart_exits.append(access_support.describe_exits(deployment))
access_support.finish_check(
    not exits and status != 0,
    "a response, and the node runs",
    f"status {status}, {', '.join(exits) or 'the node runs'}, exits after each restart: {restart_exits}",
)
