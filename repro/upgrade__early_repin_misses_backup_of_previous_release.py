#!/usr/bin/env python3
"""A backup of 0.2.0 is restored, and no secret has changed. Work stalls as `outdated_settings` after the manual's repin.

PREVIOUS_LAUNCHER must be the bin/surety of release 0.2.0 (c278b74).
1. The backup has 640 tenants with a token, and an open charge for 16 of them.
2. It is restored. Step 4 of docs/operations.md: `providers repin`. Step 5, 50 s later: `providers resume`.

Expected: all charges are fulfilled. With --without-trigger, the repin directly precedes the resume.
"""
import collections
import os
import pathlib
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

TENANTS = [f"tenant-{index}" for index in range(640)]
CHARGED_TENANTS = TENANTS[::40]


def list_waiting_reasons() -> list[str]:
    return [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]


previous_launcher = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(previous_launcher, "PREVIOUS_LAUNCHER names the launcher of release 0.2.0")
with create_cluster() as cluster:
    token_file = pathlib.Path(cluster.directory) / "tenant-token"
    token_file.write_text("tenant-0123456789abcdef")
    accounts = {tenant: {"token": f"file:{token_file}"} for tenant in TENANTS}
    cluster.write_providers(cluster.provider.get_configuration("payments", accounts=accounts))
    cluster.launch_nodes([1], [], "--partitions", "1", previous_launcher=previous_launcher)
    cluster.require_ready([1])
    (worker,) = cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    for tenant in CHARGED_TENANTS:
        cluster.append_events(tenant, [effects_support.create_event("charge", "payments", account=tenant)])
    require_precondition(wait_until(lambda: len(list_waiting_reasons()) == 16, 60), "the charges are recorded")
    support.stop_process(worker)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    cluster.restore_nodes([1])
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    time.sleep(0 if scenario.HAS_TRIGGER else 50)
    effects_support.run_operator_command(cluster, "providers", "repin", "payments")
    time.sleep(50 if scenario.HAS_TRIGGER else 0)
    cluster.resume_provider("payments")
    wait_until(lambda: not list_waiting_reasons(), 15)
    reasons = dict(collections.Counter(list_waiting_reasons()))
scenario.finish_check(not reasons, f"expected no open obligation; actual {reasons}", {})
