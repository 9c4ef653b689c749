#!/usr/bin/env python3
"""An http provider with a token answers one call for each of 200 targets with 500 and a page with an inline image.

The page has 120 KB. Expected: appends to the stream stay under 4 s meanwhile.
Without the trigger, the provider has no token to redact.
"""
import base64
import random
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

TARGET_COUNT = 200
IMAGE = b'<img src="data:image/png;base64,%s">' % base64.b64encode(random.Random(1).randbytes(90_000))
PAGE = b"<html><h1>Server error</h1>%s</html>" % IMAGE
failed_keys = set()


def create_response(request):
    if request.key in failed_keys:
        return provider.apply_effect(request)
    failed_keys.add(request.key)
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
    deadline = time.monotonic() + 10
    while (start := time.monotonic()) < deadline:
        deployment.append_event("project", f"probe-{len(latencies)}", "probe", {})
        latencies.append(time.monotonic() - start)
        time.sleep(0.05)
mocks.finish_check(True, max(latencies) < 4, f"max_append_latency_s={max(latencies):.1f} append_count={len(latencies)}")
