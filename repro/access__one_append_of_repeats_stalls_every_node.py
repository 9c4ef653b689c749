#!/usr/bin/env python3
"""One valid append of 1.4 MB, with an `append` token for one prefix, stalls every node for minutes.

Steps, on three nodes with default settings:
1. Another project's client appends small events to 24 streams.
2. A token with the prefix "tenant/" appends 10,000 events with one id to one stream. The first has the data
   {"a":1,"a":1,...} (1 MiB; a key may repeat with the same value). The others have {"a":1}, so each is a repeat of it.
3. With --restart, every node is killed and started again after 20 s.

Expected: no append of the other project takes more than 15 s. The large append may be acknowledged or refused.
Without the trigger, the 10,000 events have different ids.
"""
import sys
import threading
import time

import access_support
from access_support import support

MAX_DELAY_S = 15
OBSERVATION_S = int(access_support.get_option("observe", "45"))
LARGE_DATA = "{" + ",".join(['"a":1'] * 174_000) + "}"
events = [f'{{"id":"0","type":"t","data":{LARGE_DATA}}}'] + [
    f'{{"id":"{0 if access_support.HAS_TRIGGER else index}","type":"t","data":{{"a":1}}}}' for index in range(1, 10_000)
]
body = f"[{','.join(events)}]".encode()

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, 3)
    token = access_support.create_token(deployment, "tenant", ["append"], stream_prefix="tenant/")
    probe = access_support.AppendProbe(deployment)
    time.sleep(3)
    statuses = []
    threading.Thread(
        daemon=True,
        target=lambda: statuses.append(
            access_support.send_request("POST", "/v1/streams/tenant%2F1/events", token, body)[0]
        ),
    ).start()
    if "--restart" in sys.argv:
        time.sleep(20)
        for node in deployment.nodes:
            node["child"].kill()
            node["child"].wait()
        for node in deployment.nodes:
            access_support.restart_node(deployment, node)
    time.sleep(OBSERVATION_S)
    delay_s = probe.get_longest_delay_s()
    ready_count = sum(map(support.is_ready, deployment.nodes))
    exits = access_support.describe_exits(deployment)
    probe.is_stopped = True
access_support.finish_check(
    delay_s <= MAX_DELAY_S and not exits,
    f"the other project's appends take at most {MAX_DELAY_S} s",
    f"one waited {delay_s:.1f} s, {ready_count} of 3 nodes ready at the end, exits {exits}, "
    f"status of the {len(body)}-byte append {statuses}",
)
