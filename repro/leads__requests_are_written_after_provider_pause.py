#!/usr/bin/env python3
"""Calls that were still connecting when `providers pause` was acknowledged write their requests seconds later.

Steps, on one node, with a provider that has no limits:
1. The provider is overloaded: its accept queue is full, so new connections are not established.
2. One event records 20 charges, for 20 targets. Each has an open attempt, and no byte of a request has been written.
3. POST /v1/providers/payments/pause answers 200, and the provider is listed as paused.
4. 1.5 s later the provider accepts connections again.

Expected: no request arrives (docs/reference/scheduling.md: "Changes and pauses apply at once"; docs/guides/bad-deploys.md: "no more calls").
Without the trigger, the pause precedes step 2.
"""
import http.server
import socket
import threading
import time

import undo_support
from undo_support import support

STREAM = "project-1"
CHARGE_COUNT = 20
PROCESS = f"""for (int index = 0; index < {CHARGE_COUNT}; index++)
  context.recordObligation(Obligation.of("payments", "customer-" + index, Map.of("index", index)));"""
arrival_times: list[float] = []


class RecordingHandler(support.blackbox.ProviderHandler):
    def do_POST(self) -> None:
        self.read_body()
        arrival_times.append(time.monotonic())
        self.wfile.write(support.encode_response(200, b"{}"))


def count_attempts() -> int:
    return sum(
        bool(item["attempts"]) for item in deployment.request_json(f"/v1/streams/{STREAM}/obligations")["obligations"]
    )


with support.create_deployment() as deployment:
    provider = http.server.ThreadingHTTPServer(("127.0.0.1", support.PROVIDER_PORT), RecordingHandler)
    provider.socket.listen(0)
    queued_connection = socket.create_connection(provider.server_address)  # fills the accept queue
    deployment.start_nodes(
        {
            "payments": {
                "connector": "http",
                "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects",
                "contract": {"key_retention": "24h"},
            }
        }
    )
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    if not undo_support.HAS_TRIGGER:
        deployment.request_json("/v1/providers/payments/pause", {})
        time.sleep(1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    deployment.wait_until_processed(STREAM)
    if undo_support.HAS_TRIGGER:
        support.require_precondition(support.wait_until(count_attempts, 10), "a charge has an attempt")
        deployment.request_json("/v1/providers/payments/pause", {})
    pause_time = time.monotonic()
    support.require_precondition(
        deployment.request_json("/v1/providers")["providers"][0]["paused"], "the provider is paused"
    )
    time.sleep(1.5)
    provider.socket.listen(1024)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    time.sleep(8)

delays = (
    f", {min(arrival_times) - pause_time:.1f} to {max(arrival_times) - pause_time:.1f} s after it"
    if arrival_times
    else ""
)
support.blackbox.finish(not arrival_times, f"requests after the pause: expected 0, actual {len(arrival_times)}{delays}")
