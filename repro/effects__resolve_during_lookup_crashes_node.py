#!/usr/bin/env python3
"""A request to resolve the new head of a lane ends the node if a lookup for the former head is still in flight.

1. Three nodes. A stream has two obligations for one target. The provider is slow: it holds the first request.
2. The partition's leader is paused until a new leader starts a lookup for the first obligation, which is slow too.
3. The provider answers the request, and the former leader forwards the reply: the first obligation is fulfilled.
4. An operator asks to resolve the second obligation, which shows `call_in_flight`. The provider answers the lookup.

Expected: the request is refused with 409, no node exits, and both obligations are fulfilled once.
Without the trigger, step 4 has no request to resolve.
"""
import signal
import sys
import threading

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

STREAM = "project"
effects: list[str] = []
send_released, lookup_released = threading.Event(), threading.Event()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "lookup":
        lookup_released.wait(60)
        return effects_support.create_state_response("applied" if call.key in effects else "absent")
    if call.key not in effects:
        effects.append(call.key)
    send_released.wait(60)
    return effects_support.create_state_response("applied")


def count_calls(kind: str) -> int:
    return sum(call.kind == kind for call in provider.calls)


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"lookup_lag": "500ms", "request_lifetime": "2m"}
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration(contract, call_timeout="60s")}, 3
    )
    deployment.append_events(STREAM, [effects_support.create_event(name, "payments") for name in ("first", "second")])
    support.require_precondition(support.wait_until(lambda: count_calls("send"), 30), "the first request arrives")
    first = effects_support.list_obligations(deployment, STREAM, "open")[0]
    leader = deployment.request_json(f"/v1/obligations/{first['obligation_id']}")["attempts"][0]["node"]
    leader_process = next(node["child"] for node in deployment.nodes if node["name"] == leader)
    leader_process.send_signal(signal.SIGSTOP)
    support.require_precondition(support.wait_until(lambda: count_calls("lookup"), 30), "a new leader starts a lookup")
    send_released.set()
    leader_process.send_signal(signal.SIGCONT)
    support.require_precondition(
        support.wait_until(lambda: effects_support.list_outcomes(deployment, STREAM), 20),
        "the former leader's reply is committed",
    )
    (second,) = effects_support.list_obligations(deployment, STREAM, "open")
    print(f"the second obligation waits as {second['waiting_reason']}")
    threading.Timer(1, lookup_released.set).start()
    status = None
    if scenario.HAS_TRIGGER:
        status, _ = deployment.send_request(
            f"/v1/obligations/{second['obligation_id']}/resolve", b'{"outcome":"expired"}'
        )
    support.wait_until(deployment.list_exited_nodes, 10)
    for node in deployment.list_exited_nodes():
        lines = node["child"].log_file.read_text(errors="replace").splitlines()
        index = next((index for index, line in enumerate(lines) if "cannot continue" in line), len(lines) - 5)
        print(
            f"{node['name']} exited with {node['child'].returncode}:",
            *(line[:200] for line in lines[index : index + 6]),
            sep="\n",
        )
    exit_count = len(deployment.list_exited_nodes())
    support.wait_until(lambda: len(effects_support.list_outcomes(deployment, STREAM)) == 2, 20)
    outcomes = effects_support.list_outcomes(deployment, STREAM)
scenario.finish_check(
    exit_count == 0 and outcomes == ["fulfilled"] * 2,
    f"expected 0 node exits; actual {exit_count}, status of the request {status}, outcomes {outcomes}",
    {},
)
