#!/usr/bin/env python3
"""An http provider with a token applies 8 requests, and each result echoes a text of 30,000 backslashes.

Expected: appends to the stream stay under 4 s meanwhile. Without the trigger, the text has 30,000 quotation marks.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

TARGET_COUNT = 8
RESULT = json.dumps({"id": "comment-1", "text": ("\\" if mocks.HAS_TRIGGER else '"') * 30_000}).encode()

provider = support.ScriptedProvider()
provider.create_response = lambda request: support.encode_response(200, RESULT)
with support.create_deployment() as deployment:
    token_file = deployment.directory / "provider-token"
    token_file.write_text("sk_live_AbC+dE/fG12345678901234567890==")
    configuration = provider.get_configuration(call_timeout="60s", token=f"file:{token_file}")
    mocks.start_node_and_worker(deployment, {"hooks": configuration})
    effects = [{"provider": "hooks", "target": f"target-{index}", "payload": {}} for index in range(TARGET_COUNT)]
    deployment.append_event("project", "request", "effect.requested", {"effects": effects})
    latencies = []
    deadline = time.monotonic() + 10
    while (start := time.monotonic()) < deadline:
        deployment.append_event("project", f"probe-{len(latencies)}", "probe", {})
        latencies.append(time.monotonic() - start)
        time.sleep(0.05)
mocks.finish_check(True, max(latencies) < 4, f"max_append_latency_s={max(latencies):.1f} append_count={len(latencies)}")
