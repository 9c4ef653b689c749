#!/usr/bin/env python3
"""Responses that a `read` token's connections do not read are outside every budget, and exhaust the node's direct memory.

Steps, on one node with -Xmx256m (or --heap=2g --connections=3500):
1. A stream has one text/plain event of 125,000 control characters. Its page counts as under 128 KiB, and has 750 kB.
2. A token with the scope `read` requests that page on 600 connections, and does not read the responses.
3. Another project's client appends small events for 25 s.

Expected: the node keeps running, and no append of the other project takes more than 15 s. Reads may get 429.
Without the trigger, the responses are read.
"""
import contextlib
import http.client
import resource
import socket
import time

import access_support
from access_support import support

MAX_DELAY_S = 15
CONNECTION_COUNT = int(access_support.get_option("connections", "600"))
PATH = "/v1/streams/tenant%2F1/events"

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with support.create_deployment() as deployment, contextlib.ExitStack() as connections:
    access_support.start_nodes(deployment, heap=access_support.get_option("heap", "256m"))
    token = access_support.create_token(deployment, "tenant", ["read"], stream_prefix="tenant/")
    headers = {"Content-Type": "text/plain", "ce-specversion": "1.0", "ce-id": "1", "ce-source": "s", "ce-type": "t"}
    status, _ = access_support.send_request("POST", PATH, deployment.token, b"\x01" * 125_000, headers=headers)
    support.require_precondition(status == 200, "the append is acknowledged")
    probe = access_support.AppendProbe(deployment)
    for _ in range(CONNECTION_COUNT):
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection = connections.enter_context(socket.socket())
            connection.settimeout(10)
            # With Ethernet's segment size. Loopback's lets the kernel buffer a whole response.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            connection.connect(("127.0.0.1", support.API_PORT))
            connection.sendall(
                f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
            if not access_support.HAS_TRIGGER:
                response = http.client.HTTPResponse(connection)
                response.begin()
                response.read()
            time.sleep(0.01)
    exits = support.wait_until(lambda: access_support.describe_exits(deployment), 25)
    delay_s = probe.get_longest_delay_s()
    probe.is_stopped = True
    errors = [
        line
        for line in deployment.nodes[0]["child"].log_file.read_text().splitlines()
        if "MemoryError" in line or " ERROR " in line
    ]
    print(*[line[:250] for line in errors[:4]], sep="\n")
access_support.finish_check(
    not exits and delay_s <= MAX_DELAY_S,
    f"the node runs, and appends take at most {MAX_DELAY_S} s",
    f"{', '.join(exits) or 'the node runs'}, slowest append {delay_s:.1f} s, {len(errors)} errors in the log",
)
