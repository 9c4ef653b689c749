#!/usr/bin/env python3
"""A partition that has no quorum during a deploy and its rollback later passes over the rolled-back version's events.

1. Two of five nodes are killed. Version 2, which adds the type "refund", is deployed.
2. Its worker crashes, and version 1 is registered again. The two nodes return.
3. Each stream gets a refund. Version 2 returns.

Expected: each stream waits for version 2, which records its refund. With --without-trigger, no node is killed.
"""
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, support
from support import require_precondition, wait_until

STREAMS = [f"project-{index}" for index in range(32)]
RECORD_EFFECT = 'context.recordObligation(Obligation.of("payments", "customer", Map.of()));'


def wait_for_version(version: int, timeout_s: float) -> bool:
    return wait_until(lambda: find_processor(deployment)["version"] == version, timeout_s)


def list_streams_without_refund() -> list[str]:
    return [stream for stream in STREAMS if not deployment.read_data(stream, support.RECORDED)]


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()}, 5)
    older = compile_processor(deployment, 1, ["invoice"], RECORD_EFFECT)
    newer = compile_processor(deployment, 2, ["invoice", "refund"], RECORD_EFFECT)
    deploy_version(deployment, older, 1)
    require_precondition(
        any(
            {"node-4", "node-5"} <= {replica["node"] for replica in partition["replicas"]}
            for partition in deployment.request_json("/v1/cluster")["partitions"]
        ),
        "a partition has replicas on both nodes",
    )
    killed_nodes = deployment.nodes[3:] if HAS_TRIGGER else []
    for node in killed_nodes:
        node["child"].kill()
        deployment.nodes.remove(node)
    worker = deployment.start_worker(newer)
    require_precondition(wait_for_version(2, 60), "version 2 is registered")
    worker.kill()
    wait_for_version(1, 25)  # A release can also delay the rollback until the nodes return.
    for node in killed_nodes:
        node["child"] = deployment.start_command(node["arguments"])
    deployment.nodes += killed_nodes
    require_precondition(deployment.wait_until_ready(60) and wait_for_version(1, 60), "version 1 runs on five nodes")
    for stream in STREAMS:
        deployment.append_event(stream, "refund-1", "refund")
    time.sleep(3)
    deploy_version(deployment, newer, 2)
    wait_until(lambda: not list_streams_without_refund(), 15)
    lost = list_streams_without_refund()
    for stream in lost[:1]:
        print(stream, [record["event"]["type"] for record in deployment.read_stream(stream)])
        print(deployment.request_json(f"/v1/streams/{stream}")["processors"])
blackbox.finish(not lost, f"expected a refund in each of {len(STREAMS)} streams; actual: none in {len(lost)}")
