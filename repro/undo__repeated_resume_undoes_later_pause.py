#!/usr/bin/env python3
"""The CLI repeats `processors resume` on another node after a timeout, and the first copy later undoes a pause.

Steps, on three nodes:
1. "billing" is paused. `surety processors resume billing` is sent to node-1, which gets SIGSTOP as the request arrives.
   A forwarding proxy sends that signal, and changes and delays nothing.
2. The command repeats the request on another node after its timeout, and exits with 0.
3. `surety processors pause billing` exits with 0. An event is appended.
4. node-1 gets SIGCONT.

Expected: if both commands have succeeded, the processor stays paused and records no obligation.
Without the trigger, node-1 gets SIGSTOP after the resume has returned.
"""
import signal
import socket
import subprocess
import threading
import time

import undo_support
from undo_support import support

PROXY_PORT = support.API_PORT + 10
STREAM = "project-1"
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'
resume_seen = threading.Event()


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            if data.startswith(b"POST /v1/processors/billing/resume") and not resume_seen.is_set():
                resume_seen.set()
                if undo_support.HAS_TRIGGER:
                    stopped_node.send_signal(signal.SIGSTOP)
                    time.sleep(0.2)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client, _ = listener.accept()
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for pair in ((client, node), (node, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()}, 3)
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    stopped_node = deployment.nodes.pop(0)["child"]
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    urls = ",".join([f"http://127.0.0.1:{PROXY_PORT}", *(node["url"] for node in deployment.nodes)])
    for _ in range(5):  # A slow answer to the CLI's probe makes it choose another node.
        deployment.request_json("/v1/processors/billing/pause", {})
        resume = subprocess.run(
            [
                support.blackbox.LAUNCHER,
                "processors",
                "resume",
                "billing",
                "--nodes",
                urls,
                "--token-file",
                str(deployment.token_file),
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        if resume_seen.is_set():
            break
    support.require_precondition(resume_seen.is_set(), "the resume is sent to node-1")
    print(f"resume exited with {resume.returncode}:", *(resume.stdout + resume.stderr).split())
    if resume.returncode:
        support.blackbox.finish(True, "the resume reports that its result is unknown")
    stopped_node.send_signal(signal.SIGSTOP)
    print("pause:", undo_support.run_cli(deployment, "processors", "pause", "billing"))
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    stopped_node.send_signal(signal.SIGCONT)
    support.wait_until(lambda: provider.effects, 15)
    actual = (
        undo_support.find_processor(deployment)["state"],
        len(deployment.read_data(STREAM, support.RECORDED)),
        len(provider.effects),
    )

support.blackbox.finish(
    actual == ("paused", 0, 0), f"(state, obligations, effects): expected ('paused', 0, 0), actual {actual}"
)
