#!/usr/bin/env python3
"""While a provider's `url` and `token` are changed together, the former token is sent to the new URL.

1. One node, and 100 obligations a second. Two servers stand for two vendors, each with a token of its own.
2. `PUT /v1/providers` (as `surety providers apply`) switches between {url A, token A} and {url B, token B}, up to 60 times.

Expected: each server receives only its own token.
Without the trigger, the load stops before each change.
"""
import http.client
import json
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

CHANGE_COUNT = 60 if scenario.HAS_TRIGGER else 20


def create_handler(token: str):
    return lambda call: effects_support.create_state_response("applied") if call.token == token else (401, {})


def create_configuration(name: str) -> dict:
    token_file = deployment.directory / name
    token_file.write_text(name)
    return {"payments": servers[name].get_configuration({"key_retention": "24h"}, token=f"file:{token_file}")}


def list_foreign_calls() -> list[str]:
    return [
        f"{call.token} at the server of {name}"
        for name, server in servers.items()
        for call in server.calls
        if call.token != name
    ]


def send_events() -> None:
    index = 0
    while not is_finished.wait(0.01):
        if is_loaded.is_set():
            deployment.submit_event(
                f"project-{index % 50}", effects_support.create_event(f"event-{index}", "payments", f"customer-{index}")
            )
            index += 1


def apply_configuration(name: str) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=30)
    connection.request(
        "PUT",
        "/v1/providers",
        json.dumps(support.blackbox.create_configuration(create_configuration(name))),
        {"Authorization": f"Bearer {deployment.token}"},
    )
    support.require_precondition(connection.getresponse().status == 200, "the configuration is accepted")
    connection.close()


scenario.prepare_check()
servers = {
    name: effects_support.ScriptedProvider(create_handler(name), port_offset)
    for name, port_offset in (("token-a", 1), ("token-b", 2))
}
is_loaded, is_finished = threading.Event(), threading.Event()
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, create_configuration("token-a"))
    threading.Thread(target=send_events, daemon=True).start()
    is_loaded.set()
    support.require_precondition(support.wait_until(lambda: len(servers["token-a"].calls) > 200, 60), "requests arrive")
    change_count = 0
    while change_count < CHANGE_COUNT and not list_foreign_calls():
        if not scenario.HAS_TRIGGER:
            is_loaded.clear()
            support.wait_until(
                lambda: sum(len(server.calls) for server in servers.values()) >= len(deployment.appends), 5
            )
        apply_configuration("token-a" if change_count % 2 else "token-b")
        change_count += 1
        time.sleep(0 if scenario.HAS_TRIGGER else 1)
        is_loaded.set()
        time.sleep(1)
    is_finished.set()
    foreign_calls = list_foreign_calls()
scenario.finish_check(
    not foreign_calls,
    f"expected no request with the other server's token; actual {len(foreign_calls)} "
    f"after {change_count} changes {sorted(set(foreign_calls))}",
    {},
)
