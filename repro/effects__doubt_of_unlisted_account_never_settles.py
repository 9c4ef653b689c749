#!/usr/bin/env python3
"""After a node is killed, obligations of an unlisted account stay open although the account has been added.

docs/reference/configuration.md#accounts: such an obligation "waits as `misconfigured` until the account is added".

1. One node, and a provider with keys and one token. 200 obligations name 200 accounts that are not listed yet.
2. The node is killed with SIGKILL and started again, up to 12 times, until an attempt is left open. No request was made.
3. The accounts are added, each with only a rate limit. An obligation that stays open is repinned.

Expected: all obligations are fulfilled within 45 s.
Without the trigger, the node is not killed.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

ACCOUNTS = [f"account-{index}" for index in range(200)]


def create_configuration(accounts: list[str]) -> dict:
    return {
        "chat": provider.get_configuration(
            {"key_retention": "24h"},
            token=f"file:{token_file}",
            accounts={name: {"rate_limit": "10/s"} for name in ["acme", *accounts]},
        )
    }


def list_obligations(state: str) -> list[dict]:
    return deployment.request_json(f"/v1/obligations?state={state}&limit=1000")["obligations"]


scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
with scenario.create_deployment() as deployment:
    token_file = deployment.directory / "chat-token"
    token_file.write_text("chat-token-value")
    effects_support.start_deployment(deployment, create_configuration([]))
    for future in [
        deployment.submit_event(name, effects_support.create_event("post", "chat", account=name)) for name in ACCOUNTS
    ]:
        future.result()
    support.require_precondition(
        support.wait_until(lambda: len(list_obligations("open")) == len(ACCOUNTS), 30), "all are recorded"
    )
    for _ in range(12 if scenario.HAS_TRIGGER else 0):
        node = deployment.nodes[0]
        node["child"].kill()
        node["child"].wait()
        deployment.restart_node(node)
        support.require_precondition(deployment.wait_until_ready(60), "the node is ready")
        time.sleep(1)
        if list_obligations("in_doubt"):
            break
    support.require_precondition(not provider.calls, "no request was made")
    support.require_precondition(
        deployment.apply_providers(create_configuration(ACCOUNTS)).returncode == 0, "the accounts are added"
    )
    support.wait_until(lambda: not list_obligations("open"), 15)
    statuses = collections.Counter(
        deployment.send_request(f"/v1/obligations/{item['obligation_id']}/repin", b"{}")[0]
        for item in list_obligations("open")
    )
    support.wait_until(lambda: not list_obligations("open"), 30)
    remaining = list_obligations("open")
    for item in remaining[:1]:
        details = deployment.request_json(f"/v1/obligations/{item['obligation_id']}")
        print(
            f"waits as {details['waiting_reason']} after {details['attempt_count']} attempts: {details['evidence'][-1]['message']}"
        )
scenario.finish_check(
    not remaining,
    f"expected 0 open obligations; actual {len(remaining)} of {len(ACCOUNTS)}, " f"statuses of repin {dict(statuses)}",
    {},
)
