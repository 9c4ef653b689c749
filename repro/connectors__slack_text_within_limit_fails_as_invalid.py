#!/usr/bin/env python3
"""A Slack text has 3,990 characters, of which 20 are emoji outside the Basic Multilingual Plane. The limit is 4,000.

Expected: fulfilled. Without the trigger, the 20 characters are U+2705, which takes one UTF-16 unit.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

server = mocks.MockServer(mocks.SlackMock().create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "chat": mocks.create_vendor_provider(
                deployment,
                "slack",
                server.url + "/api",
                call_timeout="2s",
                contract={"request_lifetime": "3s", "lookup_lag": "1s"},
            )
        },
    )
    mocks.request_effect(
        deployment,
        "project",
        "chat",
        "C0123",
        {"text": "x" * 3970 + ("\U0001F680" if mocks.HAS_TRIGGER else "\u2705") * 20},
    )
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 20)
mocks.finish_check(
    ["fulfilled"], mocks.describe_outcomes(outcomes), "; ".join(item.get("message") or "" for item in outcomes)
)
