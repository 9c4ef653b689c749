#!/usr/bin/env python3
"""Version 7 of a processor has recorded a wrong charge, which waits at a paused provider. The operator runs
`processors cancel-obligations billing --version 7`, with the option that `processors rollout` has. If that succeeds,
the operator resumes the provider.

Expected: the command cancels the charge, or exits with an error. Without the trigger, it has --processor-version.
"""
import sdks_support
import support

SOURCE = """
from surety import processor, run_worker

@processor(id="billing", start="earliest", version=7)
async def billing(event, context):
    context.record_obligation(provider="payments", target="customer", payload="wrong amount")

run_worker([billing])
"""

with sdks_support.create_cluster() as cluster:
    deployment = cluster.deployment
    sdks_support.Project(cluster, "python", SOURCE).start_worker()
    support.require_precondition(deployment.run_command("providers", "pause", "payments").returncode == 0, "a pause")
    cluster.process_event("project-1", "billing", "invoice.due")
    option = "--version" if sdks_support.HAS_TRIGGER else "--processor-version"
    result = deployment.run_command("processors", "cancel-obligations", "billing", option, "7")
    support.require_precondition(result.returncode == 0 or sdks_support.HAS_TRIGGER, f"a cancellation: {result.stderr}")
    effects = []
    if result.returncode == 0:
        resumption = deployment.run_command("providers", "resume", "payments")
        support.require_precondition(resumption.returncode == 0, "the provider resumes")
        effects = cluster.list_effects("project-1")
sdks_support.finish_check(
    not effects,
    f"expected an error or no effect, actual status {result.returncode}, output {result.stdout!r}, effects {effects}",
)
