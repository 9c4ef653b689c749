#!/usr/bin/env python3
"""A restart with a file in which another provider has changed undoes `providers apply` and half of `providers limit`.

docs/guides/operations.md#changing-providers: "a restart never undoes `surety providers pause`, `limit` or `apply`. A changed file
replaces the providers that it changes; a pause stays, and so does an operator's limit unless the file changes that limit."

1. A node starts with the providers payments (old URL) and chat (rate_limit 200/s, concurrency 50).
2. The operator applies a configuration in which payments has a new URL and mail is added, and limits chat to 5/s.
3. In the node's file, only the concurrency of chat changes, to 40. The node restarts.
4. One obligation for payments is recorded.

Expected: it is sent to the new URL, mail still exists, and chat is still limited to 5/s.
Without the trigger, the node's file does not change.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def create_configuration(payments_path: str, chat_concurrency: int, *other_names: str) -> dict:
    contract = {"key_retention": "24h"}
    return {
        "payments": provider.get_configuration(contract, payments_path),
        "chat": provider.get_configuration(contract, "chat", rate_limit="200/s", concurrency=chat_concurrency),
        **{name: provider.get_configuration(contract, name) for name in other_names},
    }


def read_providers() -> dict:
    return {item["name"]: item for item in deployment.request_json("/v1/providers")["providers"]}


scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, create_configuration("old-url", 50))
    support.require_precondition(
        deployment.apply_providers(create_configuration("new-url", 50, "mail")).returncode == 0,
        "the configuration is applied",
    )
    effects_support.run_operator_command(deployment, "providers", "limit", "chat", "--rate", "5/s")
    deployment.stop_nodes(deployment.nodes)
    if scenario.HAS_TRIGGER:
        deployment.write_providers(create_configuration("old-url", 40))
    deployment.restart_node(deployment.nodes[0])
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready")
    support.wait_until(lambda: read_providers()["chat"]["limit"]["concurrency"] == 40, 8)
    deployment.append_events("project", [effects_support.create_event("charge", "payments")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 60), "the request arrives")
    providers = read_providers()
actual = {
    "payments_path": provider.calls[0].path_prefix,
    "mail_removed": providers["mail"]["removed"],
    "chat_rate": providers["chat"]["limit"]["rate"],
}
expected = {"payments_path": "new-url", "mail_removed": False, "chat_rate": "5/s"}
scenario.finish_check(actual == expected, f"expected {expected}; actual {actual}", {})
