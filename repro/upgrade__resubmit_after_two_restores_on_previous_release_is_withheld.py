#!/usr/bin/env python3
"""After the upgrade, the resubmit of an outcome_unknown from two restores on 0.2.0 is withheld, although no restore followed the outcome.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. On 0.2.0, a backup with an open charge is restored, and then a backup of the result. The operator ends the doubt as outcome_unknown.
2. The node is upgraded. The provider has no charge, so the operator resubmits it.

Expected: the copy is sent. With --without-trigger, step 1 also runs on this release.
"""
import os
import sys

sys.dont_write_bytecode = True
import effects_support
from recovery_support import blackbox, create_cluster, require_precondition, scenario, wait_until

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
FIRST_LAUNCHER = OLD_LAUNCHER if scenario.HAS_TRIGGER else NEW_LAUNCHER


def start_node(launcher: str) -> None:
    cluster.launch_nodes([1], [], previous_launcher=launcher)
    cluster.require_ready([1])


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments"))
    start_node(FIRST_LAUNCHER)
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_events("project", [effects_support.create_event("order", "payments")])
    obligations = wait_until(lambda: effects_support.list_obligations(cluster, "project"), 30)
    require_precondition(obligations, "the charge is recorded")
    obligation_id = obligations[0]["obligation_id"]
    for recovery_count in (1, 2):
        cluster.terminate_nodes([1])
        cluster.back_up_nodes([1], f"backup{recovery_count}")
        cluster.restore_nodes([1], f"backup{recovery_count}")
        start_node(FIRST_LAUNCHER)
        require_precondition(cluster.get_recovery_count() == recovery_count, "the restore is detected")
    resolution = ["obligations", "resolve", obligation_id, "--failed", "outcome_unknown"]
    require_precondition(wait_until(lambda: not cluster.run_command(*resolution).returncode, 40), "the doubt ends")

    cluster.terminate_nodes([1])
    start_node(NEW_LAUNCHER)
    is_upgraded = wait_until(lambda: cluster.request_json("/v1/cluster")["feature_version"] == 2, 30)
    require_precondition(is_upgraded and cluster.get_recovery_count() == 2, "the upgrade ends without a restore")
    cluster.resume_provider("payments")
    effects_support.run_operator_command(cluster, "obligations", "resubmit", obligation_id)
    is_settled = wait_until(lambda: not effects_support.list_obligations(cluster, "project", "open"), 30)
    require_precondition(is_settled, "the copy settles")
    outcome = effects_support.list_outcomes(cluster, "project")[-1]
scenario.finish_check(outcome == "fulfilled", f"expected a fulfilled copy; actual {outcome}", {})
