#!/usr/bin/env python3
"""An http provider with a token answers one call for each of 24 targets with 500 and an HTML debug page of 6 MB.

Expected: appends to the stream stay under 4 s meanwhile. Without the trigger, the provider has no token to redact.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

TARGET_COUNT = 24
PAGE = b'<div style="width:100%">    at handler (C:\\app\\index.js:10)</div>\n' * 90_000
failed_keys = set()
all_received = threading.Event()


def create_response(request):
    if request.key in failed_keys:
        return provider.apply_effect(request)
    failed_keys.add(request.key)
    if len(failed_keys) == TARGET_COUNT:
        all_received.set()
    all_received.wait(3)
    return support.encode_response(500, PAGE).replace(b"application/json", b"text/html", 1)


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    token_file = deployment.directory / "provider-token"
    token_file.write_text("sk_live_AbC+dE/fG12345678901234567890==")
    settings = {"token": f"file:{token_file}"} if mocks.HAS_TRIGGER else {}
    mocks.start_node_and_worker(deployment, {"hooks": provider.get_configuration(call_timeout="60s", **settings)})
    effects = [{"provider": "hooks", "target": f"target-{index}", "payload": {}} for index in range(TARGET_COUNT)]
    deployment.append_event("project", "request", "effect.requested", {"effects": effects})
    latencies = []
    deadline = time.monotonic() + 15
    while (start := time.monotonic()) < deadline:
        deployment.append_event("project", f"probe-{len(latencies)}", "probe", {})
        latencies.append(time.monotonic() - start)
        time.sleep(0.05)
mocks.finish_check(True, max(latencies) < 4, f"max_append_latency_s={max(latencies):.1f} append_count={len(latencies)}")
