#!/usr/bin/env python3
"""A backup of 0.2.0 with a dead member's replicas is restored at feature version 1, so a revoked admin token works again.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. On 0.2.0, node-4 dies and --replace-after passes. The other nodes are backed up while its replicas are being moved.
2. The nodes are upgraded, and the token is revoked.
3. The backup is restored on this release. Node-4 has no copy, and has not been started yet.

Expected: the revoked token gets 503 or 401. With --without-trigger, the backup precedes --replace-after.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import blackbox, create_cluster, require_precondition, scenario, wait_until

OLD_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
COPIED_NODES, ALL_NODES = [1, 2, 3], [1, 2, 3, 4]
OPTIONS = ["--replace-after", "5s" if scenario.HAS_TRIGGER else "5m"]


def send_with_token(path: str, body: bytes | None = None) -> int:
    client = blackbox.Cluster({"nodes": [cluster.describe_node(1)], "workers": [], "token": secret})
    return client.send_request(path, body)[0]


def is_dead(node_id: str) -> bool:
    nodes = cluster.request_json("/v1/cluster")["nodes"]
    return any(node["id"] == node_id and node["state"] == "dead" for node in nodes)


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments"))
    cluster.launch_nodes(ALL_NODES, ALL_NODES, *OPTIONS, previous_launcher=OLD_LAUNCHER)
    cluster.require_ready(ALL_NODES)
    secret = cluster.request_json("/v1/tokens", {"name": "leaked", "scopes": ["admin"]})["token"]
    cluster.kill_nodes([4])
    cluster.select_nodes(COPIED_NODES)
    while scenario.HAS_TRIGGER and not is_dead("node-4"):
        time.sleep(0.01)
    cluster.kill_nodes(COPIED_NODES)
    cluster.back_up_nodes(COPIED_NODES)

    cluster.launch_nodes(ALL_NODES, ALL_NODES, *OPTIONS)
    cluster.require_ready(ALL_NODES)
    require_precondition(cluster.run_command("tokens", "revoke", "leaked").returncode == 0, "the token is revoked")
    require_precondition(wait_until(lambda: send_with_token("/v1/tokens") == 401, 30), "the revoked token gets 401")
    cluster.terminate_nodes(ALL_NODES)

    cluster.restore_nodes(COPIED_NODES)
    cluster.launch_nodes(COPIED_NODES, ALL_NODES, *OPTIONS)
    cluster.select_nodes(COPIED_NODES)
    require_precondition(wait_until(lambda: send_with_token("/v1/tokens"), 60), "node-1 listens")
    wait_until(lambda: send_with_token("/v1/tokens") == 200, 30)
    statuses = {
        "list tokens": send_with_token("/v1/tokens"),
        "create admin token": send_with_token("/v1/tokens", b'{"name":"second","scopes":["admin"]}'),
    }
    status = cluster.request_json("/v1/cluster")
scenario.finish_check(
    set(statuses.values()) <= {401, 503},
    f"expected 401 or 503 for the revoked token; actual {statuses}, "
    f"recovery_count {status['recovery_count']}, feature_version {status['feature_version']}",
    {},
)
