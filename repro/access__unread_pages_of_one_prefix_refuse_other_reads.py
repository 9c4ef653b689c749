#!/usr/bin/env python3
"""The unread pages of one prefixed token take the node's whole output budget, and every other client's reads get 429.

Steps, on one node with a heap of 256 MiB:
1. Two projects each have a stream with one event of 100 kB, and a read token for their own prefix.
2. The first project opens 300 connections, sends 60 reads on each, and reads no response.
3. The second project reads its stream, five times in 5 s.

Expected: each of those reads gets 200.
Without the trigger, the first project opens 100 connections.
Options: --heap=2g --connections=2200.
"""
import socket
import time

import access_support
from access_support import get_option, send_request, support

CONNECTION_COUNT = int(get_option("connections", "300")) if access_support.HAS_TRIGGER else 100


def read_other_stream() -> int:
    return send_request("GET", "/v1/streams/other-1/events", tokens["other"])[0]


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, heap=get_option("heap", "256m"))
    tokens = {}
    for name in ("stalled", "other"):
        tokens[name] = access_support.create_token(deployment, name, ["read"], stream_prefix=f"{name}-")
        deployment.append_event(f"{name}-1", "1", "t", "x" * 100_000)
    request = (
        f"GET /v1/streams/stalled-1/events HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {tokens['stalled']}\r\n\r\n"
    )
    connections = []
    for _ in range(CONNECTION_COUNT):
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # as on Ethernet
        connection.connect(("127.0.0.1", support.API_PORT))
        connection.sendall(request.encode() * 60)
        connections.append(connection)
        time.sleep(0.01)
    support.wait_until(lambda: read_other_stream() != 200, 15)
    statuses = []
    for _ in range(5):
        time.sleep(1)
        statuses.append(read_other_stream())
access_support.finish_check(set(statuses) == {200}, "the other project's reads get 200", f"statuses {statuses}")
