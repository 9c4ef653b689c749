#!/usr/bin/env python3
"""After a second restore, the repeat of a forgotten resubmit gets a new key, and charges twice.

1. A charge is cancelled, and the cluster is restored. The resubmit of the charge is withheld as outcome_unknown.
2. The provider has no charge, so the operator resolves the withheld copy as expired. The next backup is taken.
3. The operator resubmits the copy, as docs/effect-protocol.md says, and the customer is charged.
4. The second backup is restored, and the operator repeats the lost resubmit.

Expected: one charge. Without the trigger, the second backup precedes the first resubmit, and the repeat stops at its withheld copy.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, wait_until

CONTRACT = {"key_retention": "24h", "request_lifetime": "2s", "lookup_lag": "0s"}
applied_keys = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        applied_keys.add(call.key)
    return effects_support.create_state_response("applied" if call.key in applied_keys else "absent")


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def back_up_node(name: str) -> None:
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1], name)
    start_node()


def restore_node(name: str, expected_recovery_count: int) -> None:
    cluster.terminate_nodes([1])
    cluster.restore_nodes([1], name)
    start_node()
    require_precondition(cluster.get_recovery_count() == expected_recovery_count, "the restore is detected")
    cluster.resume_provider("payments")


def run_action(action: str, *options: str) -> str:
    """Applies the action to the newest obligation, and returns the newest outcome once none is open."""
    obligation_id = effects_support.list_obligations(cluster, "project")[-1]["obligation_id"]
    effects_support.run_operator_command(cluster, "obligations", action, obligation_id, *options)
    is_settled = wait_until(lambda: not effects_support.list_obligations(cluster, "project", "open"), 60)
    require_precondition(is_settled, "each obligation settles")
    return effects_support.list_outcomes(cluster, "project")[-1]


provider = effects_support.ScriptedProvider(handle_call)
with create_cluster() as cluster:
    cluster.write_providers(
        {"payments": provider.get_configuration(CONTRACT, call_timeout="2s", max_sender_pause="5s")}
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_events("project", [effects_support.create_event("order", "payments")])
    require_precondition(
        wait_until(lambda: effects_support.list_obligations(cluster, "project"), 30), "the charge is recorded"
    )
    run_action("cancel")
    back_up_node("first")
    restore_node("first", 1)

    backup_name = "before-resubmit"
    back_up_node(backup_name)
    if run_action("resubmit") == "outcome_unknown":
        require_precondition(not applied_keys, "the finding is true")
        run_action("resolve", "--expired")
        if scenario.HAS_TRIGGER:
            backup_name = "after-resubmit"
            back_up_node(backup_name)
        run_action("resubmit")
    require_precondition(len(applied_keys) == 1, "the customer is charged")

    restore_node(backup_name, 2)
    outcome = run_action("resubmit")
scenario.finish_check(
    len(applied_keys) == 1, f"expected 1 charge; actual {len(applied_keys)}, last outcome {outcome}", {}
)
