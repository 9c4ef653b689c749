#!/usr/bin/env python3
"""After the manual's undo, an amount is charged by the rerun, and again through its cancelled obligation's outcome.

Steps, on one node. "billing" charges its balance from 500 cents on, and adds an uncollected amount to the balance.
1. The bad version 1 has a minimum of 5 cents. It records 300 cents for each of two invoices.
2. The operator follows the undo with version 2, which has the correct minimum. The rerun records nothing for the first
   invoice, and 600 cents for the second.
3. A third invoice has 500 cents.

Expected: the invoiced cents are charged once. Without the trigger, the first invoice has 500 cents.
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

EVENT_TYPES = ["invoice.finalized", support.SETTLED]
INVOICE_CENTS = [300, 300, 500] if HAS_TRIGGER else [500, 300, 500]
PROCESS = """
    StateKey<Long> balance = StateKey.of("balance_cents", Long.class);
    long cents = context.get(balance).orElse(0L);
    if (event.outcome().isEmpty()) {
      cents += event.data().path("cents").asLong();
      if (cents >= %d) {
        context.recordObligation(
            Obligation.of("payments", "customer", Map.of("cents", cents)).withTag(Long.toString(cents)));
        cents = 0;
      }
    } else if (event.outcome().get() instanceof Outcome.Failed || event.outcome().get() instanceof Outcome.Expired) {
      cents += Long.parseLong(event.outcome().get().obligation().tag());
    }
    context.set(balance, cents);"""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    bad_build = compile_processor(deployment, "billing", 1, EVENT_TYPES, PROCESS % 5)
    fixed_build = compile_processor(deployment, "billing", 2, EVENT_TYPES, PROCESS % 500)
    worker = deploy_version(deployment, bad_build, "billing", 1)
    since = format_time(time.time() - 1)
    run_cli(deployment, "providers", "pause", "payments")
    for index, cents in enumerate(INVOICE_CENTS[:2], 1):
        deployment.append_event(STREAM, f"invoice-{index}", "invoice.finalized", {"cents": cents})
    wait_for_records(deployment, support.RECORDED, 2)
    cancel_bad_version(deployment, 1)
    wait_for_records(deployment, support.SETTLED, 2)
    deploy_version(deployment, fixed_build, "billing", 2, worker)
    request_rerun(deployment, since)
    resume_billing(deployment)
    append_and_settle(deployment, "invoice-3", "invoice.finalized", {"cents": INVOICE_CENTS[2]})
    charges = list_payload_values(provider, "cents")

support.blackbox.finish(
    sum(charges) == sum(INVOICE_CENTS),
    f"charged cents: expected {sum(INVOICE_CENTS)}, actual {sum(charges)} in {charges}",
)
