#!/usr/bin/env python3
"""A rerun by a revert with a higher version drops a list element without a park, and a one-time fee is charged twice.

Steps, on one node. All versions declare REBUILD and the same stateVersion.
1. Version 2 charges a one-time fee at the first invoice, and adds it to the list `chargedItems`.
2. Version 3 reverts the fee. The operator reruns the stream, which has an event without an effect.
3. Version 4 restores the code of version 2, and gets another invoice.

Expected: one fee, or a park that asks the operator, as after a rollback to a lower version.
Without the trigger, there is no rerun.
"""
import time

from deploys_support import (
    HAS_TRIGGER,
    compile_processor,
    deploy_version,
    format_time,
    is_idle,
    list_effects,
    list_parked,
    require_precondition,
    run_cli,
    support,
    wait_until,
    wait_until_idle,
)

STREAM = "project-1"
MEMBERS = "record Account(long invoiceCount, List<String> chargedItems) {}"
PROCESS = """
    StateKey<Account> key = StateKey.of("account", Account.class);
    Account account = context.get(key).orElse(new Account(0, List.of()));
    List<String> chargedItems = new ArrayList<>(account.chargedItems());
    for (String item : List.of(%s)) {
      if (!chargedItems.contains(item)) {
        chargedItems.add(item);
        context.recordObligation(Obligation.of("payments", "customer", Map.of("item", item)));
      }
    }
    context.set(key, new Account(account.invoiceCount() + 1, chargedItems));"""
WITH_FEE = PROCESS % '"deposit", "fee"'
WITHOUT_FEE = PROCESS % '"deposit"'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    builds = {
        version: compile_processor(deployment, "billing", version, ["invoice"], body, MEMBERS)
        for version, body in ((2, WITH_FEE), (3, WITHOUT_FEE), (4, WITH_FEE))
    }
    worker = deploy_version(deployment, builds[2], "billing", 2)
    since = format_time(time.time() - 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    deployment.append_event(STREAM, "invoice-2", "invoice", {})
    require_precondition(wait_until_idle(deployment, STREAM), "version 2 processes both invoices within 30 s")
    worker = deploy_version(deployment, builds[3], "billing", 3, worker)
    if HAS_TRIGGER:
        print("rerun:", run_cli(deployment, "processors", "rerun", "billing", "--since", since))
        wait_until(lambda: is_idle(deployment, STREAM) or list_parked(deployment), 30)
    deploy_version(deployment, builds[4], "billing", 4, worker)
    deployment.append_event(STREAM, "invoice-3", "invoice", {})
    require_precondition(
        wait_until(lambda: is_idle(deployment, STREAM) or list_parked(deployment), 30),
        "invoice-3 is processed or parked within 30 s",
    )
    fee_count = [effect["payload"]["item"] for effect in list_effects(provider)].count("fee")

support.blackbox.finish(fee_count == 1, f"fees: expected 1, actual {fee_count}")
