#!/usr/bin/env python3
"""Runs the text of the recipes for the outbox, the webhook and the disaster, on one node with an archive.

1. Streams with a dash, a `|` and a quote in their names get an invoice each, one in indented JSON. One stream is erased.
2. The relay and the webhook run while the archive is unreachable.
3. The node's disk is lost. The relay runs during that outage. The pruning and the disaster recipe follow.

Expected: each invoice of a stream that is not erased is charged once, and the relay reports each failure.
Without the trigger, the archive stays reachable.
"""
import json
import sqlite3

import user_support
from user_support import list_recipe_blocks, run_shell, support, wait_until

STREAMS = ["-V", "-h7", "auth0|123", "o'brien"]
ERASED_STREAM = "customer-42"


def run_sql(statement: str, *parameters: str) -> list[tuple]:
    with sqlite3.connect(deployment.directory / "app.db") as database:
        return database.execute(statement, parameters).fetchall()


def insert_invoice(stream: str, event_id: str) -> None:
    event = {"id": event_id, "type": "invoice.finalized", "data": {"customerId": "cus_1", "cents": 100}}
    run_sql("INSERT INTO outbox (stream, event) VALUES (?, ?)", stream, json.dumps(event, indent=2))


def check_result(description: str, expected: object, actual: object) -> None:
    if actual != expected:
        support.blackbox.finish(False, f"{description}: expected {expected}, actual {actual}")


def list_charged_streams() -> list[str]:
    return sorted(json.loads(body)["stream"] for body in list(provider.effects.values()))


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    archive_directory = user_support.enable_archive(deployment)
    user_support.start_billing_worker(deployment)
    deployment.append_event(ERASED_STREAM, "1", "customer.registered", {})
    user_support.run_cli(deployment, "streams", "erase", ERASED_STREAM, "--yes")
    relay = user_support.create_outbox(deployment, "project-1")
    prune = "\n".join(list_recipe_blocks("A database outbox", "sh")[2:])
    for stream in [ERASED_STREAM, *STREAMS]:
        insert_invoice(stream, "first")

    moved_directory = deployment.directory / "moved-archive"
    if user_support.HAS_TRIGGER:
        archive_directory.rename(moved_directory)
        archive_directory.symlink_to(deployment.token_file)
    check_result("the relay's status after a refusal", 1, run_shell(deployment, relay).returncode)
    run_sql("DELETE FROM outbox WHERE stream = ?", ERASED_STREAM)
    webhook = list_recipe_blocks("A provider's webhook", "sh")[0]
    check_result("a repeated webhook's statuses", [0, 0], [run_shell(deployment, webhook).returncode for _ in range(2)])

    user_support.destroy_nodes(deployment)
    insert_invoice("project-1", "during-outage")
    check_result("the relay's status during an outage", 1, run_shell(deployment, relay).returncode)
    if user_support.HAS_TRIGGER:
        archive_directory.unlink()
        moved_directory.rename(archive_directory)
    user_support.restore_nodes(deployment, archive_directory)

    run_sql("INSERT INTO outbox (stream, event, sent_at) VALUES ('old', '{}', 1)")
    run_shell(deployment, prune)
    check_result("old rows before the confirmation", [(1,)], run_sql("SELECT count(*) FROM outbox WHERE sent_at = 1"))
    # The recipe's first paragraph restores a local cluster, and its last line stops that.
    disaster = list_recipe_blocks("A disaster", "sh")[0].partition("\n\n")[2].replace("kill $cluster_pid", "")
    check_result("the disaster recipe's status", 0, run_shell(deployment, disaster).returncode)
    expected_streams = sorted([*STREAMS, "project-1", "project-1"])
    wait_until(lambda: list_charged_streams() == expected_streams, 60)
    check_result("the charged streams", expected_streams, list_charged_streams())
    check_result("webhook events", 1, user_support.list_event_types(deployment, "project-1").count("refund.failed"))
    wait_until(lambda: run_shell(deployment, prune).returncode == 0, 60)
    check_result("old rows after the confirmation", [(0,)], run_sql("SELECT count(*) FROM outbox WHERE sent_at = 1"))

support.blackbox.finish(True, "each invoice is charged once")
