#!/usr/bin/env python3
"""Each partition keeps its own parsed copy of the provider configuration, so a valid one exhausts the heap at every start.

1. A node runs with a heap of 256 MiB and the default partition count.
2. `PUT /v1/providers` adds 60,000 accounts, one for each project. The body is below the limit of that heap.
3. The node is restarted with SIGTERM.

Expected: the node starts, and an append succeeds. The change may be refused with a 4xx.
Without the trigger, there are 600 accounts.
Options: --heap-mib N (0 for the default), --accounts N, --partitions N, --nodes N.
"""
import http.client
import json
import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support


def get_option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def send_change(path: str, document: dict) -> int:
    body = json.dumps(document, separators=(",", ":"))
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=60)
    try:
        connection.request("PUT", path, body, {"Authorization": f"Bearer {deployment.token}"})
        response = connection.getresponse()
        status, detail = response.status, response.read()[:160]
    except (OSError, http.client.HTTPException) as error:
        status, detail = 0, error
    print(f"PUT {path} with {len(body)} bytes: status {status} {'' if status == 200 else detail}")
    return status


def wait_until_appended(event_id: str) -> bool:
    """Returns false as soon as a node has exited."""
    body = json.dumps({"id": event_id, "type": "probe"}).encode()
    pending_streams = [f"project-{index}" for index in range(48)]

    def is_finished() -> bool:
        while pending_streams and deployment.send_request(f"/v1/streams/{pending_streams[-1]}/events", body)[0] == 200:
            pending_streams.pop()
        return not pending_streams or bool(deployment.list_exited_nodes())

    support.wait_until(is_finished, 60)
    return not pending_streams and not support.wait_until(deployment.list_exited_nodes, 5)


ACCOUNT_COUNT = get_option("--accounts", 60_000) if scenario.HAS_TRIGGER else 600
HEAP_MIB = get_option("--heap-mib", 256)
NODE_COUNT = get_option("--nodes", 1)
os.environ["SURETY_JAVA_OPTS"] = os.environ.get("SURETY_JAVA_OPTS", "") + (f" -Xmx{HEAP_MIB}m" if HEAP_MIB else "")
scenario.prepare_check(400)
with scenario.create_deployment() as deployment:
    providers = deployment.provider.get_configuration("chat")
    deployment.write_providers(providers)
    options = ["--partitions", str(get_option("--partitions", 0))] if "--partitions" in sys.argv else []
    deployment.nodes = [
        deployment.start_node(f"node-{index + 1}", support.API_PORT + index, support.format_peers(NODE_COUNT), *options)
        for index in range(NODE_COUNT)
    ]
    support.require_precondition(deployment.wait_until_ready(90), "the nodes are ready within 90 s")
    providers["chat"]["accounts"] = {
        f"project-{index}": {"token": f"file:/run/secrets/chat-{index}"} for index in range(ACCOUNT_COUNT)
    }
    # A 503 says that the change is stored, but that some partition does not have it yet.
    support.wait_until(
        lambda: send_change("/v1/providers", support.blackbox.create_configuration(providers)) != 503, 120
    )
    is_available = wait_until_appended("after-apply")
    if is_available:
        deployment.stop_nodes(deployment.nodes[:1])
        deployment.restart_node(deployment.nodes[0])
        is_available = wait_until_appended("after-sigterm")
    exit_count = len(deployment.list_exited_nodes())
    is_available_after_restart = is_available
    if exit_count:
        for node in deployment.list_exited_nodes():
            print(f"{node['name']}: {node['child'].log_file.read_text().strip().splitlines()[-1][-160:]}")
            deployment.restart_node(node)
        is_available_after_restart = wait_until_appended("after-restart")
        print(f"after a restart: {len(deployment.list_exited_nodes())} nodes have exited again")
scenario.finish_check(
    is_available,
    f"expected no exit; actual {exit_count} exits, appends succeed: {is_available}, after a restart: {is_available_after_restart}",
    {},
)
