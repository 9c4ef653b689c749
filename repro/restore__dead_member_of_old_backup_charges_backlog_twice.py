#!/usr/bin/env python3
"""A backup of 0.2.0 with a dead member's replicas is restored at feature version 1, and its backlog is charged twice.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. On 0.2.0, node-4 dies and --replace-after passes. The backup, taken while its replicas move, has unprocessed invoices.
2. The nodes are upgraded, and version 1 charges each invoice.
3. The backup is restored while version 2 is deployed, which records a chat message before the same charge.
4. Node-4 has no copy, and starts later with an empty directory. Once all are ready, the providers are resumed.

Expected: no invoice is charged twice. With --without-trigger, the backup precedes --replace-after.
"""
import collections
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until
from undo_support import compile_processor, deploy_version

OLD_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
COPIED_NODES, ALL_NODES = [1, 2, 3], [1, 2, 3, 4]
OPTIONS = ["--replace-after", "5s" if scenario.HAS_TRIGGER else "5m"]
STREAMS = [f"project-{index}" for index in range(30)]
LATE_START_DELAY_S = 30
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));'
MESSAGE = 'context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", "message")));'


def is_dead(node_id: str) -> bool:
    nodes = cluster.request_json("/v1/cluster")["nodes"]
    return any(node["id"] == node_id and node["state"] == "dead" for node in nodes)


with create_cluster(300) as cluster:
    cluster.write_providers(
        {**cluster.provider.get_configuration("payments"), **cluster.provider.get_configuration("chat")}
    )
    cluster.launch_nodes(ALL_NODES, ALL_NODES, *OPTIONS, previous_launcher=OLD_LAUNCHER)
    first_version = compile_processor(cluster, 1, ["invoice"], CHARGE)
    second_version = compile_processor(cluster, 2, ["invoice"], MESSAGE + CHARGE)
    cluster.require_ready(ALL_NODES)
    support.stop_process(deploy_version(cluster, first_version, 1))
    for stream in STREAMS:
        cluster.append_event(stream, "invoice-1", "invoice")
    cluster.kill_nodes([4])
    cluster.select_nodes(COPIED_NODES)
    while scenario.HAS_TRIGGER and not is_dead("node-4"):
        time.sleep(0.01)
    cluster.kill_nodes(COPIED_NODES)
    cluster.back_up_nodes(COPIED_NODES)

    cluster.launch_nodes(ALL_NODES, ALL_NODES, *OPTIONS)
    cluster.require_ready(ALL_NODES)
    worker = deploy_version(cluster, first_version, 1)
    require_precondition(wait_until(lambda: len(cluster.provider.effects) == len(STREAMS), 60), "version 1 charges")
    support.stop_process(worker)
    cluster.terminate_nodes(ALL_NODES)

    cluster.restore_nodes(COPIED_NODES)
    shutil.rmtree(cluster.get_data_directory(4))
    cluster.launch_nodes(COPIED_NODES, ALL_NODES, *OPTIONS)
    cluster.start_worker(second_version)
    time.sleep(LATE_START_DELAY_S)
    cluster.launch_nodes([4], ALL_NODES, *OPTIONS)
    cluster.require_ready(ALL_NODES)
    for name in ("payments", "chat"):
        cluster.resume_provider(name)
    wait_until(lambda: all(len(cluster.read_data(stream, support.SETTLED)) >= 2 for stream in STREAMS), 40)
    charge_counts = collections.Counter(call.stream for call in cluster.provider.effects if call.provider == "payments")
    duplicate_count = sum(count > 1 for count in charge_counts.values())
scenario.finish_check(not duplicate_count, f"expected no invoice that is charged twice; actual {duplicate_count}", {})
