#!/usr/bin/env python3
"""In a rolling restart, a node gets the HTTP address that another node had before, as when an address pool is reused.

Three nodes and one worker run, and the worker's --nodes lists all three addresses A, B and C. One at a time, node-1
moves from A to a new address D, node-2 from B to A, and node-3 from C to B. The peer addresses do not change.
Every node advertises its new URL, and the worker can reach each. Then 96 streams get one event each.

Expected: the worker connects to all three nodes, and all 96 events have their effect.
Without the trigger, each node moves to an address that no node had before.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

STREAM_COUNT = 96
NEW_PORT_OFFSETS = (10, 0, 1) if scenario.HAS_TRIGGER else (10, 11, 12)


def move_node(deployment: scenario.Deployment, node: scenario.Document, port: int) -> None:
    deployment.stop_nodes([node])
    node["arguments"][node["arguments"].index("--listen") + 1] = f"127.0.0.1:{port}"
    node["url"] = f"http://127.0.0.1:{port}"
    deployment.restart_node(node)
    support.require_precondition(deployment.wait_until_ready(40), f"{node['name']} is ready within 40 s")
    time.sleep(2)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 3)
    (worker,) = deployment.start_workers(1)
    support.require_precondition(
        support.wait_until(lambda: worker.log_file.read_text().count("Connected to") >= 3, 30),
        "the worker connects to three nodes",
    )
    for node, offset in zip(deployment.nodes, NEW_PORT_OFFSETS):
        move_node(deployment, node, support.API_PORT + offset)
    deployment.wait_until_leader("node-3")
    time.sleep(5)
    for index in range(STREAM_COUNT):
        deployment.submit_event(f"project-{index}", scenario.create_request("event-0", "keyed", "customer"))
    outcomes = deployment.verify_history(60).count_outcomes()
    print("".join(line for line in worker.log_file.read_text().splitlines(True) if "Connected to" in line), end="")
    print("advertised:", {node["id"]: node["url"] for node in deployment.request_json("/v1/cluster")["nodes"]})
expected = {"fulfilled": STREAM_COUNT}
support.blackbox.finish(outcomes == expected, f"outcomes after 60 s: expected {expected}, actual {dict(outcomes)}")
