#!/usr/bin/env python3
"""A keyless provider answers every lookup, and its obligation still ends as outcome_unknown.

The provider has request_lifetime 3s, lookup_lag 500ms, max_sender_pause 20s and doubt_timeout 15s. That is the
default max_sender_pause of 10 min with a doubt_timeout of 5 or 10 min, scaled down.

Steps, on three nodes:
1. One obligation is sent. The provider neither applies nor answers that request.
2. The sending node is killed during the call, and stays down.
3. The provider answers every lookup at once, with absent, and would apply a resend.

Expected (docs/guarantees.md#providers: outcome_unknown only if "no lookup is answered until doubt_timeout"):
once the attempt has lapsed, one lookup proves absence, and the obligation is resent and fulfilled.
A configuration that cannot achieve this may be refused instead.
Without the trigger, doubt_timeout is 60s.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

first_send = threading.Event()
lookup_times: list[float] = []


def handle_send(call: scenario.Call) -> scenario.Response:
    if first_send.is_set():
        return deployment.provider.apply_effect(call)
    first_send.set()
    return None


def handle_lookup(key: str) -> scenario.Response:
    lookup_times.append(time.monotonic())
    return deployment.provider.look_up_key(key)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.provider.handle_send, deployment.provider.handle_lookup = handle_send, handle_lookup
    deployment.start_nodes(deployment.provider.get_configuration("keyless"), 3)
    result = deployment.apply_providers(
        deployment.provider.get_configuration(
            "keyless", max_sender_pause="20s", doubt_timeout="15s" if scenario.HAS_TRIGGER else "60s"
        )
    )
    if result.returncode and "doubt_timeout" in result.stderr:
        scenario.finish_check(
            True, "expected: fulfilled or a refused configuration, actual: a refused configuration", {}
        )
    support.require_precondition(result.returncode == 0, f"the configuration is applied: {result.stderr}")
    deployment.start_workers(1)
    deployment.append_events("project-1", [scenario.create_request("message-1", "keyless", "general")])
    support.require_precondition(first_send.wait(30), "the obligation is sent")
    obligation = deployment.request_json("/v1/streams/project-1/obligations")["obligations"][0]
    sender = next(node for node in deployment.nodes if node["name"] == obligation["attempts"][0]["node"])
    sender["child"].kill()
    deployment.nodes.remove(sender)
    settled = support.wait_until(lambda: deployment.read_data("project-1", support.SETTLED), 100)
    support.require_precondition(settled and lookup_times, "the obligation is looked up and settles within 100 s")
outcome = settled[0].get("reason") or settled[0]["outcome"]
scenario.finish_check(
    outcome == "fulfilled",
    f"expected: fulfilled with 1 effect, actual: {outcome} with "
    f"{len(deployment.provider.effects)} effects, after {len(lookup_times)} lookups that were all answered",
    {},
)
