#!/usr/bin/env python3
"""A provider that was added to --config after the backup is not paused by the restore.

1. Three nodes run with the provider "keyed". They are stopped and backed up.
2. The provider "keyless" is added to their --config file. They run on, and one event causes an effect there.
3. They are stopped, the backup is put in place, and they start with their usual command. The file races with the record
   of the restore, so this step is repeated, up to 6 times, while every provider is paused.
4. The client repeats its event, which the restore has lost. The operator has not resumed any provider.

Expected: "every provider is paused" (docs/guides/operations.md, Backup and restore, step 3), so that no effect happens before
the operator has compared the streams with the providers' records.
With --without-trigger, the file has both providers from the start.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

NODES = [1, 2, 3]


def start_cluster() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)


with create_cluster() as cluster:
    both_providers = {**cluster.provider.get_configuration("keyed"), **cluster.provider.get_configuration("keyless")}
    cluster.write_providers(cluster.provider.get_configuration("keyed") if scenario.HAS_TRIGGER else both_providers)
    start_cluster()
    cluster.append_to_streams(1, "before-backup")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)

    cluster.write_providers(both_providers)
    start_cluster()
    cluster.start_workers(1)
    cluster.append_to_streams(1, "charge", "keyless")
    require_precondition(wait_until(lambda: cluster.provider.effects, 30), "the event has its effect")

    for restore_number in range(1, 7):
        cluster.terminate_nodes(NODES)
        cluster.restore_nodes(NODES)
        start_cluster()
        require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
        time.sleep(2)
        paused_by_name = {name: provider["paused"] for name, provider in cluster.list_providers().items()}
        if not all(paused_by_name.values()):
            break
    cluster.append_to_streams(1, "charge", "keyless")
    wait_until(lambda: len(cluster.provider.effects) > 1, 12)
    effect_count = len(cluster.provider.effects)
scenario.finish_check(
    all(paused_by_name.values()) and effect_count == 1,
    f"expected every provider paused and 1 effect; actual paused={paused_by_name} "
    f"effects={effect_count} after restore {restore_number}",
    {},
)
