#!/usr/bin/env python3
"""A node with -Xmx256m makes one call, whose reply has a result of 7 MB: a list of small objects.

If the node exits, it is started again, twice. The provider replays the reply for the repeated key.

Expected: the obligation is fulfilled without a result, and the node does not exit (docs/reference/connectors.md: "A result over
64 KiB is left out"; docs/guides/operations.md: a node "runs with as little as -Xmx256m").
Without the trigger, the result is one string of the same size.
"""
import json
import os
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

ROW_COUNT = 600_000
rows = json.dumps([{"id": index % 10_000} for index in range(ROW_COUNT)], separators=(",", ":"))
result = rows if mocks.HAS_TRIGGER else json.dumps("x" * len(rows))
reply = support.encode_response(200, b'{"state":"applied","result":%s}' % result.encode())
server = mocks.MockServer(lambda request: reply)
os.environ["SURETY_JAVA_OPTS"] = os.environ.get("SURETY_JAVA_OPTS", "") + " -Xmx256m"
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment, {"reports": {"connector": "http", "url": server.url, "contract": {"key_retention": "24h"}}}
    )
    mocks.request_effect(deployment, "project", "reports", "report", {})
    node, exit_codes = deployment.nodes[0], []
    while len(exit_codes) < 3:
        support.wait_until(lambda: node["child"].poll() is not None or mocks.has_outcome(deployment, "project"), 45)
        if node["child"].poll() is None:
            break
        exit_codes.append(node["child"].returncode)
        last_line = node["child"].log_file.read_text().splitlines()[-1]
        node["child"] = deployment.start_command(node["arguments"])
    is_settled = len(exit_codes) < 3 and mocks.has_outcome(deployment, "project")
mocks.finish_check(
    {"settled": True, "exit_codes": []},
    {"settled": is_settled, "exit_codes": exit_codes},
    f"{len(server.requests)} calls, reply of {len(reply)} bytes" + (f": {last_line}" if exit_codes else ""),
)
