#!/usr/bin/env python3
"""Two wrong clocks of five send effects early and expire obligations, if their nodes reboot while the others are down.

docs/guarantees.md, Clocks: with a wrong minority, "No record or effect changes, even while other nodes are down", and
after a reboot of a wrong node, "Nothing happens early".

1. Five nodes with three replicas. Each stream gets two obligations with a not-before time in 30 minutes. One of them
   has a TTL of one hour.
2. Three nodes are killed. The other two are a quorum of the metadata group and of some partitions.
3. These two reboot cleanly, one after the other. Their clocks are then two hours ahead.
4. The three nodes return.

Expected: no request and no outcome. Without the trigger, the rebooted nodes' clocks are right.
"""
import itertools
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from zones_support import create_cluster, reboot_with_clock_offset, require_precondition, scenario, support, wait_until

NUMBERS = [1, 2, 3, 4, 5]
CLOCK_OFFSET_S, DELAY_MS, TTL_MS = 7200 if scenario.HAS_TRIGGER else 0, 1_800_000, 3_600_000
STREAMS = [f"project-{index}" for index in range(30)]


def list_replica_numbers(group: dict) -> set[int]:
    return {int(replica["node"].removeprefix("node-")) for replica in group["replicas"]}


def select_survivors() -> list[int]:
    """Returns the two replicas of the metadata group that share the most partitions."""
    status = cluster.request_json("/v1/cluster")
    placements = [list_replica_numbers(partition) for partition in status["partitions"]]
    pairs = itertools.combinations(sorted(list_replica_numbers(status["metadata_group"])), 2)
    return list(max(pairs, key=lambda pair: sum(set(pair) <= numbers for numbers in placements)))


with create_cluster(380) as cluster:
    provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
    cluster.write_providers({"payments": provider.get_configuration({"key_retention": "24h"})})
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "5")
    cluster.require_ready(NUMBERS)
    (worker,) = cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    for stream in STREAMS:
        cluster.append_events(
            stream,
            [
                effects_support.create_event("1", "payments", "a", delay_ms=DELAY_MS),
                effects_support.create_event("2", "payments", "b", delay_ms=DELAY_MS, ttl_ms=TTL_MS),
            ],
        )
    require_precondition(
        wait_until(lambda: all(len(cluster.read_data(name, support.RECORDED)) == 2 for name in STREAMS), 30),
        "the obligations are recorded within 30 s",
    )
    worker.kill()
    survivors = select_survivors()
    others = [number for number in NUMBERS if number not in survivors]
    for number in others:
        cluster.processes[number].kill()
    time.sleep(8)
    for number in survivors:
        reboot_with_clock_offset(cluster, number, NUMBERS, CLOCK_OFFSET_S)
        require_precondition(wait_until(lambda: cluster.get_readiness(number) != "not listening", 60), "it listens")
        time.sleep(15)
    wait_until(lambda: provider.calls, 10)
    cluster.launch_nodes(others, NUMBERS)
    cluster.require_ready(NUMBERS)
    outcomes = [outcome for stream in STREAMS for outcome in effects_support.list_outcomes(cluster, stream)]
scenario.finish_check(
    not provider.calls and not outcomes,
    f"expected 0 early sends and 0 early expiries; actual {len(provider.calls)} and {outcomes.count('expired')}",
    {},
)
