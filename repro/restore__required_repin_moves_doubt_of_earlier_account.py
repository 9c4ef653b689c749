#!/usr/bin/env python3
"""The repin that every restore requires also moves a doubt from before a change of accounts, and charges twice.

1. Account A applies a charge, but its replies are lost. The secret is then replaced by that of account B, for good.
   The doubt stays pinned to A. A later charge is fulfilled at B, and a third one is recorded during a pause.
2. A backup is taken and restored. The secret has selected B since well before the backup, so if the third charge
   waits for a repin, the operator runs `providers repin`, as step 4 of docs/operations.md says, and resumes.

Expected: one effect for each event. Without the trigger, the first charge is answered before the secret is replaced.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, wait_until

effects = set()  # of the event id, the account and the key


def handle_call(call: effects_support.Call) -> effects_support.Response:
    account = call.token[0]
    effects.add((call.body["payload"]["event_id"], account, call.key))
    return (500, {}) if account == "A" and scenario.HAS_TRIGGER else effects_support.create_state_response("applied")


def list_accounts(event_id: str) -> list[str]:
    return sorted(effect[1] for effect in effects.copy() if effect[0] == event_id)


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def request_charge(event_id: str) -> None:
    cluster.append_events(event_id, [effects_support.create_event(event_id, "payments", event_id)])
    require_precondition(wait_until(lambda: effects_support.list_obligations(cluster, event_id), 30), "it is recorded")


provider = effects_support.ScriptedProvider(handle_call)
with create_cluster() as cluster:
    token_file = cluster.directory / "provider-token"
    token_file.write_text("A-0123456789abcdef")
    cluster.write_providers(
        {"payments": provider.get_configuration({"key_retention": "24h"}, token=f"file:{token_file}")}
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    request_charge("first")
    require_precondition(wait_until(lambda: list_accounts("first"), 30), "A applies the first charge")
    token_file.write_text("B-0123456789abcdef")
    time.sleep(6)  # Every leader reads the new secret.
    request_charge("second")
    require_precondition(wait_until(lambda: list_accounts("second") == ["B"], 40), "B applies the second charge")
    cluster.request_json("/v1/providers/payments/pause", {})
    request_charge("third")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])
    require_precondition(list_accounts("first") == ["A"], "only A has the first charge")

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    if effects_support.list_obligations(cluster, "third")[0]["outdated_settings"]:
        effects_support.run_operator_command(cluster, "providers", "repin", "payments")
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: list_accounts("third") == ["B"], 40), "B applies the third charge")
    wait_until(lambda: effects_support.list_outcomes(cluster, "first"), 20)
    accounts = list_accounts("first")
scenario.finish_check(accounts == ["A"], f"expected the first charge at account A only; actual {accounts}", {})
