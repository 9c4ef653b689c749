#!/usr/bin/env python3
"""A bulk skip is applied and then answered with 429, which promises that nothing is stored. Its repeat skips further events.

Steps, on one node:
1. Each of 300 streams gets 8 events on which "billing" throws, and is parked at the first.
2. About 60 clients request a page of large events and read it slowly, until the node reaches its documented limit of
   response bytes in flight.
3. `POST /v1/processors/billing/skip?limit=2000`. After a 429, the slow clients disconnect, and the request is repeated 5 s later.

Expected: exactly one event of each stream is skipped.
Without the trigger, there are no slow clients.
"""
import collections
import socket
import time

import undo_support
from undo_support import support

STREAM_COUNT = 300


def open_slow_read(limit: int) -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.connect(("127.0.0.1", support.API_PORT))
    connection.sendall(
        f"GET /v1/streams/documents/events?limit={limit} HTTP/1.1\r\nHost: localhost\r\n"
        f"Authorization: Bearer {deployment.token}\r\n\r\n".encode()
    )
    return connection


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, ["invoice"], "Integer.parseInt(event.id());"), 1
    )
    streams = [f"project-{index}" for index in range(STREAM_COUNT)]
    for stream in streams:
        deployment.request_json(
            f"/v1/streams/{stream}/events",
            [{"id": f"invoice-{index}", "type": "invoice", "data": {}} for index in range(8)],
        )
    for index in range(40):
        deployment.append_event("documents", f"document-{index}", "document", "x" * 100_000)
    for stream in streams:
        support.require_precondition(deployment.wait_until_processed(stream)["failure"], "each stream is parked")

    slow_reads = []
    for limit in (40, 10, 2) if undo_support.HAS_TRIGGER else ():
        while len(slow_reads) < 200:
            slow_reads.append(open_slow_read(limit))
            if slow_reads[-1].recv(12).endswith(b"429"):
                break
    print("slow clients:", len(slow_reads))
    path = "/v1/processors/billing/skip?limit=2000"
    status, body = undo_support.send_request(deployment, "POST", path, {})
    print("first request:", status, str(body)[:160])
    for connection in slow_reads:
        connection.close()
    if status == 429:
        time.sleep(5)
        print("items of the repeat:", len(deployment.request_json(path, {})["items"]))
    skip_counts = collections.Counter(
        len(deployment.read_data(stream, undo_support.OPERATOR_ACTION)) for stream in streams
    )

support.blackbox.finish(
    set(skip_counts) == {1},
    f"streams by their count of skipped events: expected {{1: {STREAM_COUNT}}}, actual {dict(skip_counts)}",
)
