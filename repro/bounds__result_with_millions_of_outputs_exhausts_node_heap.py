#!/usr/bin/env python3
"""One result of another SDK, within the protocol's 16 MiB, ends a node with a heap of 256 MiB.

Steps:
1. A stream gets 200 events at once.
2. A worker that this script implements answers each delivery whole, with 10,000 emitted events for each event.
   With --attributes, it emits 1,000 events with 2,000 attributes each for the first event instead.

Expected: the node does not exit, and the events are processed or the stream is parked.
Without the trigger, each event has 10 outputs.
"""
import socket
import sys
import threading
from typing import Iterator

import crashes_support
from crashes_support import send_request, support


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_field(number: int, value: "int | bytes") -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def decode_varint(source: Iterator[int]) -> int:
    byte = next(source, 0)
    return byte if byte < 0x80 else byte & 0x7F | decode_varint(source) << 7


def list_values(message: bytes, number: int) -> list:
    source, values = iter(message), []
    while tag := decode_varint(source):
        value = decode_varint(source)
        if tag & 7 == 2:
            value = bytes(next(source) for _ in range(value))
        if tag >> 3 == number:
            values.append(value)
    return values


def get_number(message: bytes, number: int) -> int:
    return sum(list_values(message, number))


def encode_emitted_events(offset: int) -> bytes:
    event = encode_field(3, b"e")
    if not crashes_support.HAS_TRIGGER:
        return encode_field(4, event) * 10
    if "--attributes" not in sys.argv:
        return encode_field(4, event) * 10_000
    attributes = b"".join(encode_field(6, encode_field(1, b"%03x" % index)) for index in range(2000))
    return encode_field(4, event + attributes) * 1000 if offset == 0 else b""


def encode_result(delivery: bytes) -> bytes:
    offsets = [get_number(event, 1) for event in list_values(delivery, 6)]
    return (
        encode_field(1, get_number(delivery, 1))
        + encode_field(2, get_number(delivery, 2))
        + encode_field(3, len(offsets))
        + b"".join(encode_field(5, encode_field(1, offset) + encode_emitted_events(offset)) for offset in offsets)
    )


def run_worker() -> None:
    def send_message(message: bytes) -> None:
        connection.sendall(len(message).to_bytes(4, "big") + message)

    with socket.create_connection(("127.0.0.1", support.API_PORT)) as connection, connection.makefile("rb") as reader:
        connection.sendall(
            b"GET /v1/worker HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n"
            b"Connection: Upgrade\r\nUpgrade: surety-worker\r\n\r\n" % deployment.token.encode()
        )
        while reader.readline().strip():
            pass
        processor = encode_field(1, b"mailer") + encode_field(2, 1) + encode_field(3, 1) + encode_field(4, 1)
        processor += encode_field(5, b"work.requested")
        send_message(encode_field(1, encode_field(1, 1) + encode_field(2, b"script") + encode_field(3, processor)))
        while length := reader.read(4):
            deliveries = list_values(reader.read(int.from_bytes(length, "big")), 3)
            send_message(b"".join(encode_field(2, encode_result(delivery)) for delivery in deliveries))


def is_finished() -> bool:
    status, stream = send_request(deployment, "GET", "/v1/streams/project-1")
    return status == 200 and any(
        not item["lag"] or (item["failure"] or {}).get("parked") for item in stream["processors"]
    )


with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {}, 256)
    events = [{"id": str(index), "type": "work.requested"} for index in range(200)]
    deployment.request_json("/v1/streams/project-1/events", events)
    threading.Thread(target=run_worker, daemon=True).start()
    support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or is_finished(), 140)
    actual = (len(crashes_support.list_exited_nodes(deployment)), is_finished())

support.blackbox.finish(
    actual == (0, True), f"(exited nodes, processed or parked): expected (0, True), actual {actual}"
)
