#!/usr/bin/env python3
"""In a cluster of five, three nodes that missed an acknowledged revocation serve the revoked token without a time limit.

Steps:
1. node-3, node-4 and node-5 are killed. node-1 and node-2 are a majority of the metadata group's three voters.
2. A token is revoked, and both running nodes refuse it.
3. node-1 and node-2 are killed, and the other three are started. A network partition between the two sets is the same.
4. From 5 to 10 s after a partition has its quorum again, the revoked token reads and appends.

Expected: it never gets 200. Without the trigger, the token is revoked before step 1.
"""
import time

import access_support
from access_support import send_request, support

STREAMS = [f"project-{index}" for index in range(24)]


def revoke_token(node_count: int) -> None:
    support.require_precondition(
        support.wait_until(lambda: send_request("DELETE", "/v1/tokens/billing", deployment.token)[0] in (200, 404), 40),
        "the revocation succeeds",
    )
    support.require_precondition(
        support.wait_until(
            lambda: all(
                send_request("GET", "/v1/cluster/leaders", token, node_index=index)[0] in (401, 503)
                for index in range(node_count)
            ),
            20,
        ),
        "the running nodes refuse the token",
    )


def kill_nodes(nodes: list[dict]) -> None:
    for node in nodes:
        node["child"].kill()
        node["child"].wait()


def find_readable_stream() -> str:
    for stream in STREAMS:
        if send_request("GET", f"/v1/streams/{stream}/events", deployment.token, node_index=3, timeout_s=0.3)[0] == 200:
            return stream
    return ""


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, 5)
    token = access_support.create_token(deployment, "billing", ["read", "append"])
    for stream in STREAMS:
        deployment.append_event(stream, "1", "t")
    if not access_support.HAS_TRIGGER:
        revoke_token(5)
    kill_nodes(deployment.nodes[2:])
    if access_support.HAS_TRIGGER:
        revoke_token(2)
    kill_nodes(deployment.nodes[:2])
    for node in deployment.nodes[2:]:
        access_support.restart_node(deployment, node)
    stream = support.wait_until(find_readable_stream, 70)
    support.require_precondition(stream, "a partition has its quorum on the three nodes")
    time.sleep(5)
    statuses = []
    for index in range(5):
        path = f"/v1/streams/{stream}/events"
        statuses.append(send_request("GET", path, token, node_index=3)[0])
        statuses.append(send_request("POST", path, token, {"id": f"late-{index}", "type": "t"}, node_index=3)[0])
        time.sleep(1)
access_support.finish_check(
    200 not in statuses, "the revoked token reads and appends nothing", f"statuses of reads and appends: {statuses}"
)
