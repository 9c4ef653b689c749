#!/usr/bin/env python3
"""After a restore, an obligation that had expired is sent after its successor in the lane.

The provider has idempotency keys (key_retention 24h) and the default staleness policy.

1. While the provider is paused, each of 8 streams gets "first" with a TTL of 20 s, and "second" without one, for the
   same target. The node is stopped and backed up.
2. It runs on. "first" expires without a call. The provider is resumed, and "second" is fulfilled.
3. The backup is restored, and the provider is resumed. No event and no decision about an obligation was lost.

Expected: the provider never observes "first" after "second" (promise 4), and never an expired obligation (promise 3).
With --without-trigger, step 3 restarts the node without restoring the backup.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAMS = [f"project-{index}" for index in range(8)]


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def list_outcomes() -> list[list[str]]:
    return [
        [data.get("reason") or data["outcome"] for data in cluster.read_data(stream, support.SETTLED)]
        for stream in STREAMS
    ]


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    start_node()
    cluster.start_workers(1)
    cluster.request_json("/v1/providers/keyed/pause", {})
    for stream in STREAMS:
        cluster.append_events(
            stream,
            [
                scenario.create_request("first", "keyed", "customer", ttl_ms=20_000),
                scenario.create_request("second", "keyed", "customer"),
            ],
        )
    require_precondition(
        wait_until(lambda: all(len(cluster.read_data(stream, support.RECORDED)) == 2 for stream in STREAMS), 15)
        and not any(list_outcomes()),
        "both obligations are open at the backup",
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    require_precondition(
        wait_until(lambda: list_outcomes() == [["expired"]] * len(STREAMS), 40), "the first obligations expire"
    )
    cluster.resume_provider("keyed")
    require_precondition(
        wait_until(lambda: list_outcomes() == [["expired", "fulfilled"]] * len(STREAMS), 30),
        "the second obligations are fulfilled",
    )

    cluster.terminate_nodes([1])
    if scenario.HAS_TRIGGER:
        cluster.restore_nodes([1])
    start_node()
    cluster.resume_provider("keyed")
    wait_until(lambda: all(len(outcomes) == 2 for outcomes in list_outcomes()), 20)
    time.sleep(1)
    outcomes = list_outcomes()[0]
    orders = [
        [call.payload["event_id"] for call in cluster.provider.effects if call.stream == stream] for stream in STREAMS
    ]
wrong_count = sum(order != ["second"] for order in orders)
scenario.finish_check(
    wrong_count == 0,
    f"expected the provider to observe ['second']; actual {orders[0]}, wrong in "
    f"{wrong_count} of {len(STREAMS)} streams, recorded outcomes {outcomes}",
    {},
)
