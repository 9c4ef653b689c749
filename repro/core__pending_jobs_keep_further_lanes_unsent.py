#!/usr/bin/env python3
"""Accepted obligations fill a provider's part of the lane table, and its further lanes are not sent while they run.

1. A node with a heap of 256 MiB has 16 providers, of which 15 are unused.
2. One event requests 1,500 long jobs, each for another target. The provider answers `pending`, and has no limit.

Expected: every job is sent. Without the trigger, the unused providers are not configured.
Options: --heap-mib N, --providers N, --jobs N.
"""
import os
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support


def get_option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


JOB_COUNT = get_option("--jobs", 1500)
PROVIDER_COUNT = get_option("--providers", 16) if scenario.HAS_TRIGGER else 1
sent_targets: set[str] = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        sent_targets.add(call.body["target"])
    return effects_support.create_state_response("pending")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    heap_option = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx{get_option('--heap-mib', 256)}m"
    deployment.command_prefixes["node-1"] = ["env", f"SURETY_JAVA_OPTS={heap_option}"]
    contract = {"key_retention": "24h", "lookup_lag": "0s"}
    configuration = provider.get_configuration(contract, poll_interval="15s", concurrency=16)
    effects_support.start_deployment(deployment, {f"jobs-{index}": configuration for index in range(PROVIDER_COUNT)})
    effects = [{"provider": "jobs-0", "target": f"sandbox-{index}"} for index in range(JOB_COUNT)]
    for start in range(0, JOB_COUNT, 5000):
        event = {"id": f"jobs-{start}", "type": "options.requested", "data": {"effects": effects[start : start + 5000]}}
        deployment.append_events("project", [event])
    support.require_precondition(support.wait_until(lambda: sent_targets, 60), "a job is sent")
    sent_count = 0
    while sent_count < JOB_COUNT and support.wait_until(lambda: len(sent_targets) > sent_count, 25):
        sent_count = len(sent_targets)
    reasons = {
        item["waiting_reason"]
        for item in deployment.request_json("/v1/streams/project/obligations?limit=10000")["obligations"]
        if item["target"] not in sent_targets
    }
scenario.finish_check(
    sent_count == JOB_COUNT, f"expected {JOB_COUNT} sent jobs; actual {sent_count}, the others wait as {reasons}", {}
)
