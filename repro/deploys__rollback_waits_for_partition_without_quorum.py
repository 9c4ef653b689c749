#!/usr/bin/env python3
"""While one partition has no quorum, a rollback to other event types stalls the streams of all other partitions.

Two of five nodes are killed. Version 2 is then deployed, and replaced by version 1 again.
Expected: version 1 charges an invoice of a healthy partition. With --without-trigger, no node is killed.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, send_request, support
from support import require_precondition, wait_until

CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of()));'


def accepts_event(stream: str) -> bool:
    event = {"id": "probe", "type": "probe"}
    return send_request(deployment, "POST", blackbox.get_events_path(stream), event, timeout_s=3)[0] == 200


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()}, 5)
    older = compile_processor(deployment, 1, ["invoice"], CHARGE)
    newer = compile_processor(deployment, 2, ["invoice", "refund"], CHARGE)
    worker = deploy_version(deployment, older, 1)
    require_precondition(
        any(
            {"node-4", "node-5"} <= {replica["node"] for replica in partition["replicas"]}
            for partition in deployment.request_json("/v1/cluster")["partitions"]
        ),
        "a partition has replicas on both nodes",
    )
    if HAS_TRIGGER:
        for node in deployment.nodes[3:]:
            node["child"].kill()
        del deployment.nodes[3:]
    stream = next(filter(accepts_event, (f"project-{index}" for index in range(100))))
    support.stop_process(worker)
    worker = deployment.start_worker(newer)
    require_precondition(wait_until(lambda: find_processor(deployment)["version"] == 2, 60), "version 2 is registered")
    worker.kill()
    deployment.start_worker(older)
    deployment.append_event(stream, "invoice-1", "invoice")
    wait_until(lambda: deployment.read_data(stream, support.RECORDED), 45)
    charge_count = len(deployment.read_data(stream, support.RECORDED))
blackbox.finish(charge_count == 1, f"expected 1 charge; actual {charge_count}")
