#!/usr/bin/env python3
"""The manual's undo neither runs nor lists an invoice in a parked stream, and the state marks it as charged.

Steps, on one node. "billing" charges each invoice id once, and counts usage.
1. The bad version 2 lacks "invoice.finalized" in eventTypes, so it ignores invoice-1.
2. It also throws for the next usage event, so the stream parks. Then invoice-2 arrives.
3. The operator follows the undo with version 3, which has the code and the types of version 1.

Expected: each invoice is charged, or the rerun lists it as refused. Without the trigger, step 2 has no usage event.
"""
import time

from deploys_support import HAS_TRIGGER, compile_processor, deploy_version, format_time, run_cli, support
from reruns_support import (
    STREAM,
    append_and_settle,
    cancel_bad_version,
    list_payload_values,
    request_rerun,
    resume_billing,
    wait_for_records,
)

ALL_TYPES = ["usage.recorded", "invoice.finalized"]
FAILURE = 'if (event.data().has("region")) throw new IllegalStateException("region: is not supported");'
PROCESS = """
    if (event.type().equals("usage.recorded")) {
      StateKey<Long> usage = StateKey.of("usage_count", Long.class);
      context.set(usage, context.get(usage).orElse(0L) + 1);
      return;
    }
    StateKey<Boolean> charged = StateKey.of("charged", Boolean.class).forId(event.id());
    if (context.get(charged).isEmpty()) {
      context.set(charged, true);
      context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice_id", event.id())));
    }"""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    builds = {
        version: compile_processor(deployment, "billing", version, event_types, body)
        for version, event_types, body in (
            (1, ALL_TYPES, PROCESS),
            (2, ["usage.recorded"], FAILURE + PROCESS),
            (3, ALL_TYPES, PROCESS),
        )
    }
    worker = deploy_version(deployment, builds[1], "billing", 1)
    append_and_settle(deployment, "usage-1", "usage.recorded", {})
    since = format_time(time.time())
    worker = deploy_version(deployment, builds[2], "billing", 2, worker)
    offsets = {"invoice-1": append_and_settle(deployment, "invoice-1", "invoice.finalized", {})}
    if HAS_TRIGGER:
        deployment.append_event(STREAM, "usage-2", "usage.recorded", {"region": "eu"})
        wait_for_records(deployment, support.PARKED, 1)
    offsets["invoice-2"] = deployment.append_event(STREAM, "invoice-2", "invoice.finalized", {})
    run_cli(deployment, "providers", "pause", "payments")
    cancel_bad_version(deployment, 2)
    deploy_version(deployment, builds[3], "billing", 3, worker)
    refusals = request_rerun(deployment, since)
    resume_billing(deployment)
    print("state:", run_cli(deployment, "processors", "state", STREAM, "billing"))
    charges = list_payload_values(provider, "invoice_id")
    missing = [name for name, offset in offsets.items() if name not in charges and not refusals.get(offset)]

support.blackbox.finish(not missing, f"invoices that are neither charged nor refused: expected [], actual {missing}")
