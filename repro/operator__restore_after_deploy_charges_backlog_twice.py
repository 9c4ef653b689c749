#!/usr/bin/env python3
"""A backup's unprocessed events run under a newer version after the restore, and their charges get other keys.

1. The backup has five unprocessed invoices. 2. The node runs on, and version 1 charges each.
3. Version 2 is deployed. It records a chat message before the same charge. 4. The backup is restored.

Expected: each invoice is charged once. With --without-trigger, version 2 records the message after the charge.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until
from undo_support import compile_processor, deploy_version

STREAMS = [f"project-{index}" for index in range(5)]
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));'
MESSAGE = 'context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", "message")));'


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_outcomes(outcome_count: int) -> bool:
    return wait_until(
        lambda: all(len(cluster.read_data(stream, support.SETTLED)) >= outcome_count for stream in STREAMS), 30
    )


with create_cluster() as cluster:
    cluster.write_providers(
        {**cluster.provider.get_configuration("payments"), **cluster.provider.get_configuration("chat")}
    )
    start_node()
    first_version = compile_processor(cluster, 1, ["invoice"], CHARGE)
    support.stop_process(deploy_version(cluster, first_version, 1))
    for stream in STREAMS:
        cluster.append_event(stream, "invoice-1", "invoice")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    worker = deploy_version(cluster, first_version, 1)
    require_precondition(wait_for_outcomes(1), "version 1 charges each invoice")
    second_version = compile_processor(
        cluster, 2, ["invoice"], MESSAGE + CHARGE if scenario.HAS_TRIGGER else CHARGE + MESSAGE
    )
    deploy_version(cluster, second_version, 2, worker)
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    for name in ("payments", "chat"):
        cluster.resume_provider(name)
    wait_for_outcomes(2)
    charge_count = sum(call.provider == "payments" for call in cluster.provider.effects)
scenario.finish_check(charge_count == len(STREAMS), f"expected {len(STREAMS)} charges; actual {charge_count}", {})
