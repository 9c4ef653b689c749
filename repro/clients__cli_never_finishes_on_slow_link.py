#!/usr/bin/env python3
"""`surety append` and `surety read` run over a working link of 1.2 Mbit/s, such as a VPN or a tunnel.

1. A proxy in front of one node passes 150 kB/s in each direction of a connection, without loss.
2. `surety append --timeout 45s` appends a file of 2.4 MB, which the link carries in 16 s.
3. At the same time, `surety read --json --timeout 45s` reads a stream with the same events.

Expected: both commands succeed, because the transfer fits `--timeout` and the node's limit of 60 s for a body or page.
Without the trigger, the proxy passes 1.5 MB/s.
"""
import concurrent.futures
import contextlib
import json
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

PROXY_PORT = support.API_PORT + 10
BYTES_PER_SECOND = 150_000 if HAS_TRIGGER else 1_500_000
EVENT_COUNT = 2000


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            target.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for ends in ((client, node), (node, client)):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()


def run_through_proxy(arguments: list[str]) -> subprocess.CompletedProcess:
    return subprocess.run(
        [
            blackbox.LAUNCHER,
            *arguments,
            "--timeout",
            "45s",
            "--nodes",
            f"http://127.0.0.1:{PROXY_PORT}",
            "--token-file",
            str(deployment.token_file),
        ],
        capture_output=True,
        text=True,
        timeout=120,
    )


events = [{"id": str(index), "type": "example", "data": "x" * 1150} for index in range(EVENT_COUNT)]
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.request_json("/v1/streams/existing/events", events)
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in events))
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        append, read = executor.map(
            run_through_proxy, [["append", "project", str(input_file)], ["read", "existing", "--json"]]
        )

printed_count = len(read.stdout.splitlines())
blackbox.finish(
    append.returncode == read.returncode == 0 and printed_count == EVENT_COUNT,
    f"expected: exit codes 0 and {EVENT_COUNT} records read; actual: append {append.returncode} "
    f"{append.stderr.strip().split('events.jsonl')[-1]!r}, read {read.returncode} {read.stderr.strip()!r}, "
    f"{printed_count} records read",
)
