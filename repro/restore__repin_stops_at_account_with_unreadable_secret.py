#!/usr/bin/env python3
"""`providers repin` stops at the first obligation whose account has an unreadable secret, and repins no later one.

1. The backup has open charges for account "closed" in 8 streams, and for account "active" in 24 streams.
2. The backup is restored. `providers apply` moves both accounts' secrets to other files, and that of "closed" is deleted.
3. The operator runs `providers repin` twice.

Expected: every charge of "active" is repinned. docs/effect-protocol.md: "If a leader cannot read a secret ... the
command does the rest and exits with 1". Without the trigger, both secrets are readable.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, wait_until

ACCOUNTS = ["closed" if index % 4 == 0 else "active" for index in range(32)]


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def write_secrets(version: str) -> None:
    accounts = {}
    for account in set(ACCOUNTS):
        token_file = cluster.directory / f"{account}-{version}"
        token_file.write_text(f"{account}-{version}-0123456789abcdef")
        accounts[account] = {"token": f"file:{token_file}"}
    cluster.write_providers(cluster.provider.get_configuration("payments", accounts=accounts))


def list_obligations() -> list[dict]:
    return cluster.request_json("/v1/obligations?limit=1000")["obligations"]


with create_cluster() as cluster:
    write_secrets("old")
    start_node()
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    for index, account in enumerate(ACCOUNTS):
        cluster.append_events(f"project-{index}", [effects_support.create_event("order", "payments", account=account)])
    require_precondition(wait_until(lambda: len(list_obligations()) == len(ACCOUNTS), 30), "the charges are recorded")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    write_secrets("new")
    effects_support.run_operator_command(cluster, "providers", "apply", str(cluster.directory / "providers.yaml"))
    require_precondition(
        wait_until(lambda: all(item["outdated_settings"] for item in list_obligations()), 30),
        "each charge awaits a repin",
    )
    if scenario.HAS_TRIGGER:
        (cluster.directory / "closed-new").unlink()
    time.sleep(12)  # The leaders cache a secret for a few seconds.
    results = [cluster.run_command("providers", "repin", "payments") for _ in range(2)]
    waiting_count = sum(item["outdated_settings"] and item["account"] == "active" for item in list_obligations())
scenario.finish_check(
    waiting_count == 0,
    f"expected no charge of the readable account to await a repin; actual {waiting_count} of 24 after two repins, "
    f"exit code {results[-1].returncode}: {results[-1].stderr.strip()[-300:]}",
    {},
)
