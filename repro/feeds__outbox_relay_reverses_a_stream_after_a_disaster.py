#!/usr/bin/env python3
"""The outbox recipe must keep a stream's order if its periodic relay runs between a restore and the disaster recipe.

Steps, on one node with an archive and the starter project's processor. Only one relay runs at any time.
1. While the archive is unreachable, the relay appends invoice-7.
2. The node's disk is lost, and the application commits invoice-8 of the same stream and customer.
3. The node is restored. The relay has its next periodic run, and then the operator runs the disaster recipe.

Expected: the provider gets invoice-7 before invoice-8. Without the trigger, the periodic run is omitted.
"""
import json
import sqlite3

import user_support
from user_support import list_recipe_blocks, require_precondition, run_shell, support, wait_until

EXPECTED_CENTS = [4200, 800]

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    archive_directory = user_support.enable_archive(deployment)
    user_support.start_billing_worker(deployment)
    relay = user_support.create_outbox(deployment, "project-1")
    moved_directory = archive_directory.rename(deployment.directory / "moved-archive")
    archive_directory.symlink_to(deployment.token_file)
    require_precondition(run_shell(deployment, relay).returncode == 0, "the relay appends invoice-7")

    user_support.destroy_nodes(deployment)
    event = {"id": "invoice-8", "type": "invoice.finalized", "data": {"customerId": "cus_1", "cents": 800}}
    with sqlite3.connect(deployment.directory / "app.db") as database:
        database.execute("INSERT INTO outbox (stream, event) VALUES ('project-1', ?)", [json.dumps(event)])
    archive_directory.unlink()
    moved_directory.rename(archive_directory)
    user_support.restore_nodes(deployment, archive_directory)
    require_precondition(not deployment.read_stream("project-1"), "the archive lacks invoice-7")

    if user_support.HAS_TRIGGER:
        run_shell(deployment, relay)
    # The recipe's first paragraph restores a local cluster, and its last line stops that.
    recipe = list_recipe_blocks("A disaster", "sh")[0].partition("\n\n")[2].replace("kill $cluster_pid", "")
    require_precondition(run_shell(deployment, recipe).returncode == 0, "the disaster recipe succeeds")
    require_precondition(wait_until(lambda: len(provider.effects) == 2, 60), "both invoices are charged within 60 s")
    actual_cents = [json.loads(body)["payload"]["cents"] for body in provider.effects.values()]

support.blackbox.finish(
    actual_cents == EXPECTED_CENTS, f"the charges in cents: expected {EXPECTED_CENTS}, actual {actual_cents}"
)
