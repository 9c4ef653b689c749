#!/usr/bin/env python3
"""Three nodes run with 1,024 descriptors, and so hold 150 tails each. Other readers have taken all tails of node-1.

`surety tail` gets the URLs of all three nodes.

Expected: it prints the stream's record from node-2 or node-3, which have no tail.
Without the trigger, node-1 has 100 other tails.
"""
import http.client
import resource
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
with support.create_deployment() as deployment:
    deployment.start_nodes({}, node_count=3)
    deployment.append_event("project", "event-1", "note")
    responses = []
    while len(responses) < (900 if HAS_TRIGGER else 100) and all(response.status == 200 for response in responses):
        connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=10)
        connection.request(
            "GET",
            f"/v1/streams/other-{len(responses)}/events",
            headers={"Authorization": f"Bearer {deployment.token}", "Accept": "text/event-stream"},
        )
        responses.append(connection.getresponse())
        responses[-1].connection = connection  # keeps the socket open
    support.require_precondition(
        responses[-1].status == (429 if HAS_TRIGGER else 200), "node-1 is at its limit only with the trigger"
    )
    result = deployment.run_command("tail", "project", "--limit", "1")
support.report_failures(
    [f"exit code {result.returncode}: {result.stderr.strip()}"] * ("event-1" not in result.stdout),
    "the tail printed the record",
)
