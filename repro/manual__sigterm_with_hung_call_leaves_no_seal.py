#!/usr/bin/env python3
"""node-3 is down. A provider with `call_timeout: 40s` stops answering. node-2 gets SIGTERM, and starts again with an empty
witness directory, as a replaced pod of the Helm chart or a rebooted machine does.

Expected: node-2 exits with 0 and leaves its seal, so appends are acknowledged within 40 s of its start.
Without the trigger, `call_timeout` is the default of 10 s.
"""
import json
import time

import manual_support  # adds lib/ to the module path
import scenario
import support

STREAMS = [f"project-{index}" for index in range(24)]
calls: list[scenario.Call] = []


def start_node(index: int, witness_name: str) -> scenario.Document:
    witness_directory = deployment.directory / witness_name
    witness_directory.mkdir()
    return deployment.start_node(
        f"node-{index + 1}",
        support.API_PORT + index,
        support.format_peers(3),
        "--witness-directory",
        str(witness_directory),
    )


def is_append_acknowledged() -> bool:
    return (
        deployment.send_request("/v1/streams/probe/events", json.dumps({"id": "1", "type": "probe"}).encode())[0] == 200
    )


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.provider.handle_send = calls.append  # returns None, which never answers
    deployment.write_providers(
        deployment.provider.get_configuration("keyed", call_timeout="40s" if scenario.HAS_TRIGGER else "10s")
    )
    deployment.nodes = [start_node(index, f"witness-{index}") for index in range(3)]
    scenario.require_precondition(deployment.wait_until_ready(60), "the nodes are ready within 60 s")
    deployment.start_workers(1)
    deployment.nodes.pop()["child"].kill()
    time.sleep(5)
    deployment.wait_until_leader("node-2")
    for stream in STREAMS:
        deployment.submit_event(stream, scenario.create_request("event-1", "keyed", "customer"))
    scenario.require_precondition(
        scenario.wait_until(lambda: len(calls) >= len(STREAMS), 20), "the provider gets every request within 20 s"
    )
    deployment.nodes[1]["child"].terminate()
    exit_status = deployment.nodes[1]["child"].wait(90)
    deployment.nodes[1] = start_node(1, "witness-of-new-pod")
    is_available = scenario.wait_until(is_append_acknowledged, 40)
    reason = "" if is_available else deployment.send_request("/health/ready")[1].decode()[:250]
scenario.finish_check(
    exit_status == 0 and is_available,
    "expected exit_status=0 and an acknowledged append, "
    f"actual exit_status={exit_status} acknowledged={is_available} {reason}",
    {},
)
