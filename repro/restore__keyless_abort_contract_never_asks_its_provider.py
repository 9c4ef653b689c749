#!/usr/bin/env python3
"""After a restore, the contract `request_lifetime` with `abort` blocks each restored lane for doubt_timeout, without a call.

docs/effect-protocol.md, R4: a doubt "whose attempts have lapsed under a contract without keys" is aborted, and after a
restore "the rules above resolve that doubt".

1. The backup has an unsent charge. The node runs on, and the provider applies it.
2. The backup is restored, and the provider is resumed. It would answer an abort with `applied`.

Expected: `fulfilled` within 60 s. With --without-trigger, the operator cancels the charge, which causes the abort.
"""
import sys

sys.dont_write_bytecode = True
import effects_support
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "billing"
key_states: dict[str, str] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    state = key_states.setdefault(call.key, "applied" if call.kind == "send" else "aborted")
    return effects_support.create_state_response(state)


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


with create_cluster() as cluster:
    provider = effects_support.ScriptedProvider(handle_call)
    contract = {"request_lifetime": "2s", "abort": True}
    cluster.write_providers(
        {"payments": provider.get_configuration(contract, call_timeout="2s", max_sender_pause="2s")}
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_events(STREAM, [effects_support.create_event("charge", "payments")])
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: effects_support.list_outcomes(cluster, STREAM), 60), "the charge settles")
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    if not scenario.HAS_TRIGGER:
        (charge,) = effects_support.list_obligations(cluster, STREAM)
        effects_support.run_operator_command(cluster, "obligations", "cancel", charge["obligation_id"])
    cluster.resume_provider("payments")
    outcomes = wait_until(lambda: effects_support.list_outcomes(cluster, STREAM), 60)
    reasons = [item.get("waiting_reason") for item in effects_support.list_obligations(cluster, STREAM, "open")]
scenario.finish_check(
    outcomes == ["fulfilled"],
    f"expected ['fulfilled']; actual {outcomes}, waiting {reasons}, calls {[call.kind for call in provider.calls]}",
    {},
)
