#!/usr/bin/env python3
"""After a restore, `providers repin` exits with 0 although it has confirmed nothing, so the restored backlog stalls.

1. The backup has an unprocessed event. The provider's token is renewed for the same account, and the backup is restored.
2. The operator repins while the token file is missing, or with --read-token, with a token that has only the scope `read`.
3. The file is in place, a worker processes the backlog, and the provider is resumed.

Expected: the repin fails, or the charge is fulfilled. With --without-trigger, the root token repins a readable secret.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
USES_READ_TOKEN = scenario.HAS_TRIGGER and "--read-token" in sys.argv
SECRET_READ_DELAY_S = 3  # Longer than the node's cache of secrets, and than a leader's first read of them.


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


with create_cluster() as cluster:
    secret_file, moved_file = cluster.directory / "payments-token", cluster.directory / "moved-token"
    secret_file.write_text("first-0123456789abcdef")
    cluster.write_providers(cluster.provider.get_configuration("payments", token=f"file:{secret_file}"))
    start_node()
    cluster.append_events(STREAM, [scenario.create_request("order", "payments", "customer")])
    time.sleep(SECRET_READ_DELAY_S)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    secret_file.write_text("renewed-0123456789abcdef")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    if USES_READ_TOKEN:
        cluster.token_file = cluster.directory / "read-token"
        cluster.token_file.touch(0o600)
        cluster.token_file.write_text(
            cluster.request_json("/v1/tokens", {"name": "viewer", "scopes": ["read"]})["token"]
        )
    elif scenario.HAS_TRIGGER:
        secret_file.rename(moved_file)
    repin = cluster.run_command("providers", "repin", "payments")
    cluster.token_file = cluster.directory / "token"
    if moved_file.exists():
        moved_file.rename(secret_file)
    if repin.returncode != 0:
        require_precondition(scenario.HAS_TRIGGER, f"the repin succeeds: {repin.stderr}")
        scenario.finish_check(True, f"the repin reports its failure: {repin.stderr.strip()}", {})

    cluster.start_workers(1)
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    cluster.resume_provider("payments")
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 20)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
    reasons = [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]
scenario.finish_check(
    outcomes == ["fulfilled"],
    f"expected a failed repin or a fulfilled charge; actual exit code 0 with {(repin.stdout + repin.stderr).strip()!r}, "
    f"outcomes {outcomes}, waiting reasons {reasons}",
    {},
)
