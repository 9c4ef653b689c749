#!/usr/bin/env python3
"""Valid events with many small attributes end a node, because a parsed attribute takes 15 times its counted size.

Steps, on one node with a heap of 256 MiB:
1. Each of 8 streams gets one append of 3.9 MB. Its 97 events have 4,000 attributes each, within the limit of 16 KiB.
2. For up to 30 s, each stream has four clients that read it, and one that makes such appends.

Expected: no node exits. A request gets 200 or 429.
Without the trigger, each event has the same number of bytes as data.
Options: --heap=2g, --streams=N, --nodes=3, --append (nobody reads).
"""
import collections
import concurrent.futures
import itertools
import json
import string
import sys
import time

import access_support
from access_support import get_option, send_request, support

STREAM_COUNT = int(get_option("streams", "8"))
NODE_COUNT = int(get_option("nodes", "1"))
IS_APPEND = "--append" in sys.argv
NAMES = ["".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=3)][:4000]
FIELDS = dict.fromkeys(NAMES, "1") if access_support.HAS_TRIGGER else {"data": "x" * 40_000}
BODY = json.dumps([{"id": f"ID-{index}", "type": "t", **FIELDS} for index in range(97)], separators=(",", ":")).encode()


def append_events(stream_index: int, id_prefix: str) -> int:
    body = BODY.replace(b"ID", id_prefix.encode())
    path = f"/v1/streams/project-{stream_index}/events"
    return send_request("POST", path, deployment.token, body, stream_index % NODE_COUNT)[0]


def run_client(client_index: int) -> list[int]:
    statuses = []
    stream_index = client_index % STREAM_COUNT
    while time.monotonic() < deadline and not access_support.describe_exits(deployment):
        if client_index < STREAM_COUNT:
            statuses.append(append_events(stream_index, f"{client_index}-{len(statuses)}"))
        else:
            statuses.append(send_request("GET", f"/v1/streams/project-{stream_index}/events", deployment.token)[0])
        time.sleep(0.3)
    return statuses


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, NODE_COUNT, get_option("heap", "256m"))
    for index in range(0 if IS_APPEND else STREAM_COUNT):
        support.require_precondition(
            support.wait_until(
                lambda: access_support.describe_exits(deployment) or append_events(index, "first") == 200, 30
            ),
            "the append is acknowledged",
        )
    deadline = time.monotonic() + 30
    client_count = STREAM_COUNT * (1 if IS_APPEND else 5)
    with concurrent.futures.ThreadPoolExecutor(client_count) as executor:
        counts = collections.Counter(itertools.chain.from_iterable(executor.map(run_client, range(client_count))))
    time.sleep(1)
    exits = access_support.describe_exits(deployment)
access_support.finish_check(not exits, "no node exits", f"exits: {exits}; statuses: {dict(counts)}")
