#!/usr/bin/env python3
"""A rerun charges an order, although another processor has already reacted to the decline by cancelling its shipment.

Steps, on one node. "shipping" has no state. It records a delayed shipment for each order, and cancels it by its
supersede key if the order's charge fails.
1. The bad version 1 of "billing" sends a wrong payment method. The charge is declined, and the shipment is cancelled.
2. The operator follows the undo with version 2, without an override.

Expected: the rerun refuses the order, as `followed_up` or `later_output`.
Without the trigger, "shipping" also emits an event when it cancels.
"""
import json
import time

from deploys_support import HAS_TRIGGER, compile_processor, deploy_version, format_time, run_cli, support
from reruns_support import (
    STREAM,
    cancel_bad_version,
    list_payload_values,
    request_rerun,
    resume_billing,
    wait_for_records,
)

BILLING = """
    context.recordObligation(
        Obligation.of("payments", "customer", Map.of("item", "charge", "method", "%s")).withTag(event.id()));"""
SHIPPING = """
    if (event.outcome().isEmpty()) {
      context.recordObligation(
          Obligation.of("warehouse", "customer", Map.of("item", "shipment", "method", "parcel"))
              .withNotBefore(event.time().plusSeconds(3600)).withoutExpiry().withSupersedeKey(event.id()));
    } else if (event.outcome().get() instanceof Outcome.Failed failed
        && failed.obligation().processorId().equals("billing")) {
      context.cancelObligation(failed.obligation().tag());
      %s
    }""" % (
    "" if HAS_TRIGGER else 'context.emitEvent("shipment.cancelled", Map.of());'
)


def create_response(request: support.Request) -> bytes:
    if json.loads(request.body)["payload"]["method"] == "wrong":
        return support.encode_response(422, b'{"state": "declined"}')
    return provider.apply_effect(request)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    deployment.start_nodes({name: provider.get_configuration() for name in ("payments", "warehouse")})
    bad_build = compile_processor(deployment, "billing", 1, ["order.placed"], BILLING % "wrong")
    fixed_build = compile_processor(deployment, "billing", 2, ["order.placed"], BILLING % "card")
    shipping_build = compile_processor(deployment, "shipping", 1, ["order.placed", support.SETTLED], SHIPPING)
    deploy_version(deployment, shipping_build, "shipping", 1)
    worker = deploy_version(deployment, bad_build, "billing", 1)
    since = format_time(time.time() - 1)
    deployment.append_event(STREAM, "order-7", "order.placed", {})
    wait_for_records(deployment, support.SETTLED, 2)
    run_cli(deployment, "providers", "pause", "payments")
    run_cli(deployment, "processors", "pause", "shipping")
    cancel_bad_version(deployment, 1)
    deploy_version(deployment, fixed_build, "billing", 2, worker)
    request_rerun(deployment, since)
    run_cli(deployment, "processors", "resume", "shipping")
    resume_billing(deployment)
    print("outcomes:", deployment.read_data(STREAM, support.SETTLED))
    effects = list_payload_values(provider, "item")

support.blackbox.finish(effects == [], f"effects of the cancelled order: expected [], actual {effects}")
