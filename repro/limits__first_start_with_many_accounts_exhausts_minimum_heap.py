#!/usr/bin/env python3
"""Three new nodes with the documented minimum heap start with a provider file of 60,000 accounts in --config.
The documentation asks for 4 KiB of heap for each account, which 256 MiB has.

Expected: the nodes become ready, and none exits.
Without the trigger, the nodes start with one account, and `providers apply` adds the others.
"""
import os

import limits_support
import scenario
import support

ACCOUNT_COUNT = 60_000
NODE_COUNT = 3
TIMEOUT_S = 45


def create_providers(account_count: int) -> dict:
    accounts = {f"s{index}": {"token": "env:CHAT_TOKEN", "rate_limit": "50/s"} for index in range(account_count)}
    return deployment.provider.get_configuration("chat", accounts=accounts)


def are_nodes_ready() -> bool:
    return all(map(support.is_ready, deployment.nodes))


scenario.prepare_check()
os.environ["CHAT_TOKEN"] = "mock-token"
with scenario.create_deployment() as deployment:
    limits_support.set_node_options(deployment, "-Xmx256m")
    deployment.write_providers(create_providers(ACCOUNT_COUNT if scenario.HAS_TRIGGER else 1))
    deployment.nodes = [
        deployment.start_node(f"node-{index + 1}", support.API_PORT + index, support.format_peers(NODE_COUNT))
        for index in range(NODE_COUNT)
    ]
    scenario.wait_until(lambda: limits_support.list_exited_nodes(deployment) or are_nodes_ready(), TIMEOUT_S)
    if not scenario.HAS_TRIGGER:
        path = deployment.write_providers(create_providers(ACCOUNT_COUNT), "large.yaml")
        result = deployment.run_command("providers", "apply", path)
        scenario.require_precondition(result.returncode == 0, f"the file is applied: {result.stderr}")
    scenario.wait_until(lambda: limits_support.list_exited_nodes(deployment), 10)
    exits = [limits_support.describe_exit(node["child"]) for node in limits_support.list_exited_nodes(deployment)]
    is_ready = not exits and scenario.wait_until(are_nodes_ready, 5)
scenario.finish_check(is_ready, f"expected ready nodes and no exit, actual is_ready={is_ready} exits={exits}", {})
