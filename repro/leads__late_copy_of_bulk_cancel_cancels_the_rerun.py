#!/usr/bin/env python3
"""The CLI repeats a page of `cancel-obligations` on another node, and the first copy later cancels the rerun's obligations.

Steps, on three nodes, with the procedure of docs/guides/bad-deploys.md:
1. The provider is paused. Version 1 records 5 wrong charges, and is paused.
2. `surety processors cancel-obligations billing --since T` is sent to node-1, which gets SIGSTOP as the request arrives.
   A forwarding proxy sends that signal, and changes nothing. The command repeats the request on another node, and exits with 0.
3. Version 2 is deployed, the events are rerun, and the processor is resumed. It records 5 right charges.
4. node-1 gets SIGCONT, and the provider is resumed.

Expected: the provider observes the 5 right charges.
Without the trigger, node-1 gets SIGSTOP after the command has returned.
"""
import collections
import signal
import socket
import subprocess
import threading
import time

import undo_support
from undo_support import support

PROXY_PORT = support.API_PORT + 10
STREAM = "project-1"
SINCE = ["--since", "2020-01-01T00:00:00Z"]
PROCESS = (
    'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id(), "version", %d)));'
)
cancel_seen = threading.Event()


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            if data.startswith(b"POST /v1/processors/billing/cancel") and not cancel_seen.is_set():
                cancel_seen.set()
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


def wait_for_records(event_type: str, count: int, timeout_s: float = 30) -> bool:
    return support.wait_until(lambda: len(deployment.read_data(STREAM, event_type)) == count, timeout_s)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()}, 3)
    new_classes = undo_support.compile_processor(deployment, 2, ["invoice"], PROCESS % 2)
    worker = undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS % 1), 1
    )
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    for index in range(5):
        deployment.append_event(STREAM, f"invoice-{index}", "invoice", {})
    support.require_precondition(wait_for_records(support.RECORDED, 5), "version 1 records 5 charges")
    undo_support.run_cli(deployment, "processors", "pause", "billing")
    stopped_node = deployment.nodes.pop(0)["child"]
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    urls = ",".join([f"http://127.0.0.1:{PROXY_PORT}", *(node["url"] for node in deployment.nodes)])
    for _ in range(5):  # A slow answer to the CLI's probe makes it choose another node.
        cancel = subprocess.run(
            [
                support.blackbox.LAUNCHER,
                "processors",
                "cancel-obligations",
                "billing",
                *SINCE,
                "--nodes",
                urls,
                "--token-file",
                str(deployment.token_file),
            ],
            capture_output=True,
            text=True,
            timeout=90,
        )
        if cancel_seen.is_set():
            break
    support.require_precondition(cancel_seen.is_set(), "the request is sent to node-1")
    print(f"cancel-obligations exited with {cancel.returncode}:", *(cancel.stdout + cancel.stderr).split())
    stopped_node.send_signal(signal.SIGSTOP)
    if cancel.returncode:
        undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing", *SINCE)
    undo_support.deploy_version(deployment, new_classes, 2, worker)
    print("rerun:", undo_support.run_cli(deployment, "processors", "rerun", "billing", *SINCE))
    undo_support.run_cli(deployment, "processors", "resume", "billing")
    support.require_precondition(wait_for_records(support.RECORDED, 10), "the rerun records 5 charges")
    stopped_node.send_signal(signal.SIGCONT)
    wait_for_records(support.SETTLED, 10, 10)
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    support.require_precondition(wait_for_records(support.SETTLED, 10), "every obligation settles")
    outcomes = collections.Counter(
        data.get("cause") or data["outcome"] for data in deployment.read_data(STREAM, support.SETTLED)
    )
    lines = undo_support.run_cli(deployment, "processors", "rerun", "billing", *SINCE, "--dry-run")
    print("refusals of another rerun:", [line["refusal"] for line in lines if "refusal" in line])
    versions = [payload["version"] for payload in provider.get_payloads(STREAM)]

support.blackbox.finish(
    versions == [2] * 5, f"charges by version 2: expected 5, actual {versions.count(2)} (outcomes: {dict(outcomes)})"
)
