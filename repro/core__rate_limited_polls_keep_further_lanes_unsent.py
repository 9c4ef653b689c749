#!/usr/bin/env python3
"""Pending jobs whose polls wait for a rate limit keep a full lane table, and further lanes are not sent.

1. A node has a heap of 256 MiB. Names of 1,000 bytes make each lane count 8 times, which only shortens the check.
2. A stream requests 4,200 long jobs, each for another target. The provider answers `pending`, and allows 100 calls/s.

Expected: every job is sent. Without the trigger, the provider has no rate limit.
"""
import os
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

JOB_COUNT = 4200
sent_keys: set[str] = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        sent_keys.add(call.key)
    return effects_support.create_state_response("pending")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    heap_option = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx256m"
    deployment.command_prefixes["node-1"] = ["env", f"SURETY_JAVA_OPTS={heap_option}"]
    limit = {"rate_limit": "100/s"} if scenario.HAS_TRIGGER else {}
    contract = {"key_retention": "24h", "lookup_lag": "0s"}
    configuration = provider.get_configuration(contract, poll_interval="15s", concurrency=16, **limit)
    effects_support.start_deployment(deployment, {"jobs": configuration})
    effects = [{"provider": "jobs", "target": f"{index:01000}"} for index in range(JOB_COUNT)]
    for start in range(0, JOB_COUNT, 500):
        event = {"id": f"jobs-{start}", "type": "options.requested", "data": {"effects": effects[start : start + 500]}}
        deployment.append_events("p" * 1000, [event])
    support.require_precondition(support.wait_until(lambda: sent_keys, 60), "a job is sent")
    sent_count = 0
    while sent_count < JOB_COUNT and support.wait_until(lambda: len(sent_keys) > sent_count, 45):
        sent_count = len(sent_keys)
scenario.finish_check(sent_count == JOB_COUNT, f"expected {JOB_COUNT} sent jobs; actual {sent_count}", {})
