#!/usr/bin/env python3
"""After the upgrade, a rebuild omits an outcome that the processor had received before a rerun of 0.4.0 replaced it.

It needs the distribution of release 0.4.0 in PREVIOUS_DISTRIBUTION. Steps, on one node:
1. On 0.4.0, a charge of "billing" is declined. "risk" adds the decline to its state.
2. The operator reruns the invoice with version 2 of "billing", which charges it.
3. The node is upgraded. Version 2 of "risk" has the same code and a higher stateVersion, so it rebuilds.

Expected: "risk" keeps the decline, as the manual says. Without the trigger, the upgrade precedes the rerun, which then
needs the override.
"""
import json
import os
import pathlib
import time

from deploys_support import (
    HAS_TRIGGER,
    compile_processor,
    deploy_version,
    format_time,
    require_precondition,
    run_cli,
    support,
    wait_until_idle,
)
from reruns_support import STREAM, append_and_settle

BILLING = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("method", "%s")));'
RISK = """
    String name = event.outcome().get() instanceof Outcome.Failed ? "decline_count" : "charge_count";
    StateKey<Long> count = StateKey.of(name, Long.class);
    context.set(count, context.get(count).orElse(0L) + 1);"""


def create_response(request: support.Request) -> bytes:
    if json.loads(request.body)["payload"]["method"] == "wrong":
        return support.encode_response(422, b'{"state": "declined"}')
    return provider.apply_effect(request)


def upgrade_node() -> None:
    node = deployment.nodes[0]
    support.stop_process(node["child"])
    support.blackbox.LAUNCHER = launcher
    node["child"] = deployment.start_command(node["arguments"])
    require_precondition(deployment.wait_until_ready(60), "the upgraded node is ready within 60 s")


def read_risk_state() -> dict[str, int]:
    require_precondition(wait_until_idle(deployment, STREAM, 60), "the stream is idle within 60 s")
    return deployment.request_json(f"/v1/streams/{STREAM}/processors/risk/state")["state"]


previous_directory = pathlib.Path(os.environ.get("PREVIOUS_DISTRIBUTION", "missing"))
require_precondition((previous_directory / "bin/surety").exists(), "PREVIOUS_DISTRIBUTION has bin/surety of 0.4.0")
with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    bad_build = compile_processor(deployment, "billing", 1, ["invoice"], BILLING % "wrong")
    fixed_build = compile_processor(deployment, "billing", 2, ["invoice"], BILLING % "card")
    risk_builds = {
        version: compile_processor(deployment, "risk", version, [support.SETTLED], RISK, state_version=version)
        for version in (1, 2)
    }
    launcher, support.blackbox.LAUNCHER = support.blackbox.LAUNCHER, str(previous_directory / "bin/surety")
    deployment.start_nodes({"payments": provider.get_configuration()})
    risk_worker = deploy_version(deployment, risk_builds[1], "risk", 1)
    worker = deploy_version(deployment, bad_build, "billing", 1)
    since = format_time(time.time() - 1)
    append_and_settle(deployment, "invoice-1", "invoice", {})
    if not HAS_TRIGGER:
        upgrade_node()
    deploy_version(deployment, fixed_build, "billing", 2, worker)
    override = [] if HAS_TRIGGER else ["--override", "later_output"]
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", since, *override))
    expected = read_risk_state()
    require_precondition(expected == {"decline_count": 1, "charge_count": 1}, f"risk has both outcomes: {expected}")
    if HAS_TRIGGER:
        upgrade_node()
    deploy_version(deployment, risk_builds[2], "risk", 2, risk_worker)
    actual = read_risk_state()

support.blackbox.finish(actual == expected, f"rebuilt state of risk: expected {expected}, actual {actual}")
