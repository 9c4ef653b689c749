#!/usr/bin/env python3
"""A client without a token ends a node with requests whose headers are within the limit of 64 KiB.

Steps, on one node with the default heap (or --heap=256m):
1. Open 1,200 connections. On each, send `GET /health/live` and 21,000 headers "a:b" (63,000 bytes without the line
   ends), but not yet the empty line that ends them.
2. Append an event with a valid token.

Expected: the node keeps running and acknowledges the append. It may refuse or close those connections.
Without the trigger, each connection sends one header of 63,000 bytes.
"""
import contextlib
import resource
import socket
import time

import access_support
from access_support import support

CONNECTION_COUNT = 1200
HEADERS = b"a:b\r\n" * 21_000 if access_support.HAS_TRIGGER else b"a:" + b"b" * 63_000 + b"\r\n"

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with support.create_deployment() as deployment, contextlib.ExitStack() as connections:
    access_support.start_nodes(deployment, heap=access_support.get_option("heap", ""))
    opened_count = 0
    while opened_count < CONNECTION_COUNT and not access_support.describe_exits(deployment):
        with contextlib.suppress(OSError):
            opened_count += 1
            connection = connections.enter_context(socket.create_connection(("127.0.0.1", support.API_PORT), 10))
            connection.sendall(b"GET /health/live HTTP/1.1\r\nHost: localhost\r\n" + HEADERS)
            time.sleep(0.01)
    exits = support.wait_until(lambda: access_support.describe_exits(deployment), 30)
    status, _ = access_support.send_request(
        "POST", "/v1/streams/project-1/events", deployment.token, {"id": "1", "type": "t"}
    )
access_support.finish_check(
    not exits and status == 200,
    "the node runs, and an append gets 200",
    f"{', '.join(exits) or 'the node runs'} after {opened_count} connections, append status {status}",
)
