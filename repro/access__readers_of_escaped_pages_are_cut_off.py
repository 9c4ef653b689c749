#!/usr/bin/env python3
"""Healthy readers of pages that escapes make six times as large lose their connection in mid-response.

Steps, on one node with a heap of 256 MiB:
1. A stream has four text events of 1 MiB of control characters, so its page is 25 MB of JSON.
2. For 15 s, eight clients read it at full speed with a token for the stream's prefix.

Expected: each read gets the whole page or 429. Without the trigger, one client reads.
Options: --heap=2g, --root (read with the root token).
"""
import collections
import concurrent.futures
import itertools
import sys
import time

import access_support
from access_support import get_option, send_request, support

PATH = "/v1/streams/acme-1/events"
CLIENT_COUNT = 8 if access_support.HAS_TRIGGER else 1


def read_pages(_: int) -> list[int]:
    statuses = []
    while time.monotonic() < deadline:
        statuses.append(send_request("GET", PATH, token)[0])
        time.sleep(0.05)
    return statuses


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, 1, get_option("heap", "256m"))
    for index in range(4):
        headers = {"Content-Type": "text/plain", "ce-specversion": "1.0", "ce-source": "/test", "ce-type": "t"}
        status, _ = send_request(
            "POST", PATH, deployment.token, b"\x01" * 1_040_000, 0, {**headers, "ce-id": str(index)}
        )
        support.require_precondition(status == 200, "the append is acknowledged")
    token = access_support.create_token(deployment, "acme", ["read"], stream_prefix="acme-")
    token = deployment.token if "--root" in sys.argv else token
    deadline = time.monotonic() + 15
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        counts = collections.Counter(itertools.chain.from_iterable(executor.map(read_pages, range(CLIENT_COUNT))))
    exits = access_support.describe_exits(deployment)
access_support.finish_check(
    not exits and 200 in counts and set(counts) <= {200, 429},
    "each read gets 200 or 429",
    f"exits: {exits}; statuses: {dict(counts)}",
)
