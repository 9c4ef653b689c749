#!/usr/bin/env python3
"""One provider reply makes a leader's state differ from its followers', so that the scrub discards a healthy replica.

Steps, on three nodes:
1. A processor records one obligation with a payload of 200 kB. Followers apply such entries themselves.
2. The provider declines it. It has cut its message after 256 UTF-16 units, in the middle of an emoji, and added "...",
   as `message.slice(0, 256) + "..."` does in JavaScript.
3. Every node completes two more passes of the scrub.

Expected: the obligation fails as declined, and no replica is damaged or rebuilt.
Without the trigger, the message has a letter instead of the unpaired surrogate.
"""
import json

import crashes_support
from crashes_support import support

MESSAGE = "a" * 255 + ("\ud83d" if crashes_support.HAS_TRIGGER else "a") + "..."

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = lambda request: support.encode_response(
        422, json.dumps({"state": "declined", "message": MESSAGE}).encode()
    )
    deployment.start_nodes({"mail": provider.get_configuration()}, 3)
    crashes_support.start_processor(
        deployment, 'context.recordObligation(Obligation.of("mail", "outbox", "x".repeat(200_000)));'
    )
    deployment.append_event("project-1", "mail-1", "work.requested", {})
    support.require_precondition(
        support.wait_until(lambda: deployment.read_data("project-1", support.SETTLED), 30), "the obligation is settled"
    )
    scrub_times: dict[int, set] = {index: set() for index in range(3)}

    def count_rebuilds() -> int:
        nodes = deployment.request_json("/v1/cluster")["nodes"]
        for index, node in enumerate(nodes):
            scrub_times[index].add(node.get("scrubbed_at"))
        return sum(node.get("rebuild_count") or 0 for node in nodes)

    support.require_precondition(
        support.wait_until(lambda: count_rebuilds() or min(map(len, scrub_times.values())) > 3, 120),
        "the scrub completes its passes within 120 s",
    )
    rebuild_count = count_rebuilds()
    for node in deployment.nodes:
        for line in node["child"].log_file.read_text().splitlines():
            if "differs from" in line:
                print(node["name"], line[:300])

support.blackbox.finish(rebuild_count == 0, f"rebuilt replicas: expected 0, actual {rebuild_count}")
