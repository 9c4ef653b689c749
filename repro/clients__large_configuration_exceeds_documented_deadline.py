#!/usr/bin/env python3
"""After one lost response, `providers apply` of a large file blocks far beyond the documented deadline.

docs/reference/java-client.md#silent-nodes: each attempt "has a deadline of `requestTimeout`, at most 30 s", and after an
unknown result the call returns once that has passed.

A proxy drops the response to the first PUT of a 1 MB configuration. The retry succeeds at once.
Expected: the command returns within 50 s. Without the trigger, the configuration is small.
"""
import contextlib
import pathlib
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

PROXY_PORT = support.API_PORT + 10
dropped_sockets: list[socket.socket] = []


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and target not in dropped_sockets:
            if data.startswith(b"PUT ") and not dropped_sockets:
                dropped_sockets.append(source)
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for arguments in ((client, node), (node, client)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    providers = {"payments": support.ScriptedProvider().get_configuration()}
    path = pathlib.Path(deployment.write_providers(providers, "changed.yaml"))
    path.write_text(path.read_text() + "\n" + ("#" * 99 + "\n") * (10_000 if HAS_TRIGGER else 0))
    options = ["--nodes", f"http://127.0.0.1:{PROXY_PORT}", "--token-file", str(deployment.token_file)]
    start_time = time.monotonic()
    result = subprocess.run(["bin/surety", "providers", "apply", str(path), *options], capture_output=True, text=True)
    elapsed_s = time.monotonic() - start_time
support.require_precondition(result.returncode == 0 and dropped_sockets, f"the retry succeeds: {result.stderr}")
support.report_failures([f"expected at most 50 s, actual {elapsed_s:.0f} s"] * (elapsed_s > 50), f"{elapsed_s:.0f} s")
