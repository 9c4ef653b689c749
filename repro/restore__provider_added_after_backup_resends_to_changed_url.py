#!/usr/bin/env python3
"""After a restore, a provider that the backup lacks keeps its key window, although its settings have changed since.

1. The backup has an unprocessed event, and no provider "payments".
2. The provider is added, and the event is charged at its first URL. Then the provider moves to another account's URL.
3. The backup is restored with the current --config file, and the provider is resumed.

Expected: one charge, because the settings differ from those in the restored data.
With --without-trigger, the backup already has the provider at its first URL.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"


def start_node(account: str) -> None:
    """An empty account omits the provider "payments"."""
    url = f"http://127.0.0.1:{support.PROVIDER_PORT}/{account}"
    payments = cluster.provider.get_configuration("payments", url=url) if account else {}
    cluster.write_providers({**cluster.provider.get_configuration("chat"), **payments})
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def apply_effect(call: scenario.Call) -> scenario.Response:
    """Each account has its own keys."""
    return cluster.provider.apply_effect(call._replace(key=f"{call.provider}/{call.key}"))


def wait_for_outcome() -> str:
    outcomes = wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 20)
    return outcomes[0].get("reason") or outcomes[0]["outcome"] if outcomes else "open"


with create_cluster() as cluster:
    cluster.provider.handle_send = apply_effect
    start_node("" if scenario.HAS_TRIGGER else "first-account")
    cluster.append_events(STREAM, [scenario.create_request("charge", "payments", "customer")])
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node("first-account")
    cluster.start_workers(1)
    require_precondition(wait_for_outcome() == "fulfilled", "the event is charged")
    cluster.terminate_nodes([1])
    start_node("second-account")
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node("second-account")
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    outcome = wait_for_outcome()
    accounts = [call.provider for call in cluster.provider.effects]
scenario.finish_check(len(accounts) == 1, f"expected 1 charge; actual charges at {accounts}, outcome {outcome}", {})
