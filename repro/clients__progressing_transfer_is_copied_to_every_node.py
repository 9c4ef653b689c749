#!/usr/bin/env python3
"""On a slow link with a queue, the client takes a node that is sending its page for silent, and fetches three copies.

docs/reference/java-client.md#silent-nodes: a request is copied if the node "answers nothing". One that still answers gets no copies.

1. Three nodes are behind one link of 150 kB/s. Each connection has at most 256 KiB in its queue (1.7 s).
2. `surety read --json` reads 1.5 MB, with all three nodes in --nodes.

Expected: the link carries the page once. Without the trigger, --nodes has one node.
"""
import contextlib
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

PROXY_PORT = support.API_PORT + 10
BYTES_PER_SECOND = 150_000
PACKET_BYTES = 1500
link_lock = threading.Lock()
link_free_time = 0.0
link_byte_count = 0


def copy_bytes(source: socket.socket, target: socket.socket, is_throttled: bool) -> None:
    global link_free_time, link_byte_count
    with contextlib.suppress(OSError):
        while data := source.recv(262144):
            if not is_throttled:
                target.sendall(data)
                continue
            with link_lock:
                start_time = max(link_free_time, time.monotonic())
                link_free_time = start_time + len(data) / BYTES_PER_SECOND
                link_byte_count += len(data)
            for offset in range(0, len(data), PACKET_BYTES):
                packet = data[offset : offset + PACKET_BYTES]
                time.sleep(max(0.0, start_time + (offset + len(packet)) / BYTES_PER_SECOND - time.monotonic()))
                target.sendall(packet)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket, node_port: int) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", node_port))
        for arguments in ((client, node, False), (node, client, True)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


with support.create_deployment() as deployment:
    deployment.start_nodes({}, 3)
    events = [{"id": str(index), "type": "noted", "data": "x" * 15_000} for index in range(100)]
    deployment.request_json(blackbox.get_events_path("project"), events)
    for index in range(3):
        listener = socket.create_server(("127.0.0.1", PROXY_PORT + index))
        threading.Thread(target=serve_proxy, args=(listener, support.API_PORT + index), daemon=True).start()
    urls = ",".join(f"http://127.0.0.1:{PROXY_PORT + index}" for index in range(3 if HAS_TRIGGER else 1))
    start_time = time.monotonic()
    result = subprocess.run(
        ["bin/surety", "read", "project", "--json", "--nodes", urls, "--token-file", str(deployment.token_file)],
        capture_output=True,
    )
    figures = f"exit code {result.returncode}, {link_byte_count} bytes in {time.monotonic() - start_time:.0f} s"
support.report_failures(
    [f"expected about 1,500,000 bytes on the link, actual: {figures}"]
    * (result.returncode != 0 or link_byte_count > 2_000_000),
    figures,
)
