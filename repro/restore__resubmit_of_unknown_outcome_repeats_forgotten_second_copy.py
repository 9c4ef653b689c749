#!/usr/bin/env python3
"""After a second restore, the resubmit of an ordinary outcome_unknown misses a forgotten second copy, and charges twice.

1. A provider with keys and a lookup is down. The operator ends the charge as outcome_unknown, and takes a backup.
2. The backup is restored. The provider has no charge, so the operator resolves it as expired, and resubmits it.
   The copy is withheld, so the operator resubmits that, as docs/effect-protocol.md says. The customer is charged.
3. The backup is restored again, and the operator resubmits the charge.

Expected: one charge. Without the trigger, step 2 omits the restore, and the repeat has the key of the forgotten copy.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, wait_until

CONTRACT = {"key_retention": "24h", "request_lifetime": "2s", "lookup_lag": "0s"}
applied_keys = set()
is_provider_down = True


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if is_provider_down:
        return 500, {}
    if call.kind == "send":
        applied_keys.add(call.key)
    return effects_support.create_state_response("applied" if call.key in applied_keys else "absent")


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def restore_backup() -> None:
    cluster.terminate_nodes([1])
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")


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
    cluster.append_events("project", [effects_support.create_event("order", "payments")])
    require_precondition(wait_until(lambda: provider.calls, 30), "the charge is sent")
    cluster.request_json("/v1/providers/payments/pause", {})
    run_action("resolve", "--failed", "outcome_unknown")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])
    is_provider_down = False
    start_node()

    if scenario.HAS_TRIGGER:
        restore_backup()
    cluster.resume_provider("payments")
    run_action("resolve", "--expired")
    if run_action("resubmit") == "outcome_unknown":
        require_precondition(not applied_keys, "the provider has no charge under any key")
        run_action("resubmit")
    require_precondition(len(applied_keys) == 1, "the customer is charged")

    restore_backup()
    cluster.resume_provider("payments")
    outcome = run_action("resubmit")
scenario.finish_check(
    len(applied_keys) == 1, f"expected 1 charge; actual {len(applied_keys)}, last outcome {outcome}", {}
)
