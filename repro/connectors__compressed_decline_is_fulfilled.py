#!/usr/bin/env python3
"""An http provider declines three obligations, in replies whose body the node does not read as JSON.

- gzip: 200 {"state":"declined"} with Content-Encoding: gzip. The provider compresses only if the request allows it.
  A request without Accept-Encoding allows every content coding (RFC 9110, section 12.5.3).
- truncated: a 200 application/json reply that is delimited by the end of the connection, which closes before "state".
  The provider replays the complete reply for a repeated key.
- pending: 200 {"state":"pending"} with gzip. The lookup then answers declined.

Expected: each obligation fails as declined, because the provider has no effect.
Without the trigger, the replies are complete and not compressed.
"""
import gzip
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

DECLINE = json.dumps({"message": "insufficient funds", "state": "declined"}).encode()
CASES = ["gzip", "truncated", "pending"]
answered_cases = set()


def create_response(request):
    if request.method == "GET":
        return support.encode_response(200, DECLINE)
    case = json.loads(request.body)["target"]
    is_repeat = case in answered_cases
    answered_cases.add(case)
    if case == "truncated":
        body = DECLINE[:20] if mocks.HAS_TRIGGER and not is_repeat else DECLINE
        return b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n" + body
    body = b'{"state":"pending"}' if case == "pending" else DECLINE
    if mocks.HAS_TRIGGER and "gzip" in request.headers.get("Accept-Encoding", "gzip"):
        return support.encode_response(200, gzip.compress(body), b"Content-Encoding: gzip\r\n")
    return support.encode_response(200, body)


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "payments": {
                "connector": "http",
                "url": f"{server.url}/effects",
                "contract": {"key_retention": "24h", "lookup_lag": "0s"},
            }
        },
    )
    for case in CASES:
        mocks.request_effect(deployment, case, "payments", case, {})
    actual = {case: mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, case, 1, 20)) for case in CASES}
mocks.finish_check({case: ["failed/declined"] for case in CASES}, actual, "the provider has no effect")
