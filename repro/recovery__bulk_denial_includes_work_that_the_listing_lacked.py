#!/usr/bin/env python3
"""`resolve --all --expired --listed-at` denies work that the listing did not show, if the disk was slow at the listing.

1. A backup has an open charge. In the period that is then lost, it is sent. The provider later prunes its key.
2. The backup is restored. The disk stalls just before the lookup's `absent` is recorded.
3. The operator takes the cluster's time, and lists the withheld work. The disk recovers, and step 4 goes on.

Expected: the charge is either in the listing, or refused as `not_listed`. It is not sent again.
With --without-trigger, the disk does not stall.
"""

import json
import struct
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from replication_support import CONTROL_FIELDS, FAULT_SOURCE
from zones_support import (
    count_undecided,
    create_cluster,
    decide_withheld_work,
    list_obligations,
    require_precondition,
    restore_backup,
    run_cli,
    scenario,
    take_backup,
    wait_until,
)

MAX_STALL_S = 20
lookup_arrival, lookup_release = threading.Event(), threading.Event()


def delay_lookup(key: str) -> scenario.Response:
    lookup_arrival.set()
    lookup_release.wait()
    return cluster.provider.look_up_key(key)


def set_sync_blocked(is_blocked: bool) -> None:
    with control_file.open("r+b") as file:
        file.seek(8 * CONTROL_FIELDS.index("is_sync_blocked"))
        file.write(struct.pack("q", is_blocked))


with create_cluster() as cluster:
    library, control_file = cluster.directory / "disk_fault.so", cluster.directory / "disk-control"
    compiler_command = ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library), "-ldl"]
    subprocess.run(compiler_command, input=FAULT_SOURCE.encode(), check=True)
    control_file.write_bytes(bytes(4096))
    cluster.command_prefixes["node-1"] = [
        "env",
        f"LD_PRELOAD={library}",
        f"FAULT_DIRECTORY={cluster.get_data_directory(1).resolve()}",
        f"FAULT_CONTROL_FILE={control_file}",
    ]
    contract = {"key_retention": "24h", "lookup_lag": "500ms", "request_lifetime": "1s"}
    cluster.write_providers(cluster.provider.get_configuration("payments", contract=contract, call_timeout="5s"))
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.start_workers(1)
    cluster.append_events("customer-1", [scenario.create_request("order-1", "payments", "customer")])
    require_precondition(wait_until(lambda: list_obligations(cluster, "open"), 30), "the charge is open")
    take_backup(cluster)

    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])
    cluster.request_json("/v1/providers/payments/resume", {})
    require_precondition(wait_until(lambda: cluster.provider.effects, 30), "the charge is sent")
    cluster.terminate_nodes([1])
    cluster.provider.applied_keys.clear()
    cluster.provider.handle_lookup = delay_lookup

    restore_backup(cluster)
    run_cli(cluster, "providers", "resume", "payments")
    require_precondition(lookup_arrival.wait(60), "the withheld charge is looked up")
    set_sync_blocked(scenario.HAS_TRIGGER)
    stall_timer = threading.Timer(MAX_STALL_S, set_sync_blocked, [False])
    stall_timer.daemon = True
    stall_timer.start()
    stall_start_time = time.monotonic()
    lookup_release.set()
    time.sleep(1)
    listed_time = run_cli(cluster, "cluster", "time")
    listing = run_cli(cluster, "obligations", "list", "--state", "withheld", "--json")
    set_sync_blocked(False)
    print(f"the listing ended {time.monotonic() - stall_start_time:.1f} s after the lookup's reply")
    require_precondition(wait_until(lambda: list_obligations(cluster, "withheld"), 60), "the charge is withheld")
    for line in listing.splitlines():
        run_cli(cluster, "obligations", "resolve", json.loads(line)["obligation_id"], "--fulfilled")
    run_cli(cluster, "obligations", "resolve", "--all", "--expired", "--listed-at", listed_time, may_fail=True)
    run_cli(cluster, "obligations", "resubmit", "--all", may_fail=True)
    decide_withheld_work(cluster)
    require_precondition(wait_until(lambda: count_undecided(cluster) == 0, 30), "nothing waits after step 5")
    charge_count = len(cluster.provider.effects)
scenario.finish_check(charge_count == 1, f"charges of order-1: expected 1; actual {charge_count}", {})
