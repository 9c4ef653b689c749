#!/usr/bin/env python3
"""The directories from before a restore are accepted if all nodes return to them, and effects are repeated.

1. Three nodes are stopped and backed up with 24 acknowledged events that no worker has processed yet.
2. They run on, and store 40 more events in each stream.
3. They are stopped. Their directories are renamed, and the backup is put in place. The restore is detected, the
   operator resumes the provider, which has no idempotency keys, and the 24 obligations are fulfilled.
4. The operator undoes the restore: the nodes are stopped, and the renamed directories are renamed back.

Expected: the directories are refused (docs/guides/operations.md: "The directories from before the restore are refused from
then on"), or start as another restore, with the provider paused and the work in doubt. No effect is applied twice.
With --without-trigger, step 4 copies the directories back instead of renaming them.
"""
import collections
import shutil
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM_COUNT = 24
NODES = [1, 2, 3]


def start_cluster() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)


def count_outcomes() -> int:
    return sum(len(cluster.read_data(f"project-{index}", support.SETTLED)) for index in range(STREAM_COUNT))


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    start_cluster()
    cluster.append_to_streams(STREAM_COUNT, "charge", "keyless")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)
    start_cluster()
    for index in range(40):
        cluster.append_to_streams(STREAM_COUNT, f"after-backup-{index}")

    cluster.terminate_nodes(NODES)
    cluster.restore_nodes(NODES, set_aside_name="set-aside")
    start_cluster()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("keyless")
    cluster.start_workers(1)
    require_precondition(wait_until(lambda: count_outcomes() == STREAM_COUNT, 40), "the obligations settle")

    cluster.terminate_nodes(NODES)
    if scenario.HAS_TRIGGER:
        for number in NODES:
            shutil.rmtree(cluster.get_data_directory(number))
            (cluster.directory / f"set-aside-{number}").rename(cluster.get_data_directory(number))
    else:
        cluster.restore_nodes(NODES, "set-aside")
    cluster.launch_nodes(NODES, NODES)
    state = "refused"
    if cluster.wait_for_nodes(NODES, 40):
        is_paused = cluster.list_providers()["keyless"]["paused"]
        state = f"ready with recovery_count={cluster.get_recovery_count()} paused={is_paused}"
        if is_paused:
            cluster.resume_provider("keyless")
        wait_until(lambda: count_outcomes() == STREAM_COUNT, 40)
        time.sleep(1)
    effect_counts = collections.Counter(call.key for call in cluster.provider.effects)
duplicate_count = sum(count > 1 for count in effect_counts.values())
scenario.finish_check(
    duplicate_count == 0,
    f"expected a refusal or a restore, and no duplicate; actual {state}, "
    f"{duplicate_count} of {STREAM_COUNT} effects applied twice",
    {},
)
