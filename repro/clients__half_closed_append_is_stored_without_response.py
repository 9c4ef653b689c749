#!/usr/bin/env python3
"""A client closes its output after a complete request and waits for the response, as `nc -N` and `socat` do.

1. 20 connections each send one append, call shutdown(SHUT_WR), and read until the end.
2. 20 connections do the same with a read.

Expected: 40 responses with the status 200, as for a health check that closes its output.
Without the trigger, the clients do not close their output.
"""
import socket
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

REQUEST_COUNT = 20


def is_answered(method: str, body: str) -> bool:
    with socket.create_connection(("127.0.0.1", support.API_PORT), timeout=20) as connection:
        connection.sendall(
            f"{method} /v1/streams/project/events HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
            f"Authorization: Bearer {deployment.token}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        if HAS_TRIGGER:
            connection.shutdown(socket.SHUT_WR)
        try:
            return connection.makefile("rb").read().startswith(b"HTTP/1.1 200")
        except ConnectionError:
            return False


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    append_count = sum(is_answered("POST", f'{{"id":"{index}","type":"example"}}') for index in range(REQUEST_COUNT))
    read_count = sum(is_answered("GET", "") for _ in range(REQUEST_COUNT))
    stored_count = len(deployment.read_stream("project"))

blackbox.finish(
    append_count == read_count == REQUEST_COUNT,
    f"expected: {REQUEST_COUNT} appends and {REQUEST_COUNT} reads answered; actual: {append_count} and {read_count}, "
    f"with {stored_count} events stored",
)
