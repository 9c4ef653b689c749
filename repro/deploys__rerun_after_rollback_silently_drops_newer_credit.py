#!/usr/bin/env python3
"""A rerun by rolled-back code drops a credit that the newer version has applied to a number, so too much is charged.

Version 1 adds 100 cents to a balance for each usage, and charges the balance at an invoice. Version 2 also subtracts credits.
1. Version 2 processes two usages and a credit of 150 cents.
2. The operator rolls back to version 1, and requests a rerun.
3. Version 2 returns, and gets an invoice. If the stream is parked, the operator requests the rebuild.

Expected: a charge of 50 cents. With --without-trigger, the balance is a field of an object.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import (
    HAS_TRIGGER,
    blackbox,
    compile_processor,
    deploy_version,
    retry_parked_rebuild,
    run_cli,
    support,
)
from support import require_precondition, wait_until

STREAM = "project-1"
STATE_TYPE, READ, WRITE = ("Long", "", "%s") if HAS_TRIGGER else ("Balance", ".map(Balance::cents)", "new Balance(%s)")
BODY = f"""
record Balance(long cents) {{}}
var key = StateKey.of("balance", {STATE_TYPE}.class);
long cents = context.get(key){READ}.orElse(0L);
switch (event.type()) {{
  case "usage" -> context.set(key, {WRITE % "cents + 100"});
  case "credit" -> context.set(key, {WRITE % "cents - 150"});
  default -> context.recordObligation(Obligation.of("payments", "customer", Map.of("amount_cents", cents)));
}}"""


def process_event(event_id: str, event_type: str) -> None:
    deployment.append_event(STREAM, event_id, event_type)
    deployment.wait_until_processed(STREAM)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    older = compile_processor(deployment, 1, ["usage", "invoice"], BODY)
    newer = compile_processor(deployment, 2, ["usage", "invoice", "credit"], BODY)
    worker = deploy_version(deployment, older, 1)
    process_event("usage-1", "usage")
    worker = deploy_version(deployment, newer, 2, worker)
    process_event("credit-1", "credit")
    process_event("usage-2", "usage")
    worker = deploy_version(deployment, older, 1, worker)
    print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01"))
    require_precondition(not deployment.wait_until_processed(STREAM)["lag"], "the rerun has ended")
    deploy_version(deployment, newer, 2, worker)
    process_event("invoice-1", "invoice")
    retry_parked_rebuild(deployment, STREAM)
    require_precondition(wait_until(lambda: provider.effects, 30), "the invoice is charged")
    payloads = provider.get_payloads(STREAM)
blackbox.finish(payloads == [{"amount_cents": 50}], f"expected one charge of 50 cents; actual {payloads}")
