#!/usr/bin/env python3
"""The CLI and the Java client never connect to a healthy node if the TLS handshake takes over 2 s.

docs/reference/java-client.md#settings: an attempt waits for `requestTimeout` (10 s), and no other timeout is documented.

1. A proxy in front of one node delays the first bytes of each connection by 2.5 s, as a slow link or tunnel does.
2. `surety streams list --timeout 15s` runs through it, with https.

Expected: it succeeds. Without the trigger, the node and the command use http, with the same delay.
"""
import contextlib
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

PROXY_PORT = support.API_PORT + 10
SCHEME = "https" if HAS_TRIGGER else "http"


def copy_bytes(source: socket.socket, target: socket.socket, delay_s: float) -> None:
    time.sleep(delay_s)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for arguments in ((client, node, 2.5), (node, client, 0)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def list_streams(port: int, timeout: str) -> subprocess.CompletedProcess:
    options = ["--nodes", f"{SCHEME}://127.0.0.1:{port}", "--token-file", str(deployment.token_file)]
    options += ["--ca-file", str(tls_directory / "ca.pem"), "--timeout", timeout]
    return subprocess.run(["bin/surety", "streams", "list", *options], capture_output=True, text=True)


with support.create_deployment() as deployment:
    tls_directory = deployment.directory / "tls"
    deployment.start_command(["certificates", "--output", str(tls_directory), "node-1=127.0.0.1"]).wait(60)
    deployment.write_providers({})
    deployment.start_node(
        "node-1", support.API_PORT, support.format_peers(1), *["--tls", str(tls_directory)] * HAS_TRIGGER
    )
    support.require_precondition(
        list_streams(support.API_PORT, "60s").returncode == 0, "the command succeeds without the proxy"
    )
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    result = list_streams(PROXY_PORT, "15s")
support.report_failures([result.stderr.strip()] * (result.returncode != 0), "the command succeeded")
