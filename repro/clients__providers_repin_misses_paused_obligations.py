#!/usr/bin/env python3
"""An obligation in doubt waits as outdated_settings after its provider's URL has changed.

The operator pauses the provider, runs `surety providers repin`, and resumes it.

Expected: the obligation is repinned and fulfilled within 15 s, or the command fails. Without the trigger, there is no pause.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

server = mocks.MockServer(lambda request: mocks.encode_json(200 if request.path == "/new" else 502, {}))


def create_providers(path):
    return {"billing": {"connector": "http", "url": server.url + path, "contract": {"key_retention": "24h"}}}


def wait_for_reason(reason):
    support.require_precondition(
        support.wait_until(
            lambda: mocks.list_open_obligations(deployment, "project")[0]["waiting_reason"] == reason, 45
        ),
        f"the obligation waits as {reason}",
    )


with support.create_deployment() as deployment:
    mocks.start_node_and_worker(deployment, create_providers("/old"))
    mocks.request_effect(deployment, "project", "billing", "customer", {})
    support.require_precondition(support.wait_until(lambda: server.requests, 20), "the provider gets a request")
    deployment.apply_providers(create_providers("/new"))
    wait_for_reason("outdated_settings")
    if mocks.HAS_TRIGGER:
        deployment.request_json("/v1/providers/billing/pause", {})
        wait_for_reason("paused")
    result = deployment.run_command("providers", "repin", "billing")
    deployment.request_json("/v1/providers/billing/resume", {})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 15)
    reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
support.blackbox.finish(
    bool(outcomes or result.returncode),
    f"repin exited with {result.returncode}: {result.stderr.strip()!r}; open: {reasons}",
)
