#!/usr/bin/env python3
"""After a restore, `providers repin` reads every account's secret on the event loop of each partition, and appends stall.

A provider has 20,000 idle accounts (--accounts) with a secret file on a local disk. There is no worker and no obligation.
The node is restored from a backup. The operator runs `providers repin`, while a client appends events one after another.

Expected: the repin succeeds, and each append takes less than 3 s. Without the trigger, the node only restarts.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario

ACCOUNT_COUNT = int(sys.argv[sys.argv.index("--accounts") + 1]) if "--accounts" in sys.argv else 20_000
LIMIT_S = 3


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


with create_cluster() as cluster:
    token_file = cluster.directory / "tenant-token"
    token_file.write_text("tenant-0123456789abcdef")
    accounts = {f"tenant-{index}": {"token": f"file:{token_file}"} for index in range(ACCOUNT_COUNT)}
    cluster.write_providers(cluster.provider.get_configuration("payments", accounts=accounts))
    start_node()
    cluster.terminate_nodes([1])
    if scenario.HAS_TRIGGER:
        cluster.back_up_nodes([1])
        cluster.restore_nodes([1])
    start_node()
    require_precondition((cluster.get_recovery_count() > 0) == scenario.HAS_TRIGGER, "only a restore is detected")
    cluster.append_to_streams(20, "warm-up")
    durations_s = []
    with ThreadPoolExecutor(1) as operator:
        repin_start_s = time.monotonic()
        repin = operator.submit(cluster.run_command, "providers", "repin", "payments")
        while not repin.done():
            start_s = time.monotonic()
            cluster.append_event(f"project-{len(durations_s)}", "1", "note")
            durations_s.append(time.monotonic() - start_s)
        repin_duration_s = time.monotonic() - repin_start_s
    result = repin.result()
scenario.finish_check(
    result.returncode == 0 and max(durations_s) < LIMIT_S,
    f"expected exit code 0 and appends under {LIMIT_S} s; actual exit code {result.returncode} after "
    f"{repin_duration_s:.0f} s ({result.stderr.strip()[-200:]}), and an append of {max(durations_s):.1f} s",
    {},
)
