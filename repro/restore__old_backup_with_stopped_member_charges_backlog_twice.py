#!/usr/bin/env python3
"""A backup of 0.2.0 that lists a member without replicas is restored without the rule for processor versions.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. On 0.2.0, node-4 is drained and stopped for good. The backup has five unprocessed invoices.
2. The nodes are upgraded, node-4 is removed, and version 1 charges each invoice.
3. The backup is restored. The operator removes node-4 again, and waits for feature_version 2.
4. Version 2, which records a chat message before the same charge, runs the backlog. The providers are resumed.

Expected: each invoice is charged once. With --without-trigger, node-4 is removed before the backup.
"""
import os
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until
from undo_support import compile_processor, deploy_version

OLD_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
NODES, ALL_NODES = [1, 2, 3], [1, 2, 3, 4]
STREAMS = [f"project-{index}" for index in range(5)]
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));'
MESSAGE = 'context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", "message")));'


def remove_member() -> None:
    require_precondition(
        wait_until(lambda: cluster.run_command("cluster", "remove", "node-4").returncode == 0, 40), "node-4 is removed"
    )


def start_upgraded_nodes() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    if scenario.HAS_TRIGGER:
        remove_member()
    require_precondition(
        wait_until(lambda: cluster.request_json("/v1/cluster")["feature_version"] >= 2, 30), "feature_version is 2"
    )


def wait_for_outcomes(outcome_count: int) -> bool:
    return wait_until(
        lambda: all(len(cluster.read_data(stream, support.SETTLED)) >= outcome_count for stream in STREAMS), 30
    )


with create_cluster() as cluster:
    cluster.write_providers(
        {**cluster.provider.get_configuration("payments"), **cluster.provider.get_configuration("chat")}
    )
    cluster.launch_nodes(ALL_NODES, ALL_NODES, "--partitions", "2", previous_launcher=OLD_LAUNCHER)
    cluster.require_ready(ALL_NODES)
    cluster.select_nodes(NODES)
    cluster.request_json("/v1/cluster/members/node-4/drain", {})
    first_version = compile_processor(cluster, 1, ["invoice"], CHARGE)
    second_version = compile_processor(cluster, 2, ["invoice"], MESSAGE + CHARGE)
    support.stop_process(deploy_version(cluster, first_version, 1))
    require_precondition(cluster.wait_for_placement(lambda counts: counts["node-4"] == 0), "the drain finishes")
    cluster.terminate_nodes([4])
    if not scenario.HAS_TRIGGER:
        remove_member()
    for stream in STREAMS:
        cluster.append_event(stream, "invoice-1", "invoice")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)

    start_upgraded_nodes()
    worker = deploy_version(cluster, first_version, 1)
    require_precondition(wait_for_outcomes(1), "version 1 charges each invoice")
    support.stop_process(worker)
    cluster.terminate_nodes(NODES)

    cluster.restore_nodes(NODES)
    start_upgraded_nodes()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    deploy_version(cluster, second_version, 2)
    for name in ("payments", "chat"):
        cluster.resume_provider(name)
    wait_for_outcomes(2)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAMS[0], support.SETTLED)]
    charge_count = sum(call.provider == "payments" for call in cluster.provider.effects)
scenario.finish_check(
    charge_count == len(STREAMS), f"expected {len(STREAMS)} charges; actual {charge_count}, outcomes {outcomes}", {}
)
