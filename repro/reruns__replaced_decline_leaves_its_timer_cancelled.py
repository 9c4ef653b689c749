#!/usr/bin/env python3
"""A rerun replaces a decline at which the processor had cancelled a timer, so a paid subscription is never renewed.

Steps, on one node. "billing" sets the timer "renew" when a subscription starts. After a decline, it cancels that timer
and stores `is_active` = false.
1. The bad version 1 sends a wrong payment method, so an invoice is declined.
2. The operator follows the undo with version 2, without an override.

Expected: the subscription is active only if its timer is pending or listed as discarded.
Without the trigger, the processor also emits an event when it cancels the timer.
"""
import json
import time

from deploys_support import HAS_TRIGGER, compile_processor, deploy_version, format_time, run_cli, support
from reruns_support import STREAM, append_and_settle, cancel_bad_version, request_rerun, resume_billing

EVENT_TYPES = ["subscription.started", "invoice.finalized", support.SETTLED]
EMIT = "" if HAS_TRIGGER else 'context.emitEvent("subscription.ended", Map.of());'
PROCESS = """
    StateKey<Boolean> isActive = StateKey.of("is_active", Boolean.class);
    if (event.type().equals("subscription.started")) {
      context.set(isActive, true);
      context.setTimer("renew", event.time().plus(Duration.ofDays(30)));
    } else if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("method", "%s")));
    } else if (event.outcome().get() instanceof Outcome.Failed) {
      context.set(isActive, false);
      context.cancelTimer("renew");
      %s
    }"""


def create_response(request: support.Request) -> bytes:
    if json.loads(request.body)["payload"]["method"] == "wrong":
        return support.encode_response(422, b'{"state": "declined"}')
    return provider.apply_effect(request)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    deployment.start_nodes({"payments": provider.get_configuration()})
    bad_build = compile_processor(deployment, "billing", 1, EVENT_TYPES, PROCESS % ("wrong", EMIT))
    fixed_build = compile_processor(deployment, "billing", 2, EVENT_TYPES, PROCESS % ("card", EMIT))
    worker = deploy_version(deployment, bad_build, "billing", 1)
    append_and_settle(deployment, "start", "subscription.started", {})
    time.sleep(0.1)
    since = format_time()
    append_and_settle(deployment, "invoice-1", "invoice.finalized", {})
    run_cli(deployment, "providers", "pause", "payments")
    cancel_bad_version(deployment, 1)
    deploy_version(deployment, fixed_build, "billing", 2, worker)
    request_rerun(deployment, since)
    resume_billing(deployment)
    state = deployment.request_json(f"/v1/streams/{STREAM}/processors/billing/state")["state"]
    timers = run_cli(deployment, "timers", "list") + run_cli(deployment, "timers", "list", "--discarded")
    actions = [action["action"] for action in deployment.read_data(STREAM, "surety.operator.action")]

support.blackbox.finish(
    bool(timers) or not state["is_active"],
    f"expected a timer or an inactive subscription, actual timers={timers} state={state} actions={actions} "
    f"charge_count={len(provider.effects)}",
)
