#!/usr/bin/env python3
"""A provider with only keys answers 200 with a result whose own `state` is "CA", so the obligation stays in doubt.

The operator reads the obligation, sets `applied_states`, and runs `surety providers repin`.

Expected: the obligation names the state and the setting, then waits as outdated_settings, and then is fulfilled.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

server = mocks.MockServer(lambda request: mocks.encode_json(200, {"id": 1, "state": "CA"}))
provider = {"connector": "http", "url": server.url, "contract": {"key_retention": "24h"}}


def describe_obligations():
    return json.dumps(mocks.list_open_obligations(deployment, "address"))


with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, {"crm": provider})
    mocks.request_effect(deployment, "address", "crm", "customer", {})
    names_setting = support.wait_until(lambda: "applied_states does not list" in describe_obligations(), 20)
    deployment.apply_providers({"crm": {**provider, "applied_states": "*"}})
    awaits_repin = support.wait_until(lambda: "outdated_settings" in describe_obligations(), 45)
    deployment.run_command("providers", "repin", "crm")
    outcomes = mocks.describe_outcomes(mocks.wait_for_outcomes(deployment, "address", 1, 40))
support.blackbox.finish(
    bool(names_setting and awaits_repin) and outcomes == ["fulfilled"], f"{names_setting=} {awaits_repin=} {outcomes=}"
)
