#!/usr/bin/env python3
"""The disaster recipe must resume the provider although one stream is parked at a malformed event.

Steps, on one node with an archive and the starter project's processor:
1. The stream "malformed" parks at an event whose `cents` is text.
2. The node's disk is lost, and an invoice of another stream is committed to the outbox.
3. The node is restored, and the text of the disaster recipe runs.

Expected: the recipe ends, and the invoice is charged. Without the trigger, the first event is valid.
"""
import time

import user_support
from user_support import list_recipe_blocks, require_precondition, run_shell, support, wait_until

RECIPE_TIMEOUT_S = 30

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    archive_directory = user_support.enable_archive(deployment)
    user_support.start_billing_worker(deployment)
    cents = "many" if user_support.HAS_TRIGGER else 1
    deployment.append_event("malformed", "1", "invoice.finalized", {"customerId": "cus_2", "cents": cents})
    final_type = support.PARKED if user_support.HAS_TRIGGER else support.SETTLED
    require_precondition(wait_until(lambda: deployment.read_data("malformed", final_type), 60), f"{final_type} exists")
    relay = user_support.create_outbox(deployment, "project-1")
    time.sleep(5)  # The archive lags by about a second.
    require_precondition(run_shell(deployment, relay).returncode == 0, "the relay succeeds")
    require_precondition(
        wait_until(lambda: deployment.read_data("project-1", support.SETTLED), 60), "invoice-7 settles"
    )

    user_support.destroy_nodes(deployment)
    user_support.create_outbox(deployment, "project-2")
    user_support.restore_nodes(deployment, archive_directory)
    require_precondition(deployment.read_stream("malformed"), "the archive had the stream malformed")
    # The recipe's first paragraph restores a local cluster, and its last line stops that.
    recipe = list_recipe_blocks("A disaster", "sh")[0].partition("\n\n")[2].replace("kill $cluster_pid", "")
    (deployment.directory / "disaster.sh").write_text(recipe)
    status = run_shell(deployment, f"timeout {RECIPE_TIMEOUT_S} bash disaster.sh > disaster.log 2>&1").returncode
    require_precondition(not deployment.request_json("/v1/archive")["awaits_confirmation"], "the recipe has confirmed")
    is_charged = wait_until(lambda: any(b"project-2" in body for body in list(provider.effects.values())), 10)
    cluster = deployment.request_json("/v1/cluster")

support.blackbox.finish(
    is_charged,
    f"expected the charge of project-2, actual is_charged={is_charged}, the recipe's status {status}, "
    f"behind_host_count={cluster['behind_host_count']}, parked_host_count={cluster['parked_host_count']}",
)
