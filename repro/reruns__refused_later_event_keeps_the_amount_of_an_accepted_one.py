#!/usr/bin/env python3
"""A rerun charges a declined invoice, and keeps the outcome of a later charge that included its amount.

Steps, on one node. "billing" adds a declined amount to its next charge. A trial's end also collects that amount.
1. "trial.started" sets the timer "trial_end".
2. The bad version 1 sends a wrong payment method. An invoice of 1,000 cents is declined.
3. The timer fires and charges those 1,000 cents, which are declined too.
4. The operator follows the undo with version 2, without an override. The rerun accepts the invoice, and refuses the
   timer's event.
5. A second invoice has 200 cents.

Expected: 1,200 cents in total. Without the trigger, an event ends the trial in place of the timer.
"""
import json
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
from reruns_support import (
    STREAM,
    append_and_settle,
    cancel_bad_version,
    list_payload_values,
    request_rerun,
    resume_billing,
    wait_for_records,
)

TRIAL_S = 10
EVENT_TYPES = ["trial.started", "trial.ended", "invoice.finalized", support.SETTLED]
PROCESS = """
    StateKey<Long> unpaid = StateKey.of("unpaid_cents", Long.class);
    long cents = context.get(unpaid).orElse(0L);
    if (event.type().equals("trial.started")) {
      context.setTimer("trial_end", event.time().plusSeconds(event.data().path("seconds").asLong()));
    } else if (event.outcome().isEmpty()) {
      cents += event.type().equals("invoice.finalized") ? event.data().path("cents").asLong() : 0;
      context.set(unpaid, 0L);
      if (cents > 0) {
        context.recordObligation(
            Obligation.of("payments", "customer", Map.of("cents", cents, "method", "%s"))
                .withTag(Long.toString(cents)));
      }
    } else if (event.outcome().get() instanceof Outcome.Failed failed) {
      context.set(unpaid, cents + Long.parseLong(failed.obligation().tag()));
    }"""


def create_response(request: support.Request) -> bytes:
    if json.loads(request.body)["payload"]["method"] == "wrong":
        return support.encode_response(422, b'{"state": "declined"}')
    return provider.apply_effect(request)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    deployment.start_nodes({"payments": provider.get_configuration()})
    bad_build = compile_processor(deployment, "billing", 1, EVENT_TYPES, PROCESS % "wrong")
    fixed_build = compile_processor(deployment, "billing", 2, EVENT_TYPES, PROCESS % "card")
    worker = deploy_version(deployment, bad_build, "billing", 1)
    since = format_time(time.time() - 1)
    append_and_settle(deployment, "trial", "trial.started", {"seconds": TRIAL_S if HAS_TRIGGER else 86400})
    append_and_settle(deployment, "invoice-1", "invoice.finalized", {"cents": 1000})
    if not HAS_TRIGGER:
        append_and_settle(deployment, "trial-end", "trial.ended", {})
    wait_for_records(deployment, support.SETTLED, 2)
    require_precondition(wait_until_idle(deployment, STREAM), "the second decline is processed within 30 s")
    run_cli(deployment, "providers", "pause", "payments")
    cancel_bad_version(deployment, 1)
    deploy_version(deployment, fixed_build, "billing", 2, worker)
    request_rerun(deployment, since)
    resume_billing(deployment)
    append_and_settle(deployment, "invoice-2", "invoice.finalized", {"cents": 200})
    charges = list_payload_values(provider, "cents")

support.blackbox.finish(sum(charges) == 1200, f"charged cents: expected 1200, actual {sum(charges)} in {charges}")
