#!/usr/bin/env python3
"""`resubmit` accepts the copy of an obligation whose original is known to have taken effect, and duplicates the effect.

Steps, on one node, with a provider that has only request_lifetime:
1. The provider applies a charge, and the connection closes without a response. The charge ends as outcome_unknown.
2. The provider is paused, and the operator resubmits the charge.
3. The operator finds the effect at the provider, records that with `resolve --fulfilled`, and cancels the unsent copy.
4. The provider is resumed. `resubmit` is run for the expired copy, as by somebody who resubmits every expired obligation.

Expected: step 4 is refused ("The obligation took effect"), and the provider observes one charge.
Without the trigger, step 2 and the cancel are omitted, and step 4 names the original.
"""
import undo_support
from undo_support import support

STREAM = "project-1"
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'


def create_response(request: support.Request) -> bytes | None:
    response = provider.apply_effect(request)
    return response if len(provider.requests) > 1 else None


def get_last_obligation_id() -> str:
    return deployment.read_data(STREAM, support.RECORDED)[-1]["obligation_id"]


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    deployment.start_nodes(
        {"payments": provider.get_configuration(contract={"request_lifetime": "3s"}, call_timeout="2s")}
    )
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    settled = support.wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 40)
    support.require_precondition(
        settled and settled[0].get("reason") == "outcome_unknown" and len(provider.effects) == 1,
        f"the charge is applied, and ends as outcome_unknown: {settled}",
    )
    original_id = get_last_obligation_id()
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "obligations", "resubmit", original_id)
    undo_support.run_cli(deployment, "obligations", "resolve", original_id, "--fulfilled")
    if undo_support.HAS_TRIGGER:
        deployment.run_command("obligations", "cancel", get_last_obligation_id())
    undo_support.run_cli(deployment, "providers", "resume", "payments")
    resubmit = deployment.run_command("obligations", "resubmit", get_last_obligation_id())
    print(f"resubmit exited with {resubmit.returncode}:", *(resubmit.stdout + resubmit.stderr).split()[:30])
    support.wait_until(lambda: len(provider.effects) > 1, 8)
    actual = (resubmit.returncode, len(provider.effects))

support.blackbox.finish(actual == (1, 1), f"(exit code of resubmit, charges): expected (1, 1), actual {actual}")
