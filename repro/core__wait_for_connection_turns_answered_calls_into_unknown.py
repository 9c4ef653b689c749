#!/usr/bin/env python3
"""With `ulimit -n 1024`, a provider that answers every request in 6 s gets `outcome_unknown` for applied effects.

1. One node with `ulimit -n 1024` and a worker run. The provider has no keys, and the default `call_timeout` of 10 s.
2. After one warm-up effect, 160 effects are requested at once, and 100 more within 2.5 s.

Expected: all 261 obligations are fulfilled, since no request takes more than 6 s.
Without the trigger, the limit is 8,192 descriptors.
"""
import resource
import sys
import time

sys.dont_write_bytecode = True
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, support, wait_until


def answer_slowly(request: support.Request) -> bytes:
    time.sleep(6)
    return provider.apply_effect(request)


def request_effects(prefix: str, count: int) -> None:
    effects = [{"provider": "chat", "target": f"{prefix}-{index}"} for index in range(count)]
    node.append_event(prefix, "request", {"effects": effects}, "effect.requested")


def count_outcomes() -> dict[str, int]:
    status = node.request_json("/v1/providers")["providers"][0]
    return {name: status[f"{name}_count"] for name in ("fulfilled", "outcome_unknown")}


with create_cluster(node_count=1, partition_count=4) as cluster:
    provider = support.ScriptedProvider()
    provider.create_response = answer_slowly
    cluster.write_providers({"chat": provider.get_configuration(contract={"request_lifetime": "10s"})})
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024 if HAS_TRIGGER else 8192,) * 2)
    cluster.start_nodes()
    cluster.start_worker()
    node = cluster.nodes[0]
    request_effects("warmup", 1)
    require_precondition(wait_until(lambda: count_outcomes()["fulfilled"], 60), "the warm-up effect is fulfilled")
    for index in range(4):
        request_effects(f"burst-{index}", 40)
    for index in range(20):
        time.sleep(0.12)
        request_effects(f"project-{index}", 5)
    wait_until(lambda: sum(count_outcomes().values()) == 261, 90)
    outcomes = count_outcomes()
expected = {"fulfilled": 261, "outcome_unknown": 0}
finish_check(str(expected), f"{outcomes}, {len(provider.effects)} effects", outcomes == expected)
