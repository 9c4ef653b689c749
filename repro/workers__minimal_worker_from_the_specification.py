#!/usr/bin/env python3
"""A worker that is written from docs/reference/worker-protocol.md alone, with its own protobuf encoding, runs a counter.

It caches no state, runs one delivery at a time, and drains. A second one replaces it, and a node is killed meanwhile.

Expected: each event has one effect with the right count, also on a stream whose state is large.
"""
import collections
import json
import queue
import re
import secrets
import socket
import sys
import threading
import time
from typing import Union

sys.dont_write_bytecode = True
from deploy_support import list_parked, scenario


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_fields(*fields: tuple[int, Union[int, str, bytes]]) -> bytes:
    output = b""
    for number, value in fields:
        if isinstance(value, int):
            output += encode_varint(number << 3) + encode_varint(value)
        else:
            content = value.encode() if isinstance(value, str) else value
            output += encode_varint(number << 3 | 2) + encode_varint(len(content)) + content
    return output


def decode_fields(message: bytes) -> dict[int, list]:
    fields, position = collections.defaultdict(list), 0

    def read_varint() -> int:
        nonlocal position
        position += 1
        return (
            message[position - 1] if message[position - 1] < 128 else message[position - 1] & 127 | read_varint() << 7
        )

    while position < len(message):
        tag = read_varint()
        if tag & 7 == 0:
            fields[tag >> 3].append(read_varint())
        else:
            size = {1: 8, 5: 4}.get(tag & 7) or read_varint()
            fields[tag >> 3].append(message[position : position + size])
            position += size
    return fields


def get_number(fields: dict[int, list], number: int) -> int:
    return fields[number][-1] if fields[number] else 0


class Connection:
    def __init__(self, url: str) -> None:
        host, port = url.removeprefix("http://").split(":")
        self.socket, self.lock = socket.create_connection((host, int(port)), timeout=3), threading.Lock()
        self.socket.sendall(
            f"GET /v1/worker HTTP/1.1\r\nHost: {host}:{port}\r\nAuthorization: Bearer {deployment.token}\r\n"
            "Connection: Upgrade\r\nUpgrade: surety-worker\r\n\r\n".encode()
        )
        self.reader = self.socket.makefile("rb")
        head = b"".join(iter(lambda: self.reader.readline().strip(), b"")).lower()
        feature_version = re.search(rb"surety-feature-version: (\d+)", head)
        if b" 101 " not in head or not feature_version or int(feature_version[1]) < 3:
            raise ConnectionError(head)

    def send_message(self, *fields: tuple[int, Union[int, bytes]]) -> bool:
        message = encode_fields(*fields)
        try:
            with self.lock:
                self.socket.sendall(len(message).to_bytes(4) + message)
            return True
        except OSError:
            return False

    def send_heartbeats(self) -> None:
        while self.send_message():
            time.sleep(0.2)


class Worker:
    def __init__(self) -> None:
        definition = encode_fields((1, "counter"), (2, 1), (3, 1), (4, 1), (5, "effect.*"))
        build_id = encode_fields((1, "counter")) + b"\x11" + (7).to_bytes(8, "little")
        concurrency = encode_fields((1, "counter"), (2, 1))
        self.hello = encode_fields(
            (1, 1),
            (2, secrets.token_hex()),
            (3, definition),
            (4, 2**31 - 1),
            (58, build_id),
            (340, concurrency),
            (100, 3),
        )
        self.deliveries: queue.Queue = queue.Queue()
        self.connections: dict[str, Connection] = {}
        self.is_draining, self.counts = False, collections.Counter()
        self.readers = [
            threading.Thread(target=self.read_messages, args=[node["url"]], daemon=True) for node in deployment.nodes
        ]
        for thread in [*self.readers, threading.Thread(target=self.run_deliveries, daemon=True)]:
            thread.start()

    def read_messages(self, url: str) -> None:
        while not self.is_draining:
            try:
                connection = Connection(url)
                connection.send_message((1, self.hello))
                self.connections[url] = connection
                threading.Thread(target=connection.send_heartbeats, daemon=True).start()
                while prefix := connection.reader.read(4):
                    message = decode_fields(connection.reader.read(int.from_bytes(prefix)))
                    self.counts.update(message[2] + ["accepted"] * len(message[1]) + ["drained"] * len(message[4]))
                    for delivery in [*map(decode_fields, message[3]), *[None] * len(message[4])]:
                        self.deliveries.put((connection, delivery, time.monotonic()))
                connection.socket.shutdown(socket.SHUT_RDWR)
            except OSError:
                time.sleep(0.05)

    def run_deliveries(self) -> None:
        while True:
            connection, delivery, arrival_time = self.deliveries.get()
            if delivery is None:
                connection.socket.shutdown(socket.SHUT_WR)
                continue
            queue_time_ms = int((time.monotonic() - arrival_time) * 1000)
            identity = [(1, get_number(delivery, 1)), (2, get_number(delivery, 2))]
            if get_number(delivery, 11):
                connection.send_message((3, encode_fields(*identity)))
            result = [(51, 1)] if 0 < get_number(delivery, 340) <= queue_time_ms else self.process_events(delivery)
            connection.send_message((2, encode_fields(*identity, *result, (340, queue_time_ms))))

    def process_events(self, delivery: dict[int, list]) -> list:
        if not get_number(delivery, 7):
            self.counts["state_needed"] += 1
            return [(7, 1)]
        state = {entry[1][0]: json.loads(entry[2][0]) for entry in map(decode_fields, delivery[8])}
        value, outputs = state.get(b"value", {"count": 0, "padding": "ü" * 20_000 * delivery[4][0].endswith(b"0")}), []
        for delivered in map(decode_fields, delivery[6]):
            value["count"] += 1
            self.counts["events"] += 1
            payload = json.dumps(
                {"event_id": decode_fields(delivered[3][0])[1][0].decode(), "event_count": value["count"]}
            )
            obligation = encode_fields((1, "keyed"), (2, delivery[4][0]), (3, payload))
            outputs.append((5, encode_fields((1, get_number(delivered, 1)), (3, obligation))))
        return [(3, len(outputs)), (4, encode_fields((1, "value"), (2, json.dumps(value, indent=1)))), *outputs]

    def drain_connections(self) -> bool:
        self.is_draining = True
        for connection in self.connections.values():
            connection.send_message((4, 1))
        return scenario.wait_until(lambda: not any(reader.is_alive() for reader in self.readers), 30)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 3)
    first = Worker()
    load = scenario.Load(deployment, "load", 50, 30)
    load.run_warmup(5)
    second = Worker()
    time.sleep(2)
    has_drained = first.drain_connections()
    deployment.nodes[0]["child"].kill()
    deployment.nodes[0]["child"].wait()
    deployment.restart_node(deployment.nodes[0])
    time.sleep(10)
    load.stop_sending()
    verdict = deployment.verify_history(60)
    figure = f"{dict(verdict.count_outcomes())} drained={has_drained} {dict(first.counts)} {dict(second.counts)}"
    scenario.finish_check(has_drained and not list_parked(deployment), figure, verdict.violations)
