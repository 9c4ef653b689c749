#!/usr/bin/env python3
"""One connection requests /v1/worker without the Upgrade header, as behind a proxy that strips it and pools connections.

The node has the documented smallest heap. Expected: it answers 1 million such requests or closes the connection, and stays up.
Without the trigger, the requests go to an unknown path.
"""
import os
import socket
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

os.environ["SURETY_JAVA_OPTS"] = os.environ.get("SURETY_JAVA_OPTS", "") + " -Xmx256m"
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    request = f"GET /v1/{'worker' if HAS_TRIGGER else 'other'} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {deployment.token}\r\n\r\n".encode()
    request_count = 0
    with socket.create_connection(("127.0.0.1", support.API_PORT), timeout=20) as connection:
        try:
            while request_count < 1_000_000:
                connection.sendall(request * 200)
                request_count += 200
                responses = b""
                while responses.count(b"HTTP/1.1 4") < 200:
                    responses += (chunk := connection.recv(1 << 20))
                    if not chunk:
                        raise ConnectionError
        except OSError:
            pass
    exit_code = support.wait_until(deployment.nodes[0]["child"].poll, 10)
    is_ready = support.is_ready(deployment.nodes[0])
    has_heap_error = "OutOfMemoryError" in deployment.nodes[0]["child"].log_file.read_text()
support.blackbox.finish(
    is_ready,
    f"after {request_count} requests: ready={is_ready} exit_code={exit_code} OutOfMemoryError={has_heap_error}",
)
