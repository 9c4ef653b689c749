#!/usr/bin/env python3
"""A worker of 0.1.0 is accepted by upgraded nodes, and silently discards the obligations of a rerun.

It needs PREVIOUS_LAUNCHER, the bin/surety of f51b94a. It follows docs/guides/bad-deploys.md: the charges of version 1 are
cancelled, version 2 is deployed on the workers' installed release, and the events are run again.

Expected: each customer is charged once, at the latest after the workers are upgraded and the rerun is requested again.
With --without-trigger, version 2 runs on a worker of the current release from the start.
"""
import os
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, run_cli, support
from support import require_precondition, wait_until

STREAMS = [f"project-{index}" for index in range(5)]
PREVIOUS_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(PREVIOUS_LAUNCHER, "PREVIOUS_LAUNCHER is set")


def compile_version(version: int) -> str:
    return compile_processor(
        deployment,
        version,
        ["invoice"],
        f'context.recordObligation(Obligation.of("payments", "customer", Map.of("version", {version})));',
    )


def run_rerun() -> list:
    lines = run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    wait_until(lambda: len(provider.effects) == len(STREAMS), 10)
    return lines


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = deploy_version(deployment, compile_version(1), 1)
    run_cli(deployment, "providers", "pause", "payments")
    for stream in STREAMS:
        deployment.append_event(stream, "invoice-1", "invoice")
        deployment.wait_until_processed(stream)
    run_cli(deployment, "processors", "cancel-obligations", "billing")
    run_cli(deployment, "providers", "resume", "payments")
    support.stop_process(worker)

    class_directory = compile_version(2)
    launcher, blackbox.LAUNCHER = blackbox.LAUNCHER, PREVIOUS_LAUNCHER if HAS_TRIGGER else blackbox.LAUNCHER
    worker = deployment.start_worker(class_directory)
    blackbox.LAUNCHER = launcher
    wait_until(
        lambda: worker.poll() is not None or find_processor(deployment)["version"] == 2, 30
    )  # a fix may refuse the worker
    first_totals = run_rerun()[-1]

    support.stop_process(worker)
    deploy_version(deployment, class_directory, 2)
    refusals = sorted({line["refusal"] for line in run_rerun()[:-1]})
    charge_count = len(provider.effects)
blackbox.finish(
    charge_count == len(STREAMS),
    f"expected {len(STREAMS)} charges; actual {charge_count}. "
    f"The rerun reported {first_totals}, and its repetition on a current worker {refusals}",
)
