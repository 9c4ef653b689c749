#!/usr/bin/env python3
"""One restore of five nodes counts as several, which forgets that a provider's URL has changed since the backup.

Each URL is an endpoint with idempotency keys of its own.

1. Five nodes store 60 events that request an effect. They are stopped and backed up.
2. They run on, and the effects are applied at the first URL. Then the --config file is changed to a second URL.
3. The backup is restored with the usual command. node-5 starts 20 s after the others.
4. Once all nodes are ready, the provider is resumed.

Expected: no effect is repeated at the second URL. "If an account's settings differ from those in the restored data, the
attempt may have used either, so its window is closed" (docs/effect-protocol.md, After a restore).
With --without-trigger, the cluster has three nodes, of which node-3 starts late.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 60
NODES = [1, 2, 3, 4, 5] if scenario.HAS_TRIGGER else [1, 2, 3]
applied_keys_by_path = collections.defaultdict(set)


def apply_effect(call: scenario.Call) -> scenario.Response:
    applied_keys_by_path[call.provider].add(call.key)
    return 200, {"state": "applied"}


def start_cluster() -> None:
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)


with create_cluster() as cluster:
    cluster.provider.handle_send = apply_effect
    providers = cluster.provider.get_configuration("keyed")
    cluster.write_providers(providers)
    start_cluster()
    cluster.append_to_streams(STREAM_COUNT, "charge", "keyed")
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)

    start_cluster()
    cluster.start_workers(1)
    require_precondition(
        wait_until(lambda: len(applied_keys_by_path["keyed"]) == STREAM_COUNT, 40), "the effects are applied"
    )
    providers["keyed"]["url"] += "-moved"
    cluster.write_providers(providers)

    cluster.terminate_nodes(NODES)
    cluster.restore_nodes(NODES)
    cluster.launch_nodes(NODES[:-1], NODES)
    time.sleep(20)
    cluster.launch_nodes(NODES[-1:], NODES)
    cluster.require_ready(NODES)
    recovery_count = cluster.get_recovery_count()
    require_precondition(cluster.list_providers()["keyed"]["paused"], "the restore pauses the provider")
    cluster.resume_provider("keyed")
    time.sleep(12)
duplicate_count = len(applied_keys_by_path["keyed"] & applied_keys_by_path["keyed-moved"])
scenario.finish_check(
    duplicate_count == 0,
    f"expected 0 effects repeated at the second URL; actual {duplicate_count} of "
    f"{STREAM_COUNT}, with recovery_count={recovery_count}",
    {},
)
