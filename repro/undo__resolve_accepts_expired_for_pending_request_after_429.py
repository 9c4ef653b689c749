#!/usr/bin/env python3
"""One throttled poll lets an operator resolve a pending request as expired.

Steps, on one node, with a provider that has keys and lookups:
1. The provider accepts a charge as `pending`. It answers the next poll with 429 and `Retry-After: 60`.
2. The obligation shows `accepted` and is not in doubt. `surety obligations resolve ID --expired`.

Expected: 409, "The provider reports the request as pending", because a 429 is no evidence about the request.
Without the trigger, the poll is answered with `pending`.
"""
import threading
import time

import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 500)));'
PENDING = b'{"state":"pending"}'
poll_received = threading.Event()


class PollingHandler(support.ScriptedHandler):
    def do_GET(self) -> None:
        poll_received.set()
        self.wfile.write(
            support.encode_response(429, b"{}", b"Retry-After: 60\r\n")
            if undo_support.HAS_TRIGGER
            else support.encode_response(200, PENDING)
        )


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.RequestHandlerClass = PollingHandler
    provider.create_response = lambda request: support.encode_response(202, PENDING)
    deployment.start_nodes(
        {"payments": provider.get_configuration(contract={"key_retention": "24h", "lookup_lag": "0s"})}
    )
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    support.require_precondition(poll_received.wait(60), "the charge is polled")
    time.sleep(2)
    (obligation,) = deployment.request_json(f"/v1/streams/{STREAM}/obligations")["obligations"]
    support.require_precondition(obligation.get("accepted") and not obligation["in_doubt"], "the charge is accepted")
    print("evidence:", [item["kind"] for item in obligation["evidence"]])
    result = deployment.run_command("obligations", "resolve", obligation["obligation_id"], "--expired")
    print(result.stderr.strip())
    actual = (result.returncode, deployment.request_json(f"/v1/obligations/{obligation['obligation_id']}")["outcome"])

support.blackbox.finish(actual == (1, None), f"(exit code, outcome): expected (1, None), actual {actual}")
