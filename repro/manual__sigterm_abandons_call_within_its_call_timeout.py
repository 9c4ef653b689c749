#!/usr/bin/env python3
"""A provider without keys or lookups has `call_timeout: 60s`, and answers a request after 35 s. Three nodes run. While 24 streams
have a call in flight, node-2 gets SIGTERM, as in the manual's rolling restart, and is started again.

Expected: the node waits for its calls ("for up to call_timeout") and exits with 0, and every obligation is fulfilled.
Without the trigger, the provider answers after 8 s.
"""
import collections
import time

import manual_support  # adds lib/ to the module path
import scenario
import support

REPLY_DELAY_S = 35 if scenario.HAS_TRIGGER else 8
STREAMS = [f"project-{index}" for index in range(24)]


def answer_slowly(call: scenario.Call) -> scenario.Response:
    response = deployment.provider.apply_effect(call)
    time.sleep(REPLY_DELAY_S)
    return response


def list_outcomes() -> list[str]:
    return [
        data.get("reason") or data["outcome"]
        for stream in STREAMS
        for data in deployment.read_data(stream, support.SETTLED)
    ]


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.provider.handle_send = answer_slowly
    deployment.start_nodes(
        deployment.provider.get_configuration("keyless", call_timeout="60s", contract={"request_lifetime": "40s"}), 3
    )
    deployment.start_workers(1)
    deployment.wait_until_leader("node-2")
    for stream in STREAMS:
        deployment.submit_event(stream, scenario.create_request("event-1", "keyless", "customer"))
    scenario.require_precondition(
        scenario.wait_until(lambda: len(deployment.provider.effects) == len(STREAMS), 20),
        "the provider gets every request within 20 s",
    )
    node = deployment.nodes[1]
    start_time = time.monotonic()
    node["child"].terminate()
    exit_status = node["child"].wait(90)
    stop_duration_s = time.monotonic() - start_time
    deployment.restart_node(node)
    scenario.wait_until(lambda: len(list_outcomes()) == len(STREAMS), 100)
    outcomes = dict(collections.Counter(list_outcomes()))
expected = {"fulfilled": len(STREAMS)}
scenario.finish_check(
    exit_status == 0 and outcomes == expected,
    f"expected exit_status=0 outcomes={expected}, "
    f"actual exit_status={exit_status} after {stop_duration_s:.0f} s outcomes={outcomes}",
    {},
)
