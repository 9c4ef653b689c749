#!/usr/bin/env python3
"""Two limit changes of one provider, one after the other, go to different nodes. There is no fault.

Steps, on five nodes (--three-nodes: three), with a provider that is configured with 200/s:
1. POST /v1/providers/keyed/limits {"limit":{"rate":"2/s"}} to one node, and wait for its 200.
2. POST /v1/providers/keyed/limits {"limit":{"concurrency":50}} to another node. "An absent field keeps its value."
3. Steps 1 and 2 are repeated for other pairs of nodes, from 200/s, until the rate is not 2/s.
4. After 3 s, 30 streams each request one effect.

Expected: the rate is 2/s after step 2, and the provider gets about 2 calls a second.
Without the trigger, both requests go to the same node.
"""
import itertools
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import scenario
import support

NODE_COUNT = 3 if "--three-nodes" in sys.argv else 5
STREAM_COUNT = 30


def set_limit(node: scenario.Document, **limit: object) -> scenario.Document:
    client = blackbox.Cluster({"nodes": [node], "workers": [], "token": deployment.token})
    return client.request_json("/v1/providers/keyed/limits", {"limit": limit})["limit"]


def read_rate() -> str:
    return deployment.request_json("/v1/providers")["providers"][0]["limit"]["rate"]


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed", rate_limit="200/s"), NODE_COUNT)
    deployment.start_workers(1)
    pairs = list(itertools.permutations(deployment.nodes, 2)) * (1 if NODE_COUNT == 5 else 5)
    for try_count, (first_node, second_node) in enumerate(pairs, 1):
        set_limit(first_node, rate="200/s", concurrency="unlimited")
        time.sleep(1)
        support.require_precondition(set_limit(first_node, rate="2/s")["rate"] == "2/s", "step 1 is acknowledged")
        limit = set_limit(second_node if scenario.HAS_TRIGGER else first_node, concurrency=50)
        if limit["rate"] != "2/s":
            print(
                f"try {try_count}: rate=2/s on {first_node['name']}, then concurrency=50 on {second_node['name']}: {json.dumps(limit)}"
            )
            break
    time.sleep(3)
    rate = read_rate()
    for index in range(STREAM_COUNT):
        deployment.submit_event(f"project-{index}", scenario.create_request("charge", "keyed", "customer"))
    verdict = deployment.verify_history(60)
    call_times = sorted(deployment.provider.effect_times.values())
max_call_count = max(sum(start <= other < start + 1 for other in call_times) for start in call_times)
scenario.finish_check(
    rate == "2/s",
    f"expected: rate 2/s, actual: rate {rate}, with up to {max_call_count} calls in one second",
    verdict.violations,
)
