#!/usr/bin/env python3
"""The reply to `tokens rotate --grace 1h` is lost, so the operator rotates again. The secret in use ends at once.

Steps, on one node:
1. A producer uses the token "billing".
2. `surety tokens rotate billing --grace 1h` runs through a proxy that drops the reply. The command fails, and nobody
   has the new secret.
3. The operator runs the command again, directly.

Expected: the producer's secret is valid for an hour, as both commands asked. A refusal of the second command also passes.
Without the trigger, step 2 is left out.
"""
import socket
import subprocess
import threading
import time

import access_support
from access_support import blackbox, support

PROXY_PORT = support.API_PORT + 10
ROTATION = ["tokens", "rotate", "billing", "--grace", "1h"]


def forward_requests(client: socket.socket) -> None:
    """Drops the reply to a rotation."""
    with client, socket.create_connection(("127.0.0.1", support.API_PORT)) as node:

        def copy_requests() -> None:
            try:
                while data := client.recv(65536):
                    node.sendall(data)
            except OSError:
                pass

        threading.Thread(target=copy_requests, daemon=True).start()
        while (reply := node.recv(65536)) and b"surety_" not in reply:
            client.sendall(reply)
        client.shutdown(socket.SHUT_RDWR)


def accept_connections(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=forward_requests, args=(listener.accept()[0],), daemon=True).start()


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment)
    token = access_support.create_token(deployment, "billing", ["append"])
    if access_support.HAS_TRIGGER:
        threading.Thread(
            target=accept_connections, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True
        ).start()
        first = subprocess.run(
            [
                blackbox.LAUNCHER,
                *ROTATION,
                "--nodes",
                f"http://127.0.0.1:{PROXY_PORT}",
                "--token-file",
                str(deployment.token_file),
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        print("first rotation:", first.returncode, first.stderr.strip())
        support.require_precondition(first.returncode == 1 and not first.stdout, "the first rotation prints no secret")
    second = deployment.run_command(*ROTATION)
    print("second rotation:", second.returncode, second.stderr.strip())
    time.sleep(1)
    status, _ = access_support.send_request("POST", "/v1/streams/project-1/events", token, {"id": "1", "type": "t"})
access_support.finish_check(status == 200, "the producer's append gets 200", f"status {status}")
