#!/usr/bin/env python3
"""One `surety obligations list --state settled` ends a node that has the documented minimum heap.

Steps, on one node with -Xmx256m:
1. One stream gets 2,500 fulfilled obligations. The provider's result for each has 60,000 bytes (the limit is 64 KiB).
2. `surety obligations list --stream project-1 --state settled`.

Expected: the command lists 2,500 obligations, and the node keeps running.
Without the trigger, `surety outcomes` lists the same obligations.
"""
import json
import os

import undo_support
from undo_support import support

STREAM = "project-1"
EVENT_COUNT = 25
OBLIGATION_COUNT = 100 * EVENT_COUNT
PROCESS = 'for (int index = 0; index < 100; index++) context.recordObligation(Obligation.of("payments", "customer-" + index % 8, Map.of()));'
RESPONSE = support.encode_response(200, json.dumps({"state": "applied", "result": {"receipt": "x" * 60_000}}).encode())

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = lambda request: RESPONSE
    java_options = os.environ.get("SURETY_JAVA_OPTS", "")
    os.environ["SURETY_JAVA_OPTS"] = f"{java_options} -Xmx256m"
    deployment.start_nodes({"payments": provider.get_configuration()})
    os.environ["SURETY_JAVA_OPTS"] = java_options
    node = deployment.nodes[0]["child"]
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    deployment.request_json(
        f"/v1/streams/{STREAM}/events",
        [{"id": f"invoice-{index}", "type": "invoice", "data": {}} for index in range(EVENT_COUNT)],
    )
    support.require_precondition(
        support.wait_until(
            lambda: deployment.request_json(f"/v1/streams/{STREAM}")["next_offset"]
            == EVENT_COUNT + 2 * OBLIGATION_COUNT,
            110,
        ),
        "every obligation is fulfilled",
    )

    command = (
        ["obligations", "list", "--stream", STREAM, "--state", "settled"] if undo_support.HAS_TRIGGER else ["outcomes"]
    )
    result = deployment.run_command(*command)
    print("command:", result.returncode, result.stderr.strip()[:300])
    print("node:", *node.log_file.read_text().splitlines()[-2:], sep="\n  ")
    actual = (sum("fulfilled" in line for line in result.stdout.splitlines()), node.poll())

support.blackbox.finish(
    actual == (OBLIGATION_COUNT, None),
    f"(listed obligations, the node's exit code): expected ({OBLIGATION_COUNT}, None), actual {actual}",
)
