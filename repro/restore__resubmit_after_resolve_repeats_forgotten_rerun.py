#!/usr/bin/env python3
"""After a restore, the resubmit of an obligation that an operator resolved as expired repeats a forgotten rerun.

1. A charge is open in the backup. It is then cancelled, and a rerun of its event charges the customer.
2. The backup is restored, and the charge is in doubt. The provider never saw its key, so the operator resolves it as expired.
3. The operator resubmits it.

Expected: one charge. Without the trigger, the operator cancels the charge instead of resolving it.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

CONTRACT = {"key_retention": "24h", "request_lifetime": "2s", "lookup_lag": "0s"}
applied_keys = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        applied_keys.add(call.key)
    return effects_support.create_state_response("applied" if call.key in applied_keys else "absent")


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_outcomes(count: int) -> list[str]:
    is_settled = wait_until(lambda: len(effects_support.list_outcomes(cluster, "project")) >= count, 60)
    require_precondition(is_settled, f"{count} obligations settle")
    return effects_support.list_outcomes(cluster, "project")


provider = effects_support.ScriptedProvider(handle_call)
with create_cluster() as cluster:
    cluster.write_providers(
        {"payments": provider.get_configuration(CONTRACT, call_timeout="2s", max_sender_pause="5s")}
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_events("project", [effects_support.create_event("order", "payments")])
    (charge,) = wait_until(lambda: effects_support.list_obligations(cluster, "project"), 30)
    charge_id = charge["obligation_id"]
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    effects_support.run_operator_command(cluster, "obligations", "cancel", charge_id)
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: cluster.request_json("/v1/cluster")["workers"], 30), "the worker connects")
    cluster.request_json("/v1/processors/options/rerun?since=2020-01-01T00:00:00Z", {})
    require_precondition(wait_for_outcomes(2) == ["expired", "fulfilled"], "the rerun charges the customer")
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    time.sleep(10)  # Exceeds request_lifetime plus max_sender_pause.
    action = ["resolve", charge_id, "--expired"] if scenario.HAS_TRIGGER else ["cancel", charge_id]
    effects_support.run_operator_command(cluster, "obligations", *action)
    cluster.resume_provider("payments")
    wait_for_outcomes(1)
    effects_support.run_operator_command(cluster, "obligations", "resubmit", charge_id)
    outcomes = wait_for_outcomes(2)
scenario.finish_check(len(applied_keys) == 1, f"expected 1 charge; actual {len(applied_keys)}, outcomes {outcomes}", {})
