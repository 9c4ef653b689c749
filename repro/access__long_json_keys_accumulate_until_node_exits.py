#!/usr/bin/env python3
"""Valid events with long, distinct JSON keys stay in the node's heap, slow down every append, and end the node.

Steps, on one node with -Xmx256m (or --heap=2g, the default of a node):
1. Another project's client appends small events.
2. A token with the scope `append` and a prefix sends one event at a time. Each has two new keys of 49,000 characters
   (the limit is 50,000). That is 98 kB for each of 1,500 events.

Expected: the node keeps running and acknowledges every event.
Without the trigger, the same texts are values instead of keys.
"""
import time

import access_support
from access_support import support

EVENT_COUNT = int(access_support.get_option("events", "1500"))
KEY_LENGTH = int(access_support.get_option("length", "49000"))

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, heap=access_support.get_option("heap", "256m"))
    token = access_support.create_token(deployment, "tenant", ["append"], stream_prefix="tenant/")
    probe = access_support.AppendProbe(deployment)
    deadline = time.monotonic() + 140
    acknowledged_count = 0
    while (
        acknowledged_count < EVENT_COUNT
        and time.monotonic() < deadline
        and not access_support.describe_exits(deployment)
    ):
        texts = [f"{acknowledged_count}-{index}-".ljust(KEY_LENGTH, "k") for index in range(2)]
        data = dict.fromkeys(texts, 1) if access_support.HAS_TRIGGER else dict(enumerate(texts))
        event = {"id": str(acknowledged_count), "type": "t", "data": data}
        if access_support.send_request("POST", "/v1/streams/tenant%2F1/events", token, event)[0] == 200:
            acknowledged_count += 1
        else:
            time.sleep(0.2)
    delay_s = probe.longest_delay_s
    exits = access_support.describe_exits(deployment)
    probe.is_stopped = True
access_support.finish_check(
    not exits and acknowledged_count == EVENT_COUNT,
    f"the node runs and acknowledges {EVENT_COUNT} events",
    f"{', '.join(exits) or 'the node runs'} after {acknowledged_count} events; the other project's slowest append took {delay_s:.1f} s",
)
