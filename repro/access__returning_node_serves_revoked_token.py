#!/usr/bin/env python3
"""A node that was paused or down during a revocation accepts the revoked token when it returns, and the cluster carries out its requests.

Steps, on three nodes:
1. node-3 is paused with SIGSTOP (or, with --restart, stopped with SIGTERM).
2. An admin token is revoked. The other nodes answer it with 401.
3. 10 s later node-3 is continued (or started). Meanwhile the token's holder keeps sending requests to node-3: to read
   a stream, to append to it, and to create an admin token.

Expected: none of them gets 200. docs/guides/security.md: a node that "keeps its last list ... cannot serve any stream either".
Without the trigger, the token is revoked before node-3 stops.
"""
import collections
import concurrent.futures
import itertools
import signal
import sys
import time

import access_support
from access_support import support

IS_PAUSE = "--restart" not in sys.argv


def revoke_token() -> None:
    support.require_precondition(
        support.wait_until(
            lambda: access_support.send_request("DELETE", "/v1/tokens/operator", deployment.token)[0] in (200, 404), 30
        ),
        "the revocation succeeds",
    )
    support.require_precondition(
        support.wait_until(
            lambda: all(
                access_support.send_request("GET", "/v1/cluster/leaders", token, node_index=index)[0] == 401
                for index in range(2 if access_support.HAS_TRIGGER else 3)
            ),
            20,
        ),
        "the running nodes answer 401",
    )


def send_requests(kind: str) -> list[tuple[str, int]]:
    results = []
    for index in itertools.count():
        arguments = {
            "read": ("GET", "/v1/streams/project-1/events", token, None),
            "append": ("POST", "/v1/streams/project-1/events", token, {"id": f"late-{index}", "type": "t"}),
            "create_token": ("POST", "/v1/tokens", token, {"name": f"successor-{index}", "scopes": ["admin"]}),
        }[kind]
        status, _ = access_support.send_request(*arguments, node_index=2)
        results.append((kind, status))
        if status == 401 or time.monotonic() > deadline:
            return results
        time.sleep(0.02)


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment, 3)
    node = deployment.nodes[2]
    token = access_support.create_token(deployment, "operator", ["admin"])
    deployment.append_event("project-1", "1", "t")
    if not access_support.HAS_TRIGGER:
        revoke_token()
    if IS_PAUSE:
        node["child"].send_signal(signal.SIGSTOP)
    else:
        support.stop_process(node["child"])
    if access_support.HAS_TRIGGER:
        revoke_token()
    time.sleep(10)
    deadline = time.monotonic() + 60
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(send_requests, kind) for kind in ("read", "append", "create_token")]
        time.sleep(1)
        if IS_PAUSE:
            node["child"].send_signal(signal.SIGCONT)
        else:
            access_support.restart_node(deployment, node)
    counts = collections.Counter(result for future in futures for result in future.result())
    support.require_precondition(deployment.wait_until_ready(60), "node-3 is ready again")
    late_count = len(deployment.read_stream("project-1")) - 1
read_count, token_count = counts["read", 200], counts["create_token", 200]
access_support.finish_check(
    not (token_count or late_count or read_count),
    "the revoked token reads, appends and creates nothing",
    f"{read_count} reads answered, {late_count} events stored, {token_count} admin tokens created",
)
