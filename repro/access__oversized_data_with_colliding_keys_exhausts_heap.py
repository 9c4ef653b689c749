#!/usr/bin/env python3
"""An append whose data is past the limit of 1 MiB ends the node instead of getting 413.

Steps, on one node with -Xmx256m (or --heap=2g, the default of a node):
1. A token with the scope `append` sends three requests at once. Each is within the limit for a body (1/64 of the heap,
   at most 16 MiB), and has one event whose data is {"Aa":0,"BB":[[[[...]]],...]}. "Aa" and "BB" have one hash code.

Expected: each request gets 413 or 429, and the node keeps running.
Without the trigger, the second key is "CC".
"""
import concurrent.futures

import access_support
from access_support import support

HEAP = access_support.get_option("heap", "256m")
REQUEST_COUNT = int(access_support.get_option("requests", "3"))
BODY_BYTES = 4_000_000 if HEAP == "256m" else 16_000_000
ELEMENT = "[" * 100 + "0" + "]" * 100
key = "BB" if access_support.HAS_TRIGGER else "CC"
body = f'{{"id":"1","type":"t","data":{{"Aa":0,"{key}":[{",".join([ELEMENT] * (BODY_BYTES // 202))}]}}}}'.encode()

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, heap=HEAP)
    token = access_support.create_token(deployment, "tenant", ["append"], stream_prefix="tenant/")
    with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
        statuses = list(
            executor.map(
                lambda _: access_support.send_request(
                    "POST", "/v1/streams/tenant%2F1/events", token, body, timeout_s=90
                )[0],
                range(REQUEST_COUNT),
            )
        )
    exits = support.wait_until(lambda: access_support.describe_exits(deployment), 3)
access_support.finish_check(
    not exits and set(statuses) <= {413, 429},
    "413 or 429, and the node runs",
    f"statuses {statuses}, {', '.join(exits) or 'the node runs'}",
)
