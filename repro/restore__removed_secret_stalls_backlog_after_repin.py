#!/usr/bin/env python3
"""If a provider once had a `token`, the backlog of a later restore waits as outdated_settings, also after a repin.

1. A provider has a `token`. `providers apply` replaces it by a signing `secret`, which is not pinned.
2. A backup with an unprocessed event is taken and restored. The operator runs `providers repin`, and resumes.
3. The worker starts, and records the event's charge.

Expected: it is fulfilled, because the repin "also covers what restored events and timers record later"
(docs/effect-protocol.md). Without the trigger, the provider never had the `token`.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def write_providers(setting_name: str) -> str:
    return cluster.write_providers(
        cluster.provider.get_configuration("payments", **{setting_name: f"file:{secret_file}"})
    )


with create_cluster() as cluster:
    secret_file = cluster.directory / "provider-secret"
    secret_file.write_text("whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY=")
    write_providers("token" if scenario.HAS_TRIGGER else "secret")
    start_node()
    class_directory = cluster.compile_class(effects_support.PROCESSOR_SOURCE)
    [worker] = cluster.start_workers(1, class_directory)
    cluster.append_events("project", [effects_support.create_event("first", "payments")])
    require_precondition(wait_until(lambda: effects_support.list_outcomes(cluster, "project"), 30), "a charge settles")
    time.sleep(3)  # Every leader stores the token's hash.
    effects_support.run_operator_command(cluster, "providers", "apply", write_providers("secret"))
    support.stop_process(worker)
    cluster.append_events("project", [effects_support.create_event("second", "payments")])
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    effects_support.run_operator_command(cluster, "providers", "repin", "payments")
    cluster.resume_provider("payments")
    cluster.start_workers(1, class_directory)
    is_recorded = wait_until(lambda: len(effects_support.list_obligations(cluster, "project")) == 2, 30)
    require_precondition(is_recorded, "the second charge is recorded")
    wait_until(lambda: len(effects_support.list_outcomes(cluster, "project")) == 2, 15)
    charge = effects_support.list_obligations(cluster, "project")[-1]
    outcomes = effects_support.list_outcomes(cluster, "project")
scenario.finish_check(
    outcomes == ["fulfilled"] * 2, f"expected 2 fulfilled; actual {outcomes}, waiting: {charge['waiting_reason']}", {}
)
