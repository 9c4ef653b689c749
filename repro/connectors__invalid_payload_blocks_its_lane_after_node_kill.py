#!/usr/bin/env python3
"""A lane has 1,500 Slack messages with an empty text, and then a valid one. The node is killed while it fails them as invalid.

The number only makes the kill hit between an attempt's commit and its outcome.

Expected within 40 s of the restart: the invalid ones have failed, and the valid one is posted.
Without the trigger, the node is killed while the provider is still paused.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

slack = mocks.SlackMock()
server = mocks.MockServer(slack.create_response)
with support.create_deployment() as deployment:

    def count_open() -> int:
        return deployment.request_json("/v1/streams/project")["open_obligation_count"]

    mocks.start_node_and_worker(
        deployment,
        {
            "chat": mocks.create_vendor_provider(
                deployment,
                "slack",
                server.url + "/api",
                call_timeout="2s",
                max_sender_pause="5s",
                contract={"request_lifetime": "3s", "lookup_lag": "1s"},
            )
        },
    )
    deployment.request_json("/v1/providers/chat/pause", {})
    deployment.append_event(
        "project",
        "event",
        "effect.requested",
        {
            "effects": [
                {"provider": "chat", "target": "C0123", "payload": {"text": text}} for text in [""] * 1500 + ["Hello"]
            ]
        },
    )
    support.require_precondition(support.wait_until(count_open, 30), "the obligations are recorded")
    if mocks.HAS_TRIGGER:
        deployment.request_json("/v1/providers/chat/resume", {})
        support.require_precondition(
            support.wait_until(lambda: 0 < count_open() < 1495, 30), "the lane is being worked off"
        )
    node = deployment.nodes[0]
    node["child"].kill()
    node["child"].wait()
    node["child"] = deployment.start_command(node["arguments"])
    deployment.request_json("/v1/providers/chat/resume", {})
    support.wait_until(lambda: not count_open(), 40)
    open_count = count_open()
    messages = [
        (item["waiting_reason"], deployment.request_json(f"/v1/obligations/{item['obligation_id']}")["evidence"][-1:])
        for item in mocks.list_open_obligations(deployment, "project")[:1]
    ]
mocks.finish_check(
    (0, 1), (open_count, len(slack.messages)), f"open obligations and posted messages; the head: {messages}"
)
