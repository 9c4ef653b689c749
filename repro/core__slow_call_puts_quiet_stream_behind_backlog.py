#!/usr/bin/env python3
"""After one slow call, a node's quiet streams get no permit for as long while another node has a backlog.

1. Three nodes call a provider with `concurrency: 16`. One stream has a backlog of 3,000 calls of 200 ms.
2. A stream of another node has two calls, 7 s apart, that succeed after 9 s, within the default `call_timeout`.
3. When the first has ended, that stream requests an effect at a third target, with a TTL of 5 s.

Expected: it is fulfilled. Without the trigger, the calls of step 2 take 200 ms too.
"""
import itertools
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def handle_call(call: effects_support.Call) -> effects_support.Response:
    time.sleep(9 if scenario.HAS_TRIGGER and call.body["target"].startswith("slow") else 0.2)
    return effects_support.create_state_response("applied")


def compute_partition(stream: str, partition_count: int) -> int:
    """Mirrors StreamHash: CRC-32C, the finalizer of MurmurHash3, and contiguous ranges."""
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    value ^= 0xFFFFFFFF
    value = (value ^ (value >> 16)) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ (value >> 13)) * 0xC2B2AE35 & 0xFFFFFFFF
    return (value ^ (value >> 16)) * partition_count >> 32


def list_leaders() -> list[str]:
    return [partition["leader"] for partition in deployment.request_json("/v1/cluster")["partitions"]]


def are_leaders_balanced() -> bool:
    leaders = list_leaders()
    return all(leaders.count(node["name"]) == len(leaders) // 3 for node in deployment.nodes)


def request_effect(target: str, **options: int) -> None:
    deployment.append_events(quiet_stream, [effects_support.create_event(target, "hooks", target, **options)])


def wait_for_outcomes(count: int) -> None:
    is_settled = support.wait_until(lambda: len(effects_support.list_outcomes(deployment, quiet_stream)) >= count, 40)
    support.require_precondition(is_settled, f"the quiet stream has {count} outcomes")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    configuration = provider.get_configuration({"key_retention": "24h"}, concurrency=16)
    effects_support.start_deployment(deployment, {"hooks": configuration}, 3)
    support.require_precondition(support.wait_until(are_leaders_balanced, 60), "the leaders are balanced")
    effects = [{"provider": "hooks", "target": f"target-{index}"} for index in range(3000)]
    deployment.append_events("busy", [{"id": "backlog", "type": "options.requested", "data": {"effects": effects}}])
    support.require_precondition(support.wait_until(lambda: len(provider.calls) > 50, 60), "the backlog drains")
    leaders = list_leaders()
    quiet_stream = next(
        stream
        for stream in (f"quiet-{index}" for index in itertools.count())
        if leaders[compute_partition(stream, len(leaders))] != leaders[compute_partition("busy", len(leaders))]
    )
    request_effect("slow-1")
    time.sleep(7)
    request_effect("slow-2")
    wait_for_outcomes(1)
    request_effect("urgent", ttl_ms=5000)
    wait_for_outcomes(3)
    outcomes = effects_support.list_outcomes(deployment, quiet_stream)
scenario.finish_check("expired" not in outcomes, f"expected 3 fulfilled; actual {outcomes}", {})
